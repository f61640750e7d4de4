use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use restow_protocol::{ConnectionPool, HandlerError, Router};
use restow_types::{Error, ErrorKind, GroupId, NodeId, Result};

use crate::fixtures::{TestServer, create_client_pool, define_request, get_distant_deadline, wait_until};

define_request!(Write(()) -> (), read_only: false);

const REPLICAS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Three replicas, each of which gives a scripted response and counts its calls.
struct ScriptedGroup {
    servers: Vec<TestServer>,
    scripts: Vec<Arc<Mutex<Script>>>,
    pool: Arc<ConnectionPool>,
}

struct Script {
    response: Result<(), HandlerError>,
    call_count: usize,
}

impl ScriptedGroup {
    async fn start() -> Self {
        let mut servers = Vec::new();
        let mut scripts = Vec::new();
        for node in REPLICAS {
            let script = Arc::new(Mutex::new(Script {
                response: Err(HandlerError::NotLeader { leader: None }),
                call_count: 0,
            }));
            let mut router = Router::default();
            router.register(&script, async |script, _: Write| {
                let mut script = script.lock();
                script.call_count += 1;
                script.response.clone()
            });
            servers.push(TestServer::start(node.0, router).await);
            scripts.push(script);
        }
        let pool = create_client_pool(&servers.iter().collect::<Vec<_>>());
        Self { servers, scripts, pool }
    }

    fn set_leader(&self, leader: NodeId) {
        for (node, script) in REPLICAS.into_iter().zip(&self.scripts) {
            script.lock().response =
                if node == leader { Ok(()) } else { Err(HandlerError::NotLeader { leader: Some(leader) }) };
        }
    }

    fn get_call_counts(&self) -> Vec<usize> {
        self.scripts.iter().map(|script| script.lock().call_count).collect()
    }

    async fn call_leader(&self, deadline: Instant) -> Result<NodeId> {
        Ok(self.pool.call_leader(GroupId::Directory, &REPLICAS, &Write(()), deadline).await?.1)
    }
}

#[tokio::test]
async fn a_redirect_is_followed_and_remembered() {
    let group = ScriptedGroup::start().await;
    group.set_leader(NodeId(3));
    for _ in 0..20 {
        assert_eq!(group.call_leader(get_distant_deadline()).await, Ok(NodeId(3)));
    }
    let counts = group.get_call_counts();
    assert!(counts[0] < 10 && counts[2] == 20, "{counts:?}");
}

#[tokio::test]
async fn a_paused_or_dead_leader_is_replaced_during_the_call() {
    for is_dead in [false, true] {
        let mut group = ScriptedGroup::start().await;
        group.set_leader(NodeId(1));
        group.call_leader(get_distant_deadline()).await.unwrap();
        if is_dead {
            group.servers[0].stop().await;
        } else {
            group.servers[0].is_paused.send_replace(true);
        }
        // The followers elect a leader only after both have been woken by the caller.
        let elect = async {
            wait_until(|| group.get_call_counts()[1..].iter().all(|count| *count > 1)).await;
            group.set_leader(NodeId(3));
        };
        assert_eq!(tokio::join!(group.call_leader(get_distant_deadline()), elect).0, Ok(NodeId(3)));
    }
}

#[tokio::test]
async fn calls_without_a_leader_share_one_poll_and_all_find_the_next_leader() {
    const CALL_COUNT: usize = 100;
    const POLL_COUNT: usize = 24;
    let group = ScriptedGroup::start().await;
    let count_calls = || group.get_call_counts().iter().sum::<usize>();
    let calls = async {
        // Each later call starts once every replica has sent a redirect.
        wait_until(|| group.get_call_counts().iter().all(|count| *count > 1)).await;
        join_all((0..CALL_COUNT).map(|_| group.call_leader(get_distant_deadline()))).await
    };
    let elect = async {
        wait_until(|| count_calls() >= POLL_COUNT).await;
        let call_count = count_calls();
        group.set_leader(NodeId(3));
        call_count
    };
    let (first_result, results, call_count) =
        tokio::join!(group.call_leader(get_distant_deadline()), calls, elect);
    assert!(results.into_iter().chain([first_result]).all(|result| result == Ok(NodeId(3))));
    assert!(call_count < CALL_COUNT, "{call_count} redirects for {CALL_COUNT} calls");
}

#[tokio::test]
async fn a_timeout_says_whether_the_request_may_have_been_submitted() {
    let mut group = ScriptedGroup::start().await;
    for server in &mut group.servers {
        server.stop().await;
    }
    let error = group.call_leader(Instant::now() + Duration::from_millis(300)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");

    let group = ScriptedGroup::start().await;
    group.set_leader(NodeId(1));
    group.call_leader(get_distant_deadline()).await.unwrap();
    group.servers[0].is_paused.send_replace(true);
    let error = group.call_leader(Instant::now() + Duration::from_millis(300)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::OutcomeUnknown, "{error}");
}

#[tokio::test]
async fn a_rejection_after_an_unknown_outcome_stays_unknown() {
    let group = ScriptedGroup::start().await;
    group.scripts[0].lock().response = Err(Error::outcome_unknown("the leader stepped down").into());
    group.scripts[1].lock().response = Err(Error::overloaded("the queue is full").into());
    assert_eq!(group.call_leader(get_distant_deadline()).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
}

#[tokio::test]
async fn a_final_error_is_not_retried() {
    let group = ScriptedGroup::start().await;
    group.scripts[0].lock().response = Err(Error::conflict("another commit won").into());
    assert_eq!(group.call_leader(get_distant_deadline()).await.unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(group.get_call_counts()[0], 1);
}
