//! Creates and drops other tables, and adds columns to the table under test.

use restow_client::SqlOptions;
use restow_testkit::history::{Reply, Request};

use super::load::{REQUEST_TIMEOUT, Worker};

const MEAN_CHANGE_INTERVAL_MS: u64 = 2000;
const MEAN_RETRY_INTERVAL_MS: u64 = 50;
const MAX_ADDED_COLUMN_COUNT: usize = 16;

pub(super) async fn run_catalog_changes(mut worker: Worker) {
    let table = worker.load.table.clone();
    for index in 0.. {
        let name = format!("{table}_{index}");
        let column = format!("added_{index}");
        let mut changes = vec![
            (
                Request::Create { name: name.clone() },
                format!("CREATE TABLE IF NOT EXISTS {name} (value BIGINT)"),
            ),
            (Request::Drop { name: name.clone() }, format!("DROP TABLE IF EXISTS {name}")),
        ];
        if index < MAX_ADDED_COLUMN_COUNT {
            let statement = format!("ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {column} BIGINT");
            changes.insert(1, (Request::Create { name: column }, statement));
        }
        for (request, statement) in changes {
            if !worker.repeat_statement(request, &statement).await
                || !worker.wait_for_next_request(MEAN_CHANGE_INTERVAL_MS).await
            {
                return;
            }
            worker.list_names().await;
        }
    }
}

impl Worker {
    /// Repeats `statement` until it succeeds, and then lists the names. Returns false if the load has ended first.
    pub async fn repeat_statement(&mut self, request: Request, statement: &str) -> bool {
        while !self.run_statement(request.clone(), statement).await {
            if !self.wait_for_next_request(MEAN_RETRY_INTERVAL_MS).await {
                return false;
            }
        }
        self.list_names().await;
        true
    }

    /// Returns whether it succeeded.
    async fn run_statement(&self, request: Request, statement: &str) -> bool {
        let client = self.client.with_timeout(REQUEST_TIMEOUT);
        let call = async { client.sql(statement, &SqlOptions::default()).await.map(|_| Reply::Done) };
        self.record_operation(request, call).await.is_ok()
    }

    async fn list_names(&self) {
        let call = async {
            let client = self.client.with_timeout(REQUEST_TIMEOUT);
            let mut names = client.list_tables().await?;
            let accounts = self.load.has_changing_rows.then(|| self.get_account_table());
            for table in [self.load.table.clone()].into_iter().chain(accounts) {
                let snapshot = client.get_table_snapshot(&table).await?;
                names.extend(snapshot.schema.columns.iter().map(|column| column.name.clone()));
            }
            Ok(Reply::Listed { names })
        };
        _ = self.record_operation(Request::ListNames, call).await;
    }
}
