//! Where the time of one phase went: when the generators finished it, and what all machines did meanwhile.

use std::fmt;
use std::time::Instant;

use restow_types::Result;
use serde::{Deserialize, Serialize};

use super::Generator;
use super::machine::MachineUsage;
use super::stages::{Stages, read_metrics};

const PRINTED_THREAD_COUNT: usize = 8;

/// One generator's part of a phase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GeneratorPhase {
    index: usize,
    /// From the common start until this generator had finished.
    seconds: f64,
    pub machine: MachineUsage,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ServerUsage {
    /// By the agent's address. The busiest is last.
    machines: Vec<(String, MachineUsage)>,
    stages: Stages,
}

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    name: String,
    /// By index.
    pub generators: Vec<GeneratorPhase>,
    servers: ServerUsage,
}

impl Generator {
    /// Starts `work` on all generators at once, and waits until all have finished it.
    pub(super) async fn run_phase<T>(
        &self,
        step: &str,
        work: impl AsyncFnOnce() -> Result<T>,
    ) -> Result<(T, Phase)> {
        let read_servers = async || match self.is_first() {
            true => tokio::join!(self.agents.read_counters(), read_metrics(&self.client)),
            false => Default::default(),
        };
        self.exchange.gather(&format!("{step}/waiting"), &()).await?;
        let (machines_before, metrics_before) = read_servers().await;
        self.wait_for_common_start(step).await?;
        let start = Instant::now();
        let machine_before = MachineUsage::read();
        let output = work().await?;
        let own = GeneratorPhase {
            index: self.options.generator_index,
            seconds: start.elapsed().as_secs_f64(),
            machine: MachineUsage::read().subtract(&machine_before),
        };
        let generators = self.exchange.gather_in_order(&format!("{step}/finished"), &own).await?;

        let (machines_after, metrics_after) = read_servers().await;
        let mut machines = Vec::from_iter(machines_after.into_iter().filter_map(|(address, after)| {
            let (_, before) = machines_before.iter().find(|machine| machine.0 == address)?;
            Some((address, after.subtract(before)))
        }));
        machines.sort_by(|left, right| left.1.busy_seconds.total_cmp(&right.1.busy_seconds));
        let servers = ServerUsage { machines, stages: Stages::new(&metrics_before, &metrics_after) };
        Ok((output, Phase { name: step.to_owned(), generators, servers }))
    }
}

fn get_percentile<T>(sorted: &[T], percent: usize) -> &T {
    &sorted[(sorted.len() * percent).div_ceil(100) - 1]
}

impl Phase {
    /// Returns the time until the last generator had finished.
    pub fn get_seconds(&self) -> f64 {
        self.generators.iter().map(|generator| generator.seconds).fold(0.0, f64::max)
    }

    fn write_generators(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut generators = Vec::from_iter(&self.generators);
        generators.sort_by(|left, right| left.seconds.total_cmp(&right.seconds));
        let [half, most, last] = [50, 90, 100].map(|percent| *get_percentile(&generators, percent));
        let total = generators.iter().fold(MachineUsage::default(), |total, it| total.add(&it.machine));
        write!(
            formatter,
            "  {}: half of the generators finished after {:.1} s, 90% after {:.1}, the last after {:.1} (number {}: \
             {:.0}% busy, {:.0}% stolen; all: {:.0}%, {:.0}%)",
            self.name,
            half.seconds,
            most.seconds,
            last.seconds,
            last.index,
            last.machine.to_percent(last.machine.busy_seconds),
            last.machine.to_percent(last.machine.stolen_seconds),
            total.to_percent(total.busy_seconds),
            total.to_percent(total.stolen_seconds)
        )
    }

    fn write_servers(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let machines = &self.servers.machines;
        let most_stolen =
            machines.iter().max_by(|left, right| left.1.stolen_seconds.total_cmp(&right.1.stolen_seconds));
        let Some((stolen_address, stolen_usage)) = most_stolen else { return Ok(()) };
        let total = machines.iter().fold(MachineUsage::default(), |total, machine| total.add(&machine.1));
        let [median, high, highest] = [50, 90, 100].map(|percent| {
            let (_, usage) = get_percentile(machines, percent);
            usage.to_percent(usage.busy_seconds)
        });
        let [busy, disk_wait, stolen, idle] =
            [total.busy_seconds, total.disk_wait_seconds, total.stolen_seconds, total.idle_seconds]
                .map(|seconds| total.to_percent(seconds));
        let [sent, read, written] = [total.sent_bytes, total.disk_read_bytes, total.disk_written_bytes]
            .map(|bytes| bytes / 1e6 * machines.len() as f64 / total.seconds);
        write!(
            formatter,
            "\n  {} servers: {busy:.0}% busy (median {median:.0}, 90% {high:.0}, {} {highest:.0}), {disk_wait:.1}% disk \
             wait, {stolen:.0}% stolen ({stolen_address} {:.0}), {idle:.0}% idle; MB/s: sent {sent:.0}, disk read \
             {read:.0}, written {written:.0}\n  % of their cores, running (waiting for a core):",
            machines.len(),
            get_percentile(machines, 100).0,
            stolen_usage.to_percent(stolen_usage.stolen_seconds)
        )?;
        let mut threads = Vec::from_iter(&total.node_threads);
        threads.sort_by(|left, right| right.1[0].total_cmp(&left.1[0]));
        for (name, seconds) in threads.iter().take(PRINTED_THREAD_COUNT) {
            let [running, waiting] = seconds.map(|seconds| total.to_percent(seconds));
            write!(formatter, " {name} {running:.1} ({waiting:.1});")?;
        }
        let node_seconds: f64 = threads.iter().map(|(_, seconds)| seconds[0]).sum();
        write!(formatter, " outside the nodes {:.1}", total.to_percent(total.busy_seconds - node_seconds))
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_generators(formatter)?;
        self.write_servers(formatter)?;
        self.servers.stages.write_rates(formatter, self.get_seconds())
    }
}
