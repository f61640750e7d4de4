//! The Rust client tells the truth about its commit, whichever of its requests a fault hits.

mod changes;

use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::Float64Array;
use futures::StreamExt;
use futures::future::join_all;
use restow_client::{ClientOptions, ClusterFile, Error, ErrorKind, StatementCommit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, SetOnce};

use self::changes::Change::{self, *};
use self::changes::Target;
use super::*;

const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The node has most likely handled the request by then. The rule must hold either way.
const DELIVERY_TIME: Duration = Duration::from_millis(50);

/// Limits the load that all of these tests together put on the machine.
static TRIAL_PERMITS: Semaphore = Semaphore::const_new(32);
static TABLE_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    LostReply,
    Timeout,
    Cancellation,
}

/// Passes on every request, and withholds the replies from the write with `trigger_index` on.
struct ReplyProxy {
    fault: Fault,
    trigger_index: usize,
    write_count: AtomicUsize,
    trigger: SetOnce<()>,
}

impl ReplyProxy {
    async fn serve(self: Arc<Self>, listener: TcpListener, address: String) {
        let mut connections = tokio::task::JoinSet::new();
        while let Ok((client, _)) = listener.accept().await {
            connections.spawn(self.clone().forward(client, TcpStream::connect(&address).await.unwrap()));
        }
    }

    async fn forward(self: Arc<Self>, mut client: TcpStream, mut server: TcpStream) -> std::io::Result<()> {
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let [mut request, mut reply] = [vec![0; 1 << 16], vec![0; 1 << 16]];
        loop {
            tokio::select! {
                length = client.read(&mut request) => {
                    let length @ 1.. = length? else { return Ok(()) };
                    server.write_all(&request[..length]).await?;
                    if self.write_count.fetch_add(1, Ordering::SeqCst) == self.trigger_index {
                        _ = self.trigger.set(());
                        tokio::time::sleep(DELIVERY_TIME).await;
                        if self.fault == Fault::LostReply {
                            return Ok(());
                        }
                    }
                }
                length = server.read(&mut reply) => {
                    let length @ 1.. = length? else { return Ok(()) };
                    if self.fault == Fault::LostReply || !self.trigger.initialized() {
                        client.write_all(&reply[..length]).await?;
                    }
                }
            }
        }
    }
}

fn create_target(cluster: &ProcessCluster) -> Target {
    let table = format!("table_{}", TABLE_COUNT.fetch_add(1, Ordering::SeqCst));
    Target { other_table: format!("{table}_other"), path: cluster.get_directory().join(&table), table }
}

/// Returns the container of the row.
async fn create_table_with_row(client: &Client, table: &str) -> ContainerId {
    client.create_table(table, get_schema(), TableOptions::default()).await.unwrap();
    client
        .append(table, stream::iter([Ok(create_batch(0..1))]), &AppendOptions::default())
        .await
        .unwrap()
        .container
}

/// Applies `change` through a proxy. A cancellation has an unknown outcome.
async fn apply_with_fault(
    cluster: &ProcessCluster,
    proxy: &Arc<ReplyProxy>,
    change: Change,
    target: &Target,
) -> Vec<Result<()>> {
    let mut file = ClusterFile::read(&cluster.get_cluster_file()).unwrap();
    let mut servers = Vec::new();
    for node in &mut file.nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = std::mem::replace(&mut node.address, listener.local_addr().unwrap().to_string());
        servers.push(proxy.clone().serve(listener, address));
    }
    let mut client = Client::with_options(file, ClientOptions::without_organizing());
    if proxy.fault == Fault::Timeout {
        client = client.with_timeout(SHORT_TIMEOUT);
    }
    let cancel = async {
        proxy.trigger.wait().await;
        tokio::time::sleep(DELIVERY_TIME).await;
    };
    tokio::select! {
        result = change.apply(&client, target, "first") => result,
        () = cancel, if proxy.fault == Fault::Cancellation => change.repeat_error(Error::outcome_unknown("cancelled")),
        _ = join_all(servers) => unreachable!("the proxy has stopped"),
    }
}

