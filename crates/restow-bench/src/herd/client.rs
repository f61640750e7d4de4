//! One Restow client process of the herd. `bench/herd_client.py` answers the same requests for the peers.

use std::path::PathBuf;

use arrow::array::RecordBatch;
use futures::stream;
use restow_client::{AppendOptions, Client, ReorganizeOptions, SqlOptions, TableOptions};
use restow_types::{Error, ErrorKind, Result, TableSchema, TableVersion};
use serde::{Deserialize, Serialize};

use crate::worker::serve_requests;

const TABLE: &str = "parts";

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "command")]
pub(super) enum Request {
    /// Creates the table, with the schema of the attached rows.
    Create,
    /// Makes the latest version the base version of the next rewrite.
    Refresh,
    /// Appends the attached rows, which are of one part.
    Append,
    Read {
        part: i32,
    },
    /// Sorts the rows of `part` by `column`.
    Rewrite {
        part: i32,
        column: String,
    },
}

/// Only a rewrite fills it.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Response {
    pub is_committed: bool,
    pub bytes_written: u64,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ClientOptions {
    cluster_file: PathBuf,
    #[arg(long)]
    no_reservation: bool,
    #[arg(long)]
    socket: PathBuf,
}

struct HerdClient {
    client: Client,
    bypass_reservations: bool,
    base_version: Option<TableVersion>,
}

pub async fn run_client(options: ClientOptions) -> Result<()> {
    let mut client = HerdClient {
        client: Client::connect_with_options(
            &options.cluster_file,
            restow_client::ClientOptions::without_organizing(),
        )
        .await?,
        bypass_reservations: options.no_reservation,
        base_version: None,
    };
    serve_requests(&options.socket, async |request, rows| client.handle_request(request, rows).await).await
}

impl HerdClient {
    async fn handle_request(
        &mut self,
        request: Request,
        rows: Vec<RecordBatch>,
    ) -> Result<(Response, Vec<RecordBatch>)> {
        match request {
            Request::Create => {
                let sample = rows.first().ok_or_else(|| Error::internal("the request has no rows"))?;
                let schema = TableSchema::from_arrow(&sample.schema())?;
                self.client.create_table(TABLE, schema, TableOptions::default()).await?;
            }
            Request::Refresh => {
                self.base_version = Some(self.client.get_table_snapshot(TABLE).await?.version)
            }
            Request::Append => {
                self.client
                    .append(TABLE, stream::iter(rows.into_iter().map(Ok)), &AppendOptions::default())
                    .await?;
            }
            Request::Read { part } => {
                let query = format!("SELECT * FROM {TABLE} WHERE part = {part}");
                let rows = self.client.sql(&query, &SqlOptions::default()).await?.collect_batches().await?;
                return Ok((Response::default(), rows));
            }
            Request::Rewrite { part, column } => {
                return Ok((self.rewrite_part(part, &column).await?, Vec::new()));
            }
        }
        Ok(Default::default())
    }

    async fn rewrite_part(&self, part: i32, column: &str) -> Result<Response> {
        let options = ReorganizeOptions {
            predicate: Some(format!("part = {part}")),
            base_version: self.base_version,
            bypass_reservations: self.bypass_reservations,
            ..ReorganizeOptions::default()
        };
        let outcome = self.client.recluster(TABLE, &[column], &options).await?.outcomes.pop();
        let outcome = outcome.ok_or_else(|| Error::internal(format!("part {part} has no block")))?;
        match outcome.result {
            Err(error) if error.kind != ErrorKind::Conflict => Err(error),
            result => Ok(Response { is_committed: result.is_ok(), bytes_written: outcome.bytes_written }),
        }
    }
}
