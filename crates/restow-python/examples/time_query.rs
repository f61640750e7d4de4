//! The Rust side of `bench/client_overhead.py`, with the same allocator as the command and the Python package.
//!
//! Each line of stdin is `COUNT STATEMENT`. The reply lists the seconds of each of COUNT runs. With a COUNT of 0,
//! the rows are written to RESULT_FILE as an Arrow IPC stream.

use std::fs::File;
use std::time::Instant;

use arrow::ipc::writer::StreamWriter;
use restow_client::{Client, ClientOptions, SqlOptions};

#[global_allocator]
static ALLOCATOR: restow_allocator::Allocator = restow_allocator::Allocator;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [cluster_file, result_file] = &arguments[..] else {
        return Err("usage: time_query CLUSTER_FILE RESULT_FILE".into());
    };
    let client = Client::connect_with_options(cluster_file, ClientOptions::without_organizing()).await?;
    for line in std::io::stdin().lines() {
        let line = line?;
        let (run_count, statement) = line.split_once(' ').ok_or("expected COUNT STATEMENT")?;
        let mut durations = Vec::new();
        for _ in 0..run_count.parse::<usize>()? {
            let started_at = Instant::now();
            let _batches = client.sql(statement, &SqlOptions::default()).await?.collect_batches().await?;
            durations.push(started_at.elapsed().as_secs_f64());
        }
        if durations.is_empty() {
            let mut result = client.sql(statement, &SqlOptions::default()).await?;
            let mut writer = StreamWriter::try_new_buffered(File::create(result_file)?, result.get_schema())?;
            result.collect_batches().await?.iter().try_for_each(|batch| writer.write(batch))?;
            writer.finish()?;
        }
        println!("{durations:?}");
    }
    Ok(())
}
