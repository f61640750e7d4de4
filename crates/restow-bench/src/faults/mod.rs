//! Runs a load on a cluster while faults are injected, records every request and reply, and checks the record.

mod appends;
mod catalog;
mod changes;
mod expiry;
mod final_check;
mod global_indexes;
mod index_coverage;
mod injection;
mod inserts;
mod kinds;
mod load;
mod lost_history;
mod membership;
mod old_disks;
mod queries;
mod races;
mod reboots;
mod reorganizations;
mod schedule;
mod streams;

use std::fmt;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use restow_client::ClusterFile;
use restow_testkit::ClusterOptions;
use restow_testkit::faults::FaultCluster;
use restow_testkit::history::{
    Event, Recorder, Summary, Verdict, ViolationKind, check_history, read_history,
};
use restow_types::{Error, Result};
use tempfile::TempDir;

pub use kinds::FaultKind;
use load::Load;

use crate::print_progress;

/// Short, so that scrubs race with collection and with the faults.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);
/// Shorter than most faults, so that replicas move during them and move back afterwards.
const REPAIR_DELAY: Duration = Duration::from_secs(2);
/// The smallest limit, so that caches evict and a burst of queries overloads a node.
const MEMORY_LIMIT_BYTES: u64 = 256 << 20;
/// So that a burst overloads the nodes on a machine of any size.
const SCAN_THREAD_COUNT: usize = 2;

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// Determines the faults and each client's requests, but not how they interleave
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// How long the load runs. The last fault and the final check take longer
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Load this running cluster, in a new table, and inject no faults
    #[arg(long, value_name = "FILE", conflicts_with_all = ["nodes", "faults", "restow_binary"])]
    pub cluster: Option<PathBuf>,
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..))]
    pub nodes: u8,
    /// The faults to inject [default: those that need not be named]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    pub faults: Vec<FaultKind>,
    /// Inject one fault at a time
    #[arg(long)]
    pub single_faults: bool,
    /// Use small containers, and start with over a hundred of them
    #[arg(long)]
    pub many_containers: bool,
    /// Split and merge the write streams, in place of two fixed ones, and run consumers that store source offsets
    #[arg(long)]
    pub changing_streams: bool,
    /// Also delete, update and merge the rows of a second table
    #[arg(long)]
    pub changing_rows: bool,
    /// Also query a table whose containers expire, while its global indexes are built, shortened and moved
    #[arg(long)]
    pub expiring_rows: bool,
    /// Also keep querying several partitions, whose nodes then often confirm different versions
    #[arg(long)]
    pub wide_index_queries: bool,
    /// A client that has no success for this long is a violation. It counts from the recovery of the nodes or,
    /// with --cluster, at any time
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = humantime::parse_duration)]
    pub max_stall: Duration,
    /// Encrypt the traffic on loopback, as between machines
    #[arg(long)]
    pub tls: bool,
    /// The nodes' version retention. With --cluster, it must not exceed that cluster's
    #[arg(long, value_name = "DURATION", default_value = "4s", value_parser = humantime::parse_duration)]
    pub version_retention: Duration,
    /// A new directory for history.jsonl and the nodes' files and logs [default: a temporary directory, which is
    /// kept only after a violation]
    #[arg(long, value_name = "DIR")]
    pub output_directory: Option<PathBuf>,
    #[command(flatten)]
    pub node_binary: crate::NodeBinary,
    /// Added to the environment of the nodes.
    #[arg(skip)]
    pub node_environment: Vec<(String, String)>,
    /// Ends the run, without its final check, once the history has a violation of one of these kinds.
    #[arg(skip)]
    pub stopping_violations: Vec<ViolationKind>,
}

impl Options {
    /// See `Injector::holds_fault`.
    fn holds_fault(&self) -> bool {
        self.faults == [FaultKind::HiddenRollback] && !self.stopping_violations.is_empty()
    }
}

#[derive(Debug)]
pub struct Report {
    pub summary: Summary,
    pub verdict: Verdict,
}

