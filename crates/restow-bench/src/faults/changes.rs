//! Deletes, updates and merges few keys of a table of accounts, while it is appended to, reorganized, indexed and purged,
//! and gains and loses other columns.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::stream;
use rand::Rng;
use restow_client::{Client, ExchangePolicy, GlobalIndexChange, SqlOptions, StatementCommit, TableOptions};
use restow_testkit::history::{Reply, Request, RowChange};
use restow_types::{GlobalIndexDefinition, KeyAxis, Result, TableSchema, TableVersion};

use super::load::{REQUEST_TIMEOUT, Worker};

/// Every client changes these keys. Plain appends add greater ones.
const SHARED_KEY_COUNT: i64 = 300;
const MAX_RANGE_LENGTH: i64 = 100;
const CONTAINER_ROWS: u64 = 1500;
const MEAN_CHANGE_INTERVAL_MS: u64 = 100;
const MEAN_READ_INTERVAL_MS: u64 = 60;
const MEAN_MAINTENANCE_INTERVAL_MS: u64 = 1500;
const MAX_ADDED_COLUMN_COUNT: usize = 500;
const RETRY_DELAY: Duration = Duration::from_millis(50);

fn create_rows(keys: Range<i64>, value: i64) -> Result<RecordBatch> {
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(keys.clone().map(|_| value)));
    Ok(RecordBatch::try_from_iter([
        ("key", Arc::new(Int64Array::from_iter_values(keys)) as _),
        ("value", values),
    ])?)
}

pub(super) async fn create_accounts(worker: &Worker, write_streams: u32) -> Result<()> {
    let schema = TableSchema::from_arrow(&create_rows(0..0, 0)?.schema())?;
    let options = TableOptions { write_streams, container_rows: CONTAINER_ROWS, ..TableOptions::default() };
    worker.client.create_table(&worker.get_account_table(), schema, options).await?;
    let change = RowChange::Append { keys: 0..SHARED_KEY_COUNT };
    worker.send_change(worker.load.allocate_id(), &change, REQUEST_TIMEOUT).await?;
    worker.replace_account_index(&worker.client).await
}

pub(super) async fn run_changes(mut worker: Worker) {
    let mut appended_keys = Vec::new();
    while worker.wait_for_next_request(MEAN_CHANGE_INTERVAL_MS).await {
        let id = worker.load.allocate_id();
        let keys = worker.choose_keys();
        let value = 1000 * id as i64;
        let change = match worker.random.random_range(0..10) {
            0 => {
                let first_key = SHARED_KEY_COUNT + id as i64 * MAX_RANGE_LENGTH;
                appended_keys.push(first_key..first_key + MAX_RANGE_LENGTH);
                RowChange::Append { keys: first_key..first_key + MAX_RANGE_LENGTH }
            }
            1 => RowChange::Delete { keys: appended_keys.pop().unwrap_or(keys) },
            2 | 3 => RowChange::Delete { keys },
            4 | 5 => RowChange::Increment { keys },
            6 | 7 => RowChange::Merge { keys, value },
            _ => RowChange::Replace { keys, value },
        };
        // The checker needs the receipt of every change, so none is given up.
        let mut timeout = worker.choose_timeout(0.2);
        while worker.send_change(id, &change, timeout).await.is_err() {
            timeout = REQUEST_TIMEOUT;
            tokio::time::sleep(RETRY_DELAY).await;
        }
        if worker.random.random_bool(0.1) {
            _ = worker.send_change(id, &change, REQUEST_TIMEOUT).await;
        }
        worker.load.add_coverage("changes of rows", 1);
    }
}

pub(super) async fn run_reads(mut worker: Worker) {
    let mut earlier_version = None;
    while worker.wait_for_next_request(MEAN_READ_INTERVAL_MS).await {
        let path = worker.random.random_range(0..8);
        let keys = match path {
            0 | 1 => worker.choose_keys(),
            2 | 3 => 0..i64::MAX,
            _ => {
                let key = worker.random.random_range(0..SHARED_KEY_COUNT);
                key..key + 1
            }
        };
        let at_version = earlier_version.filter(|_| worker.random.random_bool(0.1));
        let options = SqlOptions { at_version, no_pushdown: path == 2, ..SqlOptions::default() };
        let exchange_policy = if path == 3 { ExchangePolicy::Always } else { ExchangePolicy::Auto };
        worker.client = worker.client.with_exchange_policy(exchange_policy);
        if let Ok(Reply::AccountsRead { version, .. }) = worker.read_accounts(keys, options).await
            && worker.random.random_bool(0.2)
        {
            earlier_version = Some(TableVersion(version));
        }
    }
}

