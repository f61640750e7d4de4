//! The `restow-bench` command.

use std::fmt::Display;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Parser;
use restow_bench::{cold, faults, herd, long_scan, main_job, node_failure, organize, scale, second_schema};
use restow_testkit::run_until_signal;
use restow_types::{Error, Result};
use serde::Serialize;
use tokio::runtime::{Builder, Runtime};

#[global_allocator]
static ALLOCATOR: restow_allocator::Allocator = restow_allocator::Allocator;

/// Benchmarks of Restow. Each checks every answer, and exits 1 if one is wrong.
#[derive(Parser)]
#[command(name = "restow-bench", version)]
enum Command {
    /// Find the highest rate of interactive queries within a latency limit, beside appends, reorganizations
    /// and whole-table scans
    MainJob(Box<main_job::Options>),
    /// Run the main job, and each kind of query alone, on Restow, ClickHouse and DuckDB in turn
    Compare(Box<main_job::comparison::Options>),
    /// Run the main job's queries on a table several times larger than memory, on Restow, ClickHouse and DuckDB
    Cold(Box<cold::Options>),
    /// Time single queries on a request log with string keys, on Restow and DuckDB
    SecondSchema(second_schema::Options),
    /// Kill nodes at 70% of the peak rate, and measure the longest stall and the time to regain three replicas
    NodeFailure(Box<node_failure::Options>),
    /// Read a table slowly while all its blocks are replaced and older garbage is collected
    LongScan(long_scan::Options),
    /// Send small appends and queries for longer than the version retention, and report what changes with age
    Soak(restow_bench::soak::Options),
    /// Let many client processes rewrite parts of one table at once, on Restow, Delta Lake and Lance
    Herd(herd::Options),
    #[command(hide = true)]
    HerdClient(herd::ClientOptions),
    /// Measure how tables organize themselves, and what that costs
    Organize(organize::Options),
    /// Run the main job on a large cluster, as one of several load generators
    Scale(Box<scale::Options>),
    /// Report this machine's counters to `scale`, and answer its bare calls
    ScaleAgent(scale::AgentOptions),
    /// Report the latencies and failures of a run of `scale` during each fault, with its first 5 seconds apart
    ScaleFaults(scale::FaultOptions),
    /// Measure what a large cluster, an idle node and a full container cost
    #[command(subcommand)]
    Sizing(restow_bench::sizing::Command),
    /// Inject faults into a cluster under load, and check every request and reply against the promises
    Faults(faults::Options),
    /// Check a history that `faults` recorded
    CheckHistory { file: PathBuf },
    /// Load a cluster past its capacity, and measure what that does to appends and to other queries
    Overload(restow_bench::overload::Options),
}

fn write_report(report: &(impl Display + Serialize), json_file: Option<&Path>) -> Result<()> {
    writeln!(std::io::stdout(), "{report}").map_err(Error::internal)?;
    restow_bench::write_json(report, json_file)
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::MainJob(options) => {
            let report = main_job::run_benchmark(*options).await?;
            write_report(&report, report.options.json.as_deref())?;
            report.verification.check_answers()
        }
        Command::Compare(options) => {
            let report = main_job::comparison::run_benchmark(*options).await?;
            write_report(&report, report.options.job.json.as_deref())?;
            report.check_answers()
        }
        Command::Cold(options) => {
            let report = cold::run_benchmark(*options).await?;
            write_report(&report, report.options.job.json.as_deref())
        }
        Command::SecondSchema(options) => {
            let report = second_schema::run_benchmark(options).await?;
            write_report(&report, report.options.json.as_deref())
        }
        Command::NodeFailure(options) => {
            let report = node_failure::run_benchmark(*options).await?;
            write_report(&report, report.options.main_job.json.as_deref())?;
            report.check_targets()
        }
        Command::Herd(options) => {
            let report = herd::run_benchmark(options).await?;
            write_report(&report, report.options.json.as_deref())
        }
        Command::Scale(options) => {
            let report = scale::run_benchmark(*options).await?;
            write_report(&report, report.options.json.as_deref())?;
            report.check_outcome()
        }
        Command::ScaleAgent(options) => scale::Agent::bind(options.listen)?.serve().await,
        Command::ScaleFaults(options) => {
            writeln!(std::io::stdout(), "{}", scale::describe_faults(&options)?.join("\n"))
                .map_err(Error::internal)
        }
        Command::Organize(options) => {
            write_report(&organize::run_benchmark(&options).await?, options.json.as_deref())
        }
        Command::Sizing(command) => {
            let lines = restow_bench::sizing::run_benchmark(command).await?;
            writeln!(std::io::stdout(), "{}", lines.join("\n")).map_err(Error::internal)
        }
        Command::HerdClient(options) => herd::run_client(options).await,
        Command::Faults(options) => faults::run_faults(options).await?.print_and_check(),
        Command::CheckHistory { file } => faults::Report::from_history_file(&file)?.print_and_check(),
        Command::Overload(options) => {
            let lines = restow_bench::overload::run_benchmark(options).await?;
            writeln!(std::io::stdout(), "{}", lines.join("\n")).map_err(Error::internal)
        }
        Command::Soak(options) => {
            let report = restow_bench::soak::run_benchmark(options).await?;
            writeln!(std::io::stdout(), "{report}").map_err(Error::internal)
        }
        Command::LongScan(options) => {
            let report = long_scan::run_benchmark(options).await?;
            writeln!(std::io::stdout(), "{report}").map_err(Error::internal)
        }
    }
}

/// The main job's load generator shares the cores with the system under test, and spare workers only wake each other.
fn create_runtime(command: &Command) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    if let Command::MainJob(_) | Command::Compare(_) | Command::Cold(_) = command {
        builder.worker_threads(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(3));
    }
    builder.enable_all().build().map_err(Error::internal)
}

fn main() -> ExitCode {
    let command = Command::parse();
    let result = create_runtime(&command).and_then(|runtime| {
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
