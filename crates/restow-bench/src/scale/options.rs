//! The command line of `restow-bench scale`. Every generator takes the same one, but for `--generator-index`.

use std::path::PathBuf;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use clap::value_parser;
use restow_types::{Error, Result};
use serde::Serialize;

use super::agent::MAX_RESPONSE_BYTES;
use crate::options::{get_value_name, parse_duration, parse_rate, serialize_duration};
use crate::workload::{DEFAULT_MIX, DEFAULT_REGION_ROWS, RoutingKind};

const EVENT_HEADING: &str = "Events in the last trial of the mix";

#[derive(Clone, Debug, clap::Parser, Serialize)]
pub struct Options {
    /// The cluster file
    #[arg(long, value_name = "FILE", help_heading = "Generators")]
    pub cluster: PathBuf,
    /// The number of load generators
    #[arg(long, value_name = "N", help_heading = "Generators", default_value_t = 1)]
    pub generators: usize,
    /// Which of them this is, from 0
    #[arg(long, value_name = "N", help_heading = "Generators", default_value_t = 0)]
    pub generator_index: usize,
    /// Names this run. A later run on the same table needs another name, and does not load it again
    #[arg(long, value_name = "NAME", help_heading = "Generators", default_value = "first")]
    pub run: String,
    /// How long a generator waits for the others
    #[arg(long, value_name = "DURATION", help_heading = "Generators", default_value = "3m", value_parser = parse_duration)]
    #[serde(serialize_with = "serialize_duration")]
    pub step_timeout: Duration,

    /// The table, which is left in the cluster beside NAME_exchange
    #[arg(long, value_name = "NAME", help_heading = "Data", default_value = "telemetry")]
    pub table: String,
    /// The number of rows to load
    #[arg(long, value_name = "N", help_heading = "Data", default_value_t = 1_000_000_000, value_parser = value_parser!(u64).range(1..))]
    pub rows: u64,
    /// The number of days that they span
    #[arg(long, value_name = "N", help_heading = "Data", default_value_t = 45)]
    pub days: u64,
    /// The seed of the rows
    #[arg(long, value_name = "N", help_heading = "Data", default_value_t = 1)]
    pub seed: u64,
    /// The row count that seals a container
    #[arg(long, value_name = "N", help_heading = "Data", default_value_t = 250_000, value_parser = value_parser!(u64).range(1..=1 << 30))]
    pub container_rows: u64,
    /// The appends in flight during the load, over all generators. Each fills one container
    #[arg(long, value_name = "N", help_heading = "Data", default_value_t = 96, value_parser = value_parser!(u64).range(1..=4096))]
    pub load_concurrency: u64,
    /// Divide the rows among write streams by hand, for comparison [default: no routing key]
    #[arg(long, value_enum, help_heading = "Data")]
    pub routing: Option<RoutingKind>,
    /// The number of write streams with --routing
    #[arg(long, value_name = "N", help_heading = "Data", default_value_t = 16, requires = "routing", value_parser = RangedU64ValueParser::<usize>::new().range(1..=1024))]
    pub partitions: usize,

    /// The number of clients of all generators, each with its own connections and caches
    #[arg(long, value_name = "N", help_heading = "Load", default_value_t = 600)]
    pub clients: usize,
    /// Keep the clients from reorganizing the table
    #[arg(long, help_heading = "Load")]
    pub no_organize: bool,
    /// The weights of region, lookup, aggregate and program queries
    #[arg(long, value_name = "W,W,W,W", help_heading = "Load", value_delimiter = ',', default_values_t = DEFAULT_MIX)]
    pub mix: Vec<u32>,
    /// The approximate result size of a region query
    #[arg(long, value_name = "N", help_heading = "Load", default_value_t = DEFAULT_REGION_ROWS)]
    pub region_rows: u64,
    /// Appends per second, over all generators
    #[arg(long, value_name = "RATE", help_heading = "Load", default_value_t = 58.0, value_parser = parse_rate)]
    pub append_rate: f64,
    /// The rows per append. The defaults give 23 MB/s of Arrow input
    #[arg(long, value_name = "N", help_heading = "Load", default_value_t = 4560, value_parser = value_parser!(u64).range(1..))]
    pub append_rows: u64,
    /// Deletions of one shipment per second
    #[arg(long, value_name = "RATE", help_heading = "Load", default_value_t = 0.0, value_parser = parse_rate)]
    pub delete_rate: f64,
    /// Updates per second, each of which sets a column of one shipment to itself
    #[arg(long, value_name = "RATE", help_heading = "Load", default_value_t = 0.0, value_parser = parse_rate)]
    pub update_rate: f64,
    /// The shipments per deletion or update, each of about 300 rows
    #[arg(long, value_name = "N", help_heading = "Load", default_value_t = 1, value_parser = RangedU64ValueParser::<usize>::new().range(1..=1000))]
    pub delete_shipments: usize,
    /// Whole-table scans per second
    #[arg(long, value_name = "RATE", help_heading = "Load", default_value_t = 0.1, value_parser = parse_rate)]
    pub scan_rate: f64,

