//! The `restow-bench` command.

use std::io::Write;
use std::process::ExitCode;

use clap::Parser;
use restow_bench::{long_scan, main_job};
use restow_testkit::run_until_signal;
use restow_types::{Error, Result};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmarks of Restow. Each checks every answer, and exits 1 if one is wrong.
#[derive(Parser)]
#[command(name = "restow-bench", version)]
enum Command {
    /// Find the highest rate of interactive queries within a latency limit, beside appends, reorganizations
    /// and whole-table scans
    MainJob(Box<main_job::Options>),
    /// Read a table slowly while all its blocks are replaced and older garbage is collected
    LongScan(long_scan::Options),
}

async fn run_main_job(options: main_job::Options) -> Result<()> {
    let report = main_job::run_benchmark(options).await?;
    writeln!(std::io::stdout(), "{report}").map_err(Error::internal)?;
    if let Some(path) = &report.options.json {
        let json = serde_json::to_string_pretty(&report).map_err(Error::internal)?;
        std::fs::write(path, json + "\n")
            .map_err(|error| Error::invalid_input(error).with_context(path.display()))?;
    }
    report.verification.check_answers()
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::MainJob(options) => run_main_job(*options).await,
        Command::LongScan(options) => {
            let report = long_scan::run_benchmark(options).await?;
            writeln!(std::io::stdout(), "{report}").map_err(Error::internal)
        }
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    let result = tokio::runtime::Runtime::new().map_err(Error::internal).and_then(|runtime| {
        let result = runtime.block_on(run_until_signal(run_command(command)));
        // After a signal, a schedule can still be running.
        runtime.shutdown_background();
        result?.unwrap_or_else(|| Err(Error::unavailable("interrupted by a signal")))
    });
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error ({:?}): {error}", error.kind);
            ExitCode::FAILURE
        }
    }
}
