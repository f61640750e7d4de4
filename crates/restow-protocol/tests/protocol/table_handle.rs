use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::join_all;
use parking_lot::Mutex;
use restow_protocol::messages::directory::TableLocation;
use restow_protocol::messages::table::{ReadTable, RelayTableRead, RelayedUpdate, TableUpdate};
use restow_protocol::{Router, TableHandle};
use restow_state::table::{TableCommand, TableOptions, TableState};
use restow_types::{ContainerId, NodeId, Result, TableId, TableSchema, TableVersion};
use tokio::sync::Semaphore;

use crate::fixtures::{TestServer, create_client_pool, get_distant_deadline, wait_until};

/// Reads the state at once, and delays each response until it gets a permit.
struct DelayedLog {
    state: Mutex<TableState>,
    known_versions: Mutex<Vec<Option<TableVersion>>>,
    permits: Semaphore,
}

impl DelayedLog {
    async fn read_table(self: Arc<Self>, request: ReadTable) -> Result<Option<TableUpdate>> {
        let update = restow_protocol::Caller::for_node(NodeId(1))
            .create_table_update(self.state.lock().get_snapshot(), request.known_version);
        self.known_versions.lock().push(request.known_version);
        self.permits.acquire().await.unwrap().forget();
        Ok(Some(update))
    }
}

#[tokio::test]
async fn late_callers_share_the_next_read_and_never_the_one_in_flight() {
    let state = TableState::new(TableId(0), TableSchema::default(), TableOptions::default());
    let log = Arc::new(DelayedLog {
        state: Mutex::new(state),
        known_versions: Mutex::default(),
        permits: Semaphore::new(0),
    });
    let mut router = Router::default();
    router.register(&log, DelayedLog::read_table);
    let server = TestServer::start(1, router).await;
    let location = TableLocation { id: TableId(0), name: "trips".into(), replicas: vec![NodeId(1)] };
    let handle = TableHandle::new(create_client_pool(&[&server]), location);

    let late_reads = async {
        wait_until(|| log.known_versions.lock().len() == 1).await;
        log.state
            .lock()
            .apply(TableCommand::SetReplicas {
                container: ContainerId(0),
                replicas: vec![NodeId(1)],
                placement_version: 0,
            })
            .unwrap();
        let reads = join_all((0..20).map(|_| handle.read_snapshot(get_distant_deadline())));
        tokio::join!(biased; reads, async { log.permits.add_permits(100) }).0
    };
    let (first, late_snapshots) = tokio::join!(handle.read_snapshot(get_distant_deadline()), late_reads);

    assert_eq!(first.unwrap().version, TableVersion(0));
    let expected = log.state.lock().get_snapshot().clone();
    assert!(late_snapshots.into_iter().all(|snapshot| *snapshot.unwrap() == expected));
    assert_eq!(*log.known_versions.lock(), [None, Some(TableVersion(0))]);
}

#[tokio::test]
async fn a_slow_relay_sends_the_client_to_another_relay_and_not_to_the_leader() {
    let state = TableState::new(TableId(0), TableSchema::default(), TableOptions::default());
    let leader_read_count = Arc::new(AtomicUsize::new(0));
    let mut leader = Router::default();
    leader.register(&leader_read_count, async |count, _: ReadTable| {
        count.fetch_add(1, Ordering::Relaxed);
        Result::<_>::Ok(Some(TableUpdate::Relays(vec![NodeId(2), NodeId(3)])))
    });
    let mut servers = vec![TestServer::start(1, leader).await];
    for (id, answers_deltas) in [(2, false), (3, true)] {
        let mut relay = Router::default();
        relay.register(&Arc::new((state.clone(), answers_deltas)), async |relay, request: RelayTableRead| {
            let (state, answers_deltas) = &*relay;
            if request.known_version.is_some() && !answers_deltas {
                std::future::pending::<()>().await;
            }
            let update = restow_protocol::Caller::for_node(NodeId(1))
                .create_table_update(state.get_snapshot(), request.known_version);
            Result::<_>::Ok(Some(RelayedUpdate { update, voters: Vec::new() }))
        });
        servers.push(TestServer::start(id, relay).await);
    }
    let location = TableLocation { id: TableId(0), name: "trips".into(), replicas: vec![NodeId(1)] };
    let handle = TableHandle::new(create_client_pool(&Vec::from_iter(&servers)), location);
    for _ in 0..3 {
        assert_eq!(*handle.read_snapshot(get_distant_deadline()).await.unwrap(), *state.get_snapshot());
    }
    assert_eq!(leader_read_count.load(Ordering::Relaxed), 1);
}