/// Repeats a change that has failed, as its user would, until it has taken effect.
async fn retry_change(
    client: &Client,
    change: Change,
    target: &Target,
    may_have_committed: bool,
    trial: &str,
) {
    let id = if may_have_committed { "first" } else { "second" };
    let list_table_ids = async || {
        let names = [&target.table, &target.other_table];
        let snapshots = join_all(names.map(|name| client.find_table_snapshot(name))).await;
        Vec::from_iter(snapshots.into_iter().map(|snapshot| snapshot.unwrap().map(|snapshot| snapshot.id)))
    };
    // A second replacement would show only in the table's id.
    let has_committed = change.has_id() && change.count_effects(client, target).await[0] > 0;
    let table_ids = if has_committed { Some(list_table_ids().await) } else { None };
    wait_until(&format!("a retry succeeds after {trial}"), async || {
        if may_have_committed && change == Restore {
            client.drop_table_if_exists(&target.other_table).await.expect(trial);
        }
        let result: Result<()> = change.apply(client, target, id).await.into_iter().collect();
        match result.as_ref().map_err(|error| error.kind) {
            // These find nothing left to do once they have taken effect.
            Err(ErrorKind::Conflict) if matches!(change, Organize | CreateGlobalIndex) => {
                change.count_effects(client, target).await == [1]
            }
            // The first attempt's reservation has yet to end.
            Err(ErrorKind::Conflict) => false,
            // The first attempt has published its table after the drop.
            Err(ErrorKind::InvalidInput) if may_have_committed && change == Restore => false,
            Err(ErrorKind::InvalidInput) if may_have_committed && change.rejects_repetition() => true,
            _ => result.map(|()| true).expect(trial),
        }
    })
    .await;
    if let Some(table_ids) = table_ids {
        assert_eq!(list_table_ids().await, table_ids, "{trial}");
    }
}

/// Returns the number of writes that the client has made.
async fn check_trial(cluster: &ProcessCluster, change: Change, fault: Fault, trigger_index: usize) -> usize {
    let _permit = TRIAL_PERMITS.acquire().await.unwrap();
    let client = cluster.create_client();
    let mut target = create_target(cluster);
    wait_until("the rows are in the expected containers", async || {
        target = create_target(cluster);
        Box::pin(change.prepare(&client, &target)).await
    })
    .await;
    let effect_counts = change.count_effects(&client, &target).await;
    assert!(effect_counts.iter().all(|count| *count == 0), "{change:?} starts with {effect_counts:?}");
    let proxy = Arc::new(ReplyProxy {
        fault,
        trigger_index,
        write_count: AtomicUsize::new(0),
        trigger: SetOnce::new(),
    });
    let results = Box::pin(apply_with_fault(cluster, &proxy, change, &target)).await;
    let trial = format!("{change:?} with {fault:?} at write {trigger_index} gave {results:?}");
    let is_rejection =
        |result: &Result<()>| result.as_ref().is_err_and(|error| error.kind != ErrorKind::OutcomeUnknown);
    if results.iter().any(is_rejection) {
        for (result, count) in results.iter().zip(change.count_effects(&client, &target).await) {
            assert!(!is_rejection(result) || count == 0, "{trial}");
        }
    }
    if results.iter().any(Result::is_err) {
        let may_have_committed = !results.iter().all(is_rejection);
        if may_have_committed && change == CreateToken {
            // The secret is lost with the reply, so a retry would rightly create another token.
            assert!(change.count_effects(&client, &target).await[0] <= 1, "{trial}");
            return proxy.write_count.load(Ordering::SeqCst);
        }
        Box::pin(retry_change(&client, change, &target, may_have_committed, &trial)).await;
    }
    assert_eq!(change.count_effects(&client, &target).await, vec![1; results.len()], "{trial}");
    change.assert_rows(&client, &target, &trial).await;
    proxy.write_count.load(Ordering::SeqCst)
}