pub async fn run_faults(options: Options) -> Result<Report> {
    let has_old_disks =
        options.faults.iter().any(|kind| matches!(kind, FaultKind::TwoOldDisks | FaultKind::LostHistory));
    if has_old_disks && !(options.single_faults && options.nodes >= 5) {
        return Err(Error::invalid_input(
            "--faults two-old-disks and lost-history need --single-faults and --nodes 5 or more",
        ));
    }
    if let Some(directory) = &options.output_directory {
        std::fs::create_dir(directory).map_err(|error| {
            Error::invalid_input(format!("cannot create --output-directory {}: {error}", directory.display()))
        })?;
        return run_in_directory(&options, directory).await;
    }
    let directory = TempDir::with_prefix("restow-faults-").map_err(Error::internal)?;
    let report = run_in_directory(&options, directory.path()).await?;
    if !report.verdict.violations.is_empty() && options.stopping_violations.is_empty() {
        let path = directory.keep();
        print_progress(format_args!(
            "{}\nthe history and the logs are in {}",
            report.verdict,
            path.display()
        ));
    }
    Ok(report)
}

async fn run_in_directory(options: &Options, directory: &Path) -> Result<Report> {
    let history_file = directory.join("history.jsonl");
    let recorder = Recorder::create(&history_file)?;
    recorder.record_event(Event::Start {
        seed: options.seed,
        version_retention_ms: options.version_retention.as_millis() as u64,
        wall_clock: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
    });
    let mut cluster = match options.cluster {
        Some(_) => None,
        None => Some(start_cluster(options, directory).await?),
    };
    let own_cluster_file = cluster.as_ref().map(|cluster| cluster.processes.get_cluster_file());
    let cluster_file = ClusterFile::read(&own_cluster_file.or(options.cluster.clone()).unwrap_or_default())?;
    let load = Load::create_table(cluster_file, recorder, options).await?;
    let workers = load.start_workers();
    print_progress(format_args!(
        "the load on table {} runs from {:.1} s",
        load.table,
        load.recorder.get_time_us() as f64 / 1e6
    ));

    let is_finished = match &mut cluster {
        Some(cluster) => schedule::run_schedule(cluster, &load, options, &history_file).await?,
        None => {
            let deadline = Instant::now() + options.duration;
            while Instant::now() < deadline {
                if let Err(error) = load.wait_for_every_client(options.max_stall).await {
                    load.record_problem(error);
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            true
        }
    };
    if is_finished {
        load.stop_workers(workers).await;
        final_check::run_final_check(&load).await;
    } else {
        drop(workers);
    }
    if let Some(cluster) = &mut cluster {
        schedule::record_crashes(cluster, &load);
        schedule::record_panics(cluster, &load);
    }
    drop(cluster);
    load.recorder.record_event(Event::Coverage(load.coverage.lock().clone()));
    load.recorder.check_writes()?;
    Report::from_history_file(&history_file)
}

async fn start_cluster(options: &Options, directory: &Path) -> Result<FaultCluster> {
    let cluster_options = ClusterOptions {
        node_count: options.nodes.into(),
        directory: Some(directory.join("cluster")),
        version_retention: Some(options.version_retention),
        // The pause for the copy of a disk must not shrink the logs, or the held fault would lose no commit.
        repair_delay: (!options.holds_fault()).then_some(REPAIR_DELAY),
        memory_limit_bytes: Some(MEMORY_LIMIT_BYTES),
        scan_thread_count: Some(SCAN_THREAD_COUNT),
        enable_disk_faults: true,
        tls_on_loopback: options.tls,
        scrub_interval: Some(SCRUB_INTERVAL),
        ..ClusterOptions::default()
    };
    let binary = options.node_binary.find_path()?;
    FaultCluster::start(&binary, cluster_options, &options.node_environment).await
}

impl Report {
    pub fn from_history_file(path: &Path) -> Result<Self> {
        let entries = read_history(path)?;
        Ok(Self { summary: Summary::new(&entries), verdict: check_history(&entries) })
    }

    /// Prints the report, and fails if it has a violation.
    pub fn print_and_check(&self) -> Result<()> {
        writeln!(std::io::stdout(), "{self}").map_err(Error::internal)?;
        match self.verdict.violations.len() {
            0 => Ok(()),
            count => Err(Error::corruption(format!("the history has {count} violations"))),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.summary, self.verdict)
    }
}