pub(super) async fn run_purges(mut worker: Worker) {
    let table = worker.get_account_table();
    while worker.wait_for_next_request(MEAN_MAINTENANCE_INTERVAL_MS).await {
        let client = worker.client.with_timeout(REQUEST_TIMEOUT);
        let call = async {
            client.purge_table(&table, &Default::default()).await?;
            worker.load.add_coverage("purges", 1);
            Ok(Reply::Done)
        };
        _ = worker.record_operation(Request::PurgeAccounts, call).await;
    }
}

pub(super) async fn run_maintenance(mut worker: Worker) {
    let table = worker.get_account_table();
    while worker.wait_for_next_request(MEAN_MAINTENANCE_INTERVAL_MS).await {
        let client = worker.client.with_timeout(REQUEST_TIMEOUT);
        let options = Default::default();
        let kind = worker.random.random_range(0..5);
        let call = async {
            match kind {
                0 => worker.replace_account_index(&client).await?,
                1 => _ = client.add_index(&table, "key", &[], &options).await?.into_receipts()?,
                2 => _ = client.add_index(&table, "key", &["value"], &options).await?.into_receipts()?,
                _ => _ = client.recluster(&table, &["value"], &options).await?.into_receipts()?,
            }
            worker.load.add_coverage("reorganizations of changed rows", 1);
            Ok(Reply::Done)
        };
        _ = worker.record_operation(Request::MaintainAccounts, call).await;
    }
}

/// Each added column holds the keys of some rows, and moves to another position when the one before it is dropped.
pub(super) async fn run_column_changes(mut worker: Worker) {
    let table = worker.get_account_table();
    for index in 0..MAX_ADDED_COLUMN_COUNT {
        let name = format!("copy_{index}");
        let addition = format!("ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {name} BIGINT");
        let update = format!(
            "UPDATE {table} SET {name} = key + {index} WHERE {}",
            format_filter(&worker.choose_keys())
        );
        let mut statements =
            vec![(Request::Create { name: name.clone() }, addition), (Request::MaintainAccounts, update)];
        if let Some(name) = index.checked_sub(1).map(|index| format!("copy_{index}")) {
            let statement = format!("ALTER TABLE {table} DROP COLUMN IF EXISTS {name}");
            statements.push((Request::Drop { name }, statement));
        }
        for (request, statement) in statements {
            if !worker.repeat_statement(request, &statement).await {
                return;
            }
        }
        worker.load.add_coverage("dropped columns", (index > 0).into());
        if !worker.wait_for_next_request(MEAN_MAINTENANCE_INTERVAL_MS).await {
            return;
        }
        let query = format!("SELECT key FROM {table} WHERE {name} <> key + {index}");
        let call = async {
            let mut result =
                worker.client.with_timeout(REQUEST_TIMEOUT).sql(&query, &SqlOptions::default()).await?;
            if result.collect_batches().await?.iter().any(|batch| batch.num_rows() > 0) {
                worker.load.record_problem(format_args!("column {name} has the values of another column"));
            }
            Ok(Reply::Done)
        };
        _ = worker.record_operation(Request::MaintainAccounts, call).await;
    }
}

impl Worker {
    pub fn get_account_table(&self) -> String {
        format!("{}_accounts", self.load.table)
    }

    fn choose_keys(&mut self) -> Range<i64> {
        let start = self.random.random_range(0..SHARED_KEY_COUNT);
        start..SHARED_KEY_COUNT.min(start + self.random.random_range(1..=MAX_RANGE_LENGTH))
    }

