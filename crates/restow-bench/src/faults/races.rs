//! Races creations, replacements, renames, drops, insertions and queries on two table names.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::future::join_all;
use rand::Rng;
use restow_client::SqlOptions;
use restow_testkit::history::{RacingStatement, Reply, Request};

use super::load::{REQUEST_TIMEOUT, Worker};

const MEAN_ROUND_INTERVAL_MS: u64 = 1000;
const CLIENT_COUNT: usize = 3;
const STATEMENTS_PER_CLIENT: u64 = 2;

pub(super) async fn run_races(mut worker: Worker) {
    let mut clients =
        Vec::from_iter((1..=CLIENT_COUNT).map(|index| worker.load.create_worker(&format!("race-{index}"))));
    for round in 0.. {
        worker.run_racing_statement(round, RacingStatement::Create { name: 0, value: 0 }).await;
        let runs = clients.iter_mut().zip(0..).map(|(client, index)| client.run_round(round, index));
        join_all(Vec::from_iter(runs)).await;
        for name in 0..2 {
            worker.run_racing_statement(round, RacingStatement::Select { name }).await;
            worker.run_racing_statement(round, RacingStatement::Drop { name }).await;
        }
        worker.load.add_coverage("rounds of racing statements", 1);
        if !worker.wait_for_next_request(MEAN_ROUND_INTERVAL_MS).await {
            return;
        }
    }
}

impl Worker {
    async fn run_round(&mut self, round: u64, client_index: u64) {
        for position in 1..=STATEMENTS_PER_CLIENT {
            let statement = self.choose_racing_statement(client_index * STATEMENTS_PER_CLIENT + position);
            self.run_racing_statement(round, statement).await;
        }
    }

    fn choose_racing_statement(&mut self, value: u64) -> RacingStatement {
        // The round begins with a table of the first name.
        let name = usize::from(self.random.random_bool(0.3));
        match self.random.random_range(0..11) {
            0 => RacingStatement::Create { name, value },
            1 => RacingStatement::Replace { name, value },
            2 | 3 => RacingStatement::Insert { name, value },
            4..=6 => RacingStatement::Rename { name },
            7 => RacingStatement::Drop { name },
            8 | 9 => RacingStatement::Rebuild { name, value },
            _ => RacingStatement::Select { name },
        }
    }

    async fn run_racing_statement(&self, round: u64, statement: RacingStatement) {
        let names = [0, 1].map(|index| format!("{}_race_{round}_{index}", self.load.table));
        let text = match statement {
            RacingStatement::Create { name, value } => {
                format!("CREATE TABLE {} AS SELECT {value} AS value", names[name])
            }
            RacingStatement::Replace { name, value } => {
                format!("CREATE OR REPLACE TABLE {} AS SELECT {value} AS value", names[name])
            }
            RacingStatement::Rebuild { name, value } => {
                format!(
                    "CREATE OR REPLACE TABLE {0} AS SELECT value FROM {0} UNION ALL SELECT {value}",
                    names[name]
                )
            }
            RacingStatement::Insert { name, value } => {
                format!("INSERT INTO {} VALUES ({value})", names[name])
            }
            RacingStatement::Rename { name } => {
                format!("ALTER TABLE {} RENAME TO {}", names[name], names[1 - name])
            }
            RacingStatement::Drop { name } => format!("DROP TABLE {}", names[name]),
            RacingStatement::Select { name } => format!("SELECT value FROM {} ORDER BY value", names[name]),
        };
        let call = async {
            let mut result =
                self.client.with_timeout(REQUEST_TIMEOUT).sql(&text, &SqlOptions::default()).await?;
            if !matches!(statement, RacingStatement::Select { .. }) {
                return Ok(Reply::Done);
            }
            let batches = result.collect_batches().await?;
            let values =
                batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values());
            Ok(Reply::Selected { values: values.map(|value| *value as u64).collect() })
        };
        _ = self.record_operation(Request::Race { round, statement }, call).await;
    }
}
