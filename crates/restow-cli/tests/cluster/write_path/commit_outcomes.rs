//! The Rust client tells the truth about its commit, whichever of its requests a fault hits.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::join_all;
use restow_client::{
    ClientOptions, ClusterFile, Error, ErrorKind, SchemaChange, SqlOptions, StatementCommit,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::SetOnce;

use super::*;

const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The node has most likely handled the request by then. The rule must hold either way.
const DELIVERY_TIME: Duration = Duration::from_millis(50);

static TABLE_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    LostReply,
    Timeout,
    Cancellation,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Append,
    Insert,
    Replace,
    Recluster,
    Create,
    Alter,
    Rename,
    Drop,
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

impl Change {
    async fn apply(self, client: &Client, table: &str, id: &str) -> Result<()> {
        let other = format!("{table}_other");
        let run_statement = async |statement: String| {
            let commit = StatementCommit::new(Some(id.to_owned()));
            client.sql_with_commit(&statement, &SqlOptions::default(), &commit).await.map(drop)
        };
        match self {
            Self::Append => {
                let batches = stream::iter([Ok(create_batch(1..2))]);
                client.append(table, batches, &AppendOptions::with_id(id)).await.map(drop)
            }
            Self::Insert => run_statement(format!("INSERT INTO {table} SELECT * FROM {table}")).await,
            Self::Replace => {
                run_statement(format!(
                    "CREATE OR REPLACE TABLE {table} AS SELECT value FROM {table} UNION ALL SELECT 1"
                ))
                .await
            }
            Self::Recluster => {
                let operation = Operation::Recluster { columns: vec!["value".to_owned()], use_curve: false };
                let options = ReorganizeOptions { id: Some(id.to_owned()), ..ReorganizeOptions::default() };
                client.reorganize(table, &operation, &options).await?.into_receipts().map(drop)
            }
            Self::Create => {
                client.create_table(&other, get_schema(), TableOptions::default()).await.map(drop)
            }
            Self::Alter => {
                let column_type = get_schema().columns[0].column_type.clone();
                client
                    .alter_table(table, SchemaChange::AddColumn { name: "b".to_owned(), column_type })
                    .await
                    .map(drop)
            }
            Self::Rename => client.rename_table(table, &other).await,
            Self::Drop => client.drop_table(table).await,
        }
    }

    /// Returns how often the change has taken effect on a table that had one row.
    async fn count_effects(self, client: &Client, table: &str) -> u64 {
        let snapshot = client.find_table_snapshot(table).await.unwrap();
        match self {
            Self::Append | Self::Insert | Self::Replace => {
                snapshot
                    .unwrap()
                    .containers
                    .iter()
                    .map(|entry| entry.publication.statistics.row_count)
                    .sum::<u64>()
                    - 1
            }
            Self::Recluster => snapshot.unwrap().containers[0].publication.version.0 - 1,
            Self::Create => {
                client.find_table_snapshot(&format!("{table}_other")).await.unwrap().is_some().into()
            }
            Self::Alter => snapshot.unwrap().schema.columns.len() as u64 - 1,
            Self::Rename | Self::Drop => snapshot.is_none().into(),
        }
    }
}

async fn create_table_with_row(client: &Client) -> String {
    let table = format!("table_{}", TABLE_COUNT.fetch_add(1, Ordering::SeqCst));
    client.create_table(&table, get_schema(), TableOptions::default()).await.unwrap();
    client.append(&table, stream::iter([Ok(create_batch(0..1))]), &AppendOptions::default()).await.unwrap();
    table
}

/// Applies `change` through a proxy. A cancellation has an unknown outcome.
async fn apply_with_fault(
    cluster: &ProcessCluster,
    proxy: &Arc<ReplyProxy>,
    change: Change,
    table: &str,
) -> Result<()> {
    let mut file = ClusterFile::read(&cluster.get_cluster_file()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = std::mem::replace(&mut file.nodes[0].address, listener.local_addr().unwrap().to_string());
    let mut client = Client::with_options(file, ClientOptions::without_organizing());
    if proxy.fault == Fault::Timeout {
        client = client.with_timeout(SHORT_TIMEOUT);
    }
    let cancel = async {
        proxy.trigger.wait().await;
        tokio::time::sleep(DELIVERY_TIME).await;
    };
    tokio::select! {
        result = change.apply(&client, table, "first") => result,
        () = cancel, if proxy.fault == Fault::Cancellation => Err(Error::outcome_unknown("cancelled")),
        () = proxy.clone().serve(listener, address) => unreachable!("the proxy has stopped"),
    }
}

/// Returns the number of writes that the client has made.
async fn check_trial(cluster: &ProcessCluster, change: Change, fault: Fault, trigger_index: usize) -> usize {
    let client = cluster.create_client();
    let table = create_table_with_row(&client).await;
    let proxy = Arc::new(ReplyProxy {
        fault,
        trigger_index,
        write_count: AtomicUsize::new(0),
        trigger: SetOnce::new(),
    });
    let result = apply_with_fault(cluster, &proxy, change, &table).await;
    let trial = format!("{change:?} with {fault:?} at write {trigger_index} gave {result:?}");
    if let Err(error) = result {
        let is_unknown = error.kind == ErrorKind::OutcomeUnknown;
        assert!(is_unknown || change.count_effects(&client, &table).await == 0, "{trial}");
        let has_id = matches!(change, Change::Append | Change::Insert | Change::Replace | Change::Recluster);
        wait_until("the first attempt's reservation ends", async || {
            match change.apply(&client, &table, if is_unknown { "first" } else { "second" }).await {
                Err(error) if error.kind == ErrorKind::Conflict => false,
                // Without an id, the retry of a change that has taken effect is rejected.
                Err(error) if is_unknown && !has_id && error.kind == ErrorKind::InvalidInput => true,
                result => result.map(|()| true).expect(&trial),
            }
        })
        .await;
    }
    assert_eq!(change.count_effects(&client, &table).await, 1, "{trial}");
    proxy.write_count.load(Ordering::SeqCst)
}

async fn start_node() -> ProcessCluster {
    start_cluster_with(ClusterOptions { node_count: 1, no_merge: true, ..ClusterOptions::default() }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_change_reports_its_outcome_after_a_fault_at_any_request() {
    use Change::*;
    let cluster = &start_node().await;
    for change in [Append, Insert, Replace, Recluster, Create, Alter, Rename, Drop] {
        let write_count = check_trial(cluster, change, Fault::LostReply, usize::MAX).await;
        let trials = [Fault::LostReply, Fault::Timeout, Fault::Cancellation].into_iter().flat_map(|fault| {
            (0..write_count).map(move |index| Box::pin(check_trial(cluster, change, fault, index)))
        });
        join_all(trials).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stated_id_of_an_append_finds_its_table_after_a_rename() {
    let cluster = start_node().await;
    let client = cluster.create_client();
    let table = create_table_with_row(&client).await;
    let create_rows = || stream::iter([Ok(create_batch(1..2))]);
    let commit = StatementCommit::new(None);
    let receipt = client.append_with_commit(&table, create_rows(), &commit).await.unwrap();
    client.rename_table(&table, "renamed").await.unwrap();
    client.create_table(&table, get_schema(), TableOptions::default()).await.unwrap();

    let options = AppendOptions::with_id(commit.get_id());
    assert_eq!(client.append(&table, create_rows(), &options).await.unwrap().version, receipt.version);
    assert_eq!(Change::Append.count_effects(&client, "renamed").await, 1);
    assert_eq!(
        client.get_table_snapshot(&table).await.unwrap().containers[0].publication.statistics.row_count,
        0
    );
    let other_rows = stream::iter([Ok(create_batch(2..3))]);
    assert_eq!(client.append(&table, other_rows, &options).await.unwrap_err().kind, ErrorKind::InvalidInput);
}