    /// Builds the table's global index again.
    async fn replace_account_index(&self, client: &Client) -> Result<()> {
        let snapshot = client.get_table_snapshot(&self.get_account_table()).await?;
        let drops = Vec::from_iter(
            snapshot.global_indexes.indexes.iter().map(|it| GlobalIndexChange::Drop { index: it.id }),
        );
        if !drops.is_empty() {
            client.change_global_indexes(snapshot.id, snapshot.version, drops).await?;
        }
        let snapshot = client.get_table_snapshot(&self.get_account_table()).await?;
        let definition = GlobalIndexDefinition {
            axes: vec![KeyAxis { column: snapshot.schema.find_column("key")?.id, is_hashed: true }],
            columns: snapshot.schema.columns.iter().map(|column| column.id).collect(),
            order: None,
        };
        let creation = client.plan_global_index(&snapshot.clone().into(), definition).await?;
        client.change_global_indexes(snapshot.id, snapshot.version, vec![creation]).await?;
        client.activate_global_indexes(snapshot.id).await.map(drop)
    }

    async fn send_change(&self, id: u64, change: &RowChange, timeout: Duration) -> Result<Reply> {
        let table = self.get_account_table();
        let client = self.client.with_timeout(timeout);
        let append_rows = async |keys: &Range<i64>, value, commit: Arc<StatementCommit>| {
            let receipt = client
                .append_with_commit(&table, stream::iter([create_rows(keys.clone(), value)]), &commit)
                .await?;
            Ok(Reply::Changed { version: receipt.version.0, row_count: receipt.row_count })
        };
        let commit = StatementCommit::new(Some(id.to_string()));
        let call = async {
            let statement = match change {
                RowChange::Append { keys } => return append_rows(keys, 0, commit).await,
                RowChange::Replace { keys, value } => {
                    let commit = StatementCommit::for_merge(vec!["key".to_owned()], Some(id.to_string()))?;
                    return append_rows(keys, *value, commit).await;
                }
                RowChange::Delete { keys } => format!("DELETE FROM {table} WHERE {}", format_filter(keys)),
                RowChange::Increment { keys } => {
                    format!("UPDATE {table} SET value = value + 1 WHERE {}", format_filter(keys))
                }
                RowChange::Merge { keys, value } => format!(
                    "MERGE INTO {table} USING range({}, {}) n ON key = n WHEN MATCHED THEN UPDATE SET value = value + \
                     {value} WHEN NOT MATCHED THEN INSERT (key, value) VALUES (n, {value})",
                    keys.start, keys.end
                ),
            };
            let result = client.sql_with_commit(&statement, &SqlOptions::default(), &commit).await?;
            let version = result.get_statistics().version.unwrap_or_default().0;
            Ok(Reply::Changed { version, row_count: result.get_inserted_row_count() })
        };
        self.record_timed_operation(Request::Change { id, change: change.clone() }, timeout, call).await
    }

    pub async fn read_accounts(&self, keys: Range<i64>, options: SqlOptions) -> Result<Reply> {
        let query =
            format!("SELECT key, value FROM {} WHERE {}", self.get_account_table(), format_filter(&keys));
        let call = async {
            let mut result = self.client.with_timeout(REQUEST_TIMEOUT).sql(&query, &options).await?;
            let mut rows = Vec::new();
            for batch in result.collect_batches().await? {
                let [keys, values] =
                    [0, 1].map(|index| batch.column(index).as_primitive::<Int64Type>().values());
                rows.extend(keys.iter().copied().zip(values.iter().copied()));
            }
            rows.sort_unstable();
            let is_indexed = result.get_scan_summary().partitions_scanned > 0;
            self.load.add_coverage("reads of changed rows from global indexes", is_indexed.into());
            Ok(Reply::AccountsRead { version: result.get_statistics().version.unwrap_or_default().0, rows })
        };
        let at_version = options.at_version.map(|version| version.0);
        self.record_operation(Request::ReadAccounts { keys, at_version }, call).await
    }
}

fn format_filter(keys: &Range<i64>) -> String {
    match keys.end - keys.start {
        1 => format!("key = {}", keys.start),
        _ => format!("key >= {} AND key < {}", keys.start, keys.end),
    }
}