    /// Replace every client by a new one at this time
    #[arg(long, value_name = "DURATION", help_heading = EVENT_HEADING, value_parser = humantime::parse_duration)]
    pub replace_clients_at: Option<Duration>,
    /// Move the traffic of the busiest regions to other regions at this time
    #[arg(long, value_name = "DURATION", help_heading = EVENT_HEADING, value_parser = humantime::parse_duration)]
    pub move_regions_at: Option<Duration>,
    /// Send half of all queries to one region from this time on
    #[arg(long, value_name = "DURATION", help_heading = EVENT_HEADING, value_parser = humantime::parse_duration)]
    pub hot_point_at: Option<Duration>,

    /// Rewrite the containers from the first trial on. This long after it starts, start a slow scan, then a herd of splits,
    /// then 300 filters on one block. Implies --check-all-rows
    #[arg(long, value_name = "DURATION", help_heading = "Load", value_parser = humantime::parse_duration)]
    pub stress_delay: Option<Duration>,
    /// How long that scan takes. The herd and the filters each take a twentieth of it
    #[arg(long, value_name = "DURATION", help_heading = "Load", default_value = "20m", value_parser = parse_duration)]
    #[serde(serialize_with = "serialize_duration")]
    pub scan_duration: Duration,

    /// The port of `restow-bench scale-agent` on every node's machine, which adds the machines' counters to the report
    #[arg(long, value_name = "PORT", help_heading = "Measurement")]
    pub agent_port: Option<u16>,
    /// Before the trials, measure bare calls to the agents with each of these numbers in flight, over all generators
    #[arg(
        long,
        value_name = "N,...",
        help_heading = "Measurement",
        value_delimiter = ',',
        requires = "agent_port"
    )]
    pub bare_calls: Vec<usize>,
    /// The size of a bare call's response. The default is the mix's mean result, bit-packed
    #[arg(long, value_name = "BYTES", help_heading = "Measurement", default_value_t = 28_000, value_parser = value_parser!(u32).range(1..=i64::from(MAX_RESPONSE_BYTES)))]
    pub bare_call_bytes: u32,
    /// Run one closed-loop trial with each of these numbers of concurrent queries, over all generators
    #[arg(long, value_name = "N,...", help_heading = "Measurement", value_delimiter = ',')]
    pub concurrency: Vec<usize>,
    /// Then run one open-loop trial at each of these rates, over all generators
    #[arg(long, value_name = "RATE,...", help_heading = "Measurement", value_delimiter = ',', value_parser = parse_rate)]
    pub rate: Vec<f64>,
    /// Then repeat the last trial with each kind of query alone, and no whole-table scans
    #[arg(long, help_heading = "Measurement")]
    pub kinds_alone: bool,
    /// Directly before each open-loop trial, send about its rate in a closed loop for this long. Those answers are
    /// checked but not timed [default: the rate starts at once, on an idle cluster]
    #[arg(long, value_name = "DURATION", help_heading = "Measurement", value_parser = parse_duration)]
    pub warm_up: Option<Duration>,
    /// The length of each trial
    #[arg(long, value_name = "DURATION", help_heading = "Measurement", default_value = "20s", value_parser = parse_duration)]
    #[serde(serialize_with = "serialize_duration")]
    pub duration: Duration,
    /// When an interactive query is cancelled and counted as a miss
    #[arg(long, value_name = "DURATION", help_heading = "Measurement", default_value = "10s", value_parser = parse_duration)]
    #[serde(serialize_with = "serialize_duration")]
    pub query_timeout: Duration,
    /// After the last trial, read every row of the table and check it
    #[arg(long, help_heading = "Measurement")]
    pub check_all_rows: bool,
    /// Append the latencies of each second of each trial to this file, for `restow-bench scale-faults`. Only the first
    /// generator writes it
    #[arg(long, value_name = "FILE", help_heading = "Measurement")]
    pub timeline: Option<PathBuf>,
    /// Also write the report to this file as JSON, after each trial
    #[arg(long, value_name = "FILE", help_heading = "Measurement")]
    pub json: Option<PathBuf>,
}

impl Options {
    pub(super) fn validate(&self) -> Result<()> {
        let Self { generator_index, generators, duration, .. } = *self;
        if generator_index >= generators {
            return Err(Error::invalid_input(format!(
                "--generator-index is {generator_index}; it must be below --generators, {generators}"
            )));
        }
        match self.replace_clients_at.max(self.move_regions_at).max(self.hot_point_at) {
            Some(offset) if offset >= duration => Err(Error::invalid_input(format!(
                "an event is at {offset:?}; it must be before the end of --duration, {duration:?}"
            ))),
            _ => Ok(()),
        }
    }

    pub(super) fn get_stream_count(&self) -> usize {
        self.routing.map_or(1, |_| self.partitions)
    }

    /// Returns the options that every run on one table must share.
    pub(super) fn describe_data(&self) -> String {
        let Self { rows, days, seed, partitions, .. } = self;
        let routing = self
            .routing
            .map(|kind| format!(" --routing {} --partitions {partitions}", get_value_name(&kind)));
        format!("--rows {rows} --days {days} --seed {seed}{}", routing.unwrap_or_default())
    }

    /// Returns the indexes below `count` that belong to this generator.
    pub(super) fn iter_own_indexes(&self, count: usize) -> impl Iterator<Item = usize> {
        (self.generator_index..count).step_by(self.generators)
    }

    pub(super) fn get_share(&self, count: usize) -> usize {
        self.iter_own_indexes(count).count()
    }
}
