//! The Rust side of `bench/client_overhead.py`, with the same allocator and features as the Python package.
//!
//! Each line of stdin is `COUNT STATEMENT`. The reply is the row count, then the seconds of each of COUNT runs.

use std::time::Instant;

use restow_client::{Client, ClientOptions, SqlOptions};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let cluster_file = std::env::args().nth(1).ok_or("usage: time_query CLUSTER_FILE")?;
    let client = Client::connect_with_options(cluster_file, ClientOptions::without_organizing()).await?;
    for line in std::io::stdin().lines() {
        let line = line?;
        let (run_count, statement) = line.split_once(' ').ok_or("expected COUNT STATEMENT")?;
        let (mut row_count, mut durations) = (0, Vec::new());
        for _ in 0..run_count.parse::<usize>()? {
            let started_at = Instant::now();
            let batches = client.sql(statement, &SqlOptions::default()).await?.collect_batches().await?;
            durations.push(started_at.elapsed().as_secs_f64().to_string());
            row_count = batches.iter().map(|batch| batch.num_rows()).sum();
        }
        println!("{row_count} {}", durations.join(" "));
    }
    Ok(())
}
