//! Rights, tokens, quotas, TLS, secrets and the HTTP endpoints.

mod deployment;
mod query_constants;
mod request_limits;
mod rights;
mod table_names;
mod tokens;
mod uploads;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::stream;
use restow_client::{
    AppendOptions, Client, ClusterFile, ErrorKind, Permissions, Receipt, Result, Right, TableOptions, Token,
};
use restow_protocol::{ClusterConfig, write_private_json_file};
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::TableSchema;
use tempfile::TempDir;

use crate::support::start_cluster_with;

/// The table with id 0.
const TABLE: &str = "Sales";
const OTHER_TABLE: &str = "salaries";

struct Fixture {
    cluster: ProcessCluster,
    root: Client,
    _directory: TempDir,
}

fn create_batch(values: Range<i64>) -> RecordBatch {
    let values =
        values.map(|value| value.wrapping_mul(0x2545_f491_4f6c_dd1d).rotate_left(29).wrapping_mul(value));
    RecordBatch::try_from_iter([("value", Arc::new(Int64Array::from_iter_values(values)) as ArrayRef)])
        .unwrap()
}

fn get_schema() -> TableSchema {
    TableSchema::from_arrow(&create_batch(0..0).schema()).unwrap()
}

async fn append_rows(client: &Client, table: &str, id: &str, values: Range<i64>) -> Result<Receipt> {
    client.append(table, stream::iter([Ok(create_batch(values))]), &AppendOptions::with_id(id)).await
}

fn get_error_kind<T>(result: Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind)
}

fn grant_on_table(right: Right) -> Permissions {
    Permissions::default().with_table(TABLE, right)
}

impl Fixture {
    /// Restarts three nodes with the edited configuration. They have two tables of 100 rows, of which `TABLE` was
    /// created before the restart, since only a new cluster's first table is sure to get id 0.
    async fn start(edit_config: impl FnOnce(&mut ClusterConfig)) -> Self {
        Self::start_with(ClusterOptions::default(), edit_config).await
    }

    async fn start_with(options: ClusterOptions, edit_config: impl FnOnce(&mut ClusterConfig)) -> Self {
        let directory = TempDir::new().unwrap();
        let options = ClusterOptions { directory: Some(directory.path().into()), no_merge: true, ..options };
        let cluster = start_cluster_with(options.clone()).await;
        cluster.create_client().create_table(TABLE, get_schema(), TableOptions::default()).await.unwrap();
        drop(cluster);
        let path = directory.path().join("nodes.json");
        let mut config = ClusterConfig::read(&path).unwrap();
        edit_config(&mut config);
        write_private_json_file(&path, &config).unwrap();

        let mut cluster = start_cluster_with(options).await;
        let root = cluster.create_client();
        root.create_table(OTHER_TABLE, get_schema(), TableOptions::default()).await.unwrap();
        for table in [TABLE, OTHER_TABLE] {
            append_rows(&root, table, "first", 0..100).await.unwrap();
        }
        cluster.wait_until_ready().await.unwrap();
        Self { cluster, root, _directory: directory }
    }

    fn connect_with_token(&self, token: Token) -> Client {
        Client::new(ClusterFile::read(&self.cluster.get_cluster_file()).unwrap().with_token(token))
    }

    async fn create_user(&self, user: &str, permissions: Permissions) -> Client {
        self.connect_with_token(self.root.create_token(user, permissions).await.unwrap())
    }
}
