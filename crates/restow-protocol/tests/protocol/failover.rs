use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_protocol::{
    Attempt, CallError, ConnectionPool, Credentials, FailoverPolicy, Hedge, NodeEntry, NodeOrder, RetryState,
};
use restow_types::{Error, ErrorKind, NodeId, Result};

use crate::fixtures::{CONFIG, get_distant_deadline};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// No attempt connects, and a ping to a listener that accepts nothing stays in flight.
async fn create_pool() -> (ConnectionPool, tokio::net::TcpListener) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let entries = NODES.map(|id| NodeEntry { id, address: address.clone(), ..NodeEntry::default() });
    (ConnectionPool::new(Credentials::for_client(&CONFIG.cluster), &entries), listener)
}

/// Runs a call whose attempts end as `script` says, given the node's id and the attempt's index. `None` never ends.
async fn run_script(
    policy: FailoverPolicy,
    script: impl Fn(u32, usize) -> Option<Result<()>>,
) -> (Result<NodeId>, Vec<(u32, bool)>) {
    let (pool, _listener) = create_pool().await;
    let attempts = Mutex::new(Vec::new());
    let run_attempt = |Attempt { node, is_hedge }| {
        let outcome = script(node.0, attempts.lock().len());
        attempts.lock().push((node.0, is_hedge));
        async move {
            let Some(result) = outcome else { return std::future::pending().await };
            result.map_err(CallError::Failed)
        }
    };
    let policy = FailoverPolicy { order: NodeOrder::AsListed, ..policy };
    let result = pool.run_with_failover(policy, |_| NODES.to_vec(), run_attempt).await;
    (result.map(|((), node)| node), attempts.into_inner())
}

#[tokio::test]
async fn without_a_retry_deadline_each_node_is_asked_once_and_overload_is_the_reported_error() {
    let errors = [Error::corruption("first"), Error::overloaded("second"), Error::unavailable("third")];
    let (result, attempts) =
        run_script(FailoverPolicy::default(), |_, index| Some(Err(errors[index].clone()))).await;
    assert_eq!(result.unwrap_err().kind, ErrorKind::Overloaded);
    assert_eq!(attempts, [(1, false), (2, false), (3, false)]);
}

#[tokio::test]
async fn rounds_repeat_until_a_success_but_not_when_every_copy_is_corrupt() {
    let policy = FailoverPolicy { retry_deadline: Some(get_distant_deadline()), ..FailoverPolicy::default() };
    let succeed_late = |_, index| Some(if index == 7 { Ok(()) } else { Err(Error::unavailable("not yet")) });
    assert_eq!(run_script(policy, succeed_late).await.0, Ok(NodeId(2)));
    let (result, attempts) = run_script(policy, |_, _| Some(Err(Error::corruption("bad checksum")))).await;
    assert_eq!((result.unwrap_err().kind, attempts.len()), (ErrorKind::Corruption, 3));
}

#[tokio::test]
async fn a_call_that_only_unresponsive_nodes_have_fails_if_its_policy_says_so() {
    let policy = FailoverPolicy { fails_if_unresponsive: true, ..FailoverPolicy::default() };
    let (result, attempts) = run_script(policy, |_, _| None).await;
    assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(attempts, [(1, false), (2, true), (3, true)]);
}

#[tokio::test]
async fn every_kind_of_hedge_passes_a_node_that_never_answers() {
    let delay = Duration::from_millis(5);
    for hedge in [Hedge::IfUnresponsive, Hedge::After(delay), Hedge::WithinBudget(delay)] {
        let policy = FailoverPolicy { hedge, ..FailoverPolicy::default() };
        let (result, attempts) = run_script(policy, |node, _| (node != 1).then_some(Ok(()))).await;
        assert_eq!((result, attempts), (Ok(NodeId(2)), vec![(1, false), (2, true)]), "{hedge:?}");
    }
}

#[tokio::test]
async fn a_node_that_stays_late_gets_few_reads_at_any_rate_and_regains_its_share() {
    let (pool, _listener) = create_pool().await;
    let count_reads_of_first_node = |is_late: bool, read_count: usize| {
        let read = |_: &usize| {
            let node = pool.choose_node(&NODES, NodeOrder::ByLoad, &RetryState::default()).unwrap();
            // All report the same delays, as they seem to after a long pause of the client.
            match is_late && node == NODES[0] {
                true => pool.get_loads().record_late_read(node, Duration::ZERO, Instant::now()),
                false => pool.get_loads().record_delays(node, Duration::ZERO, Duration::ZERO, Instant::now()),
            }
            node == NODES[0]
        };
        (0..read_count).filter(read).count()
    };
    assert!((4..=8).contains(&count_reads_of_first_node(true, 3000)));
    assert!(count_reads_of_first_node(false, 3000) > 500);
}