async fn start_node() -> ProcessCluster {
    start_cluster_with(ClusterOptions { node_count: 1, no_merge: true, ..ClusterOptions::default() }).await
}

/// Returns each fault with the index of each write.
fn list_faults(write_count: usize) -> impl Iterator<Item = (Fault, usize)> {
    let faults = [Fault::LostReply, Fault::Timeout, Fault::Cancellation].into_iter();
    faults.flat_map(move |fault| (0..write_count).map(move |index| (fault, index)))
}

async fn check_changes(changes: &[Change]) {
    let cluster = &start_node().await;
    for &change in changes {
        let write_count = Box::pin(check_trial(cluster, change, Fault::LostReply, usize::MAX)).await;
        let trials = list_faults(write_count)
            .map(|(fault, index)| Box::pin(check_trial(cluster, change, fault, index)));
        join_all(trials).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_change_reports_its_outcome_after_a_fault_at_any_request() {
    check_changes(&[Append, Insert, Replace, Recluster, Create, Alter, Rename, Drop]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_creation_of_a_table_reports_its_outcome_after_a_fault_at_any_request() {
    check_changes(&[CreatingAppend, CreateAs, CreateAsIfMissing, ReplaceWithoutQuery, CreateIfMissing]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_change_of_a_definition_reports_its_outcome_after_a_fault_at_any_request() {
    check_changes(&[AddColumnIfMissing, DropIfExists, RenameColumn, SetRetention, DiscardLayout]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_rewrite_reports_its_outcome_after_a_fault_at_any_request() {
    check_changes(&[ReclusterTwoContainers, Split, Absorb, Merge]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_change_of_an_index_reports_its_outcome_after_a_fault_at_any_request() {
    check_changes(&[AddIndex, DropIndex, CreateGlobalIndex, DropGlobalIndex]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn organize_reports_its_outcome_after_a_fault_at_any_request() {
    check_changes(&[Organize]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_reports_its_outcome_after_a_fault_at_any_request() {
    check_changes(&[Import]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_reports_its_outcome_after_a_fault_at_any_request() {
    check_changes(&[Restore]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_change_of_a_token_reports_its_outcome_after_a_fault_at_any_request() {
    check_changes(&[CreateToken, RevokeToken]).await;
}

/// Each trial has its own cluster, since a late request of one would change the node's state in the next.
#[tokio::test(flavor = "multi_thread")]
async fn a_drain_reports_its_outcome_after_a_fault_at_any_request() {
    let check_drain = async |(fault, index)| {
        let cluster = start_cluster_with(ClusterOptions { node_count: 4, ..ClusterOptions::default() }).await;
        Box::pin(check_trial(&cluster, DrainNode, fault, index)).await
    };
    let write_count = check_drain((Fault::LostReply, usize::MAX)).await;
    stream::iter(list_faults(write_count)).map(check_drain).buffer_unordered(2).count().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stated_id_of_an_append_finds_its_table_after_a_rename() {
    let cluster = start_node().await;
    let client = cluster.create_client();
    let table = create_target(&cluster).table;
    create_table_with_row(&client, &table).await;
    let create_rows = || stream::iter([Ok(create_batch(1..2))]);
    let commit = StatementCommit::new(None);
    let receipt = client.append_with_commit(&table, create_rows(), &commit).await.unwrap();
    client.rename_table(&table, "renamed").await.unwrap();
    client.create_table(&table, get_schema(), TableOptions::default()).await.unwrap();

    let options = AppendOptions::with_id(commit.get_id());
    assert_eq!(client.append(&table, create_rows(), &options).await.unwrap().version, receipt.version);
    assert_eq!(client.get_table_snapshot("renamed").await.unwrap().get_row_count(), 2);
    assert_eq!(
        client.get_table_snapshot(&table).await.unwrap().containers[0].publication.statistics.row_count,
        0
    );
    let other_rows = stream::iter([Ok(create_batch(2..3))]);
    assert_eq!(client.append(&table, other_rows, &options).await.unwrap_err().kind, ErrorKind::InvalidInput);
}
