//! Appends to a container while many clients split its leaves.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::Rng;
use restow_client::{BoundingBox, Client, ErrorKind, Operation, ReorganizeOptions};
use restow_types::{Error, Result};

use super::analysts::Analysts;
use super::fixture::{Fixture, RAMP_UP_DURATION};

const CLIENT_COUNT: usize = 40;

pub async fn run_split_herd(fixture: &Fixture) -> Result<Vec<String>> {
    let (table, duration) = (&fixture.options.table, RAMP_UP_DURATION + fixture.options.duration);
    // The first split creates the tree.
    split_leaf(&fixture.create_client(), table, (0.0, 0.0)).await?;
    let run_herd = async {
        let deadline = Instant::now() + duration;
        let tasks = (0..CLIENT_COUNT).map(|_| {
            let (client, table, harness) = (fixture.create_client(), table.clone(), fixture.harness.clone());
            let (mut random, row_count) = (harness.create_random_stream(), fixture.loaded_row_count);
            tokio::spawn(async move {
                let mut commit_count = 0;
                while Instant::now() < deadline {
                    let reading =
                        harness.workload.generator.generate_reading(random.random_range(0..row_count));
                    if let Some(position) = reading.position {
                        commit_count += split_leaf(&client, &table, position).await?;
                    }
                }
                Ok(commit_count)
            })
        });
        try_join_all(tasks).await.map_err(Error::internal)?.into_iter().sum::<Result<usize>>()
    };
    let (commit_count, appends) = fixture.compare_appends(run_herd).await?;
    // These queries check the rows that the splits wrote.
    let analysts = Analysts::connect(fixture, 1, Duration::from_secs(60));
    analysts.run_closed_loop(CLIENT_COUNT, Duration::ZERO).await?;
    let rate = commit_count as f64 / duration.as_secs_f64();
    Ok(vec![format!("beside {CLIENT_COUNT} clients that commit {rate:.0} splits/s: {appends}")])
}

/// Returns the number of commits, which is 0 if another client has the leaf.
async fn split_leaf(client: &Client, table: &str, (lat, lon): (f64, f64)) -> Result<usize> {
    let region = BoundingBox { x_min: lon, y_min: lat, x_max: lon, y_max: lat };
    let operation = Operation::Split { x: "lon".into(), y: "lat".into(), region };
    match client.reorganize(table, &operation, &ReorganizeOptions::default()).await?.into_receipts() {
        Ok(receipts) => Ok(receipts.len()),
        Err(error) if error.kind == ErrorKind::Conflict => Ok(0),
        Err(error) => Err(error),
    }
}
