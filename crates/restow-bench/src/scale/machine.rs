//! What a machine did during a phase, by its kernel's counters. They are all zero where `/proc` does not exist.

use std::collections::BTreeMap;
use std::fs::{read_dir, read_to_string};
use std::path::Path;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// The unit of `/proc/stat`, which is part of the kernel's interface.
const TICKS_PER_SECOND: f64 = 100.0;
const NODE_PROCESS_NAME: &str = "restow";

/// Totals since the machine started, or their increase over a phase. CPU times are sums over the cores.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineUsage {
    pub seconds: f64,
    pub busy_seconds: f64,
    pub idle_seconds: f64,
    pub disk_wait_seconds: f64,
    /// The time for which the host of a virtual machine ran something else.
    pub stolen_seconds: f64,
    /// Of the interface that has sent most, other than loopback, so that a tunnel's bytes count once.
    pub sent_bytes: f64,
    pub disk_read_bytes: f64,
    pub disk_written_bytes: f64,
    /// By name, the seconds that the nodes' threads ran and waited for a core. A thread that has exited is left out.
    pub node_threads: BTreeMap<String, [f64; 2]>,
}

fn parse_numbers(text: &str) -> Vec<f64> {
    text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

fn read_text(path: impl AsRef<Path>) -> String {
    read_to_string(path).unwrap_or_default()
}

fn list_directory(path: impl AsRef<Path>) -> impl Iterator<Item = std::path::PathBuf> {
    read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path())
}

impl MachineUsage {
    pub fn read() -> Self {
        let mut ticks = parse_numbers(read_text("/proc/stat").lines().next().unwrap_or_default());
        ticks.resize(8, 0.0);
        let [user, nice, system, idle, disk_wait, irq, soft_irq, stolen] =
            std::array::from_fn(|index| ticks[index] / TICKS_PER_SECOND);
        let interfaces = read_text("/proc/net/dev");
        let sent_bytes = interfaces
            .lines()
            .filter(|line| !line.trim_start().starts_with("lo:"))
            .filter_map(|line| parse_numbers(line.split_once(':')?.1).get(8).copied());
        let paging = read_text("/proc/vmstat");
        let get_paged_bytes = |name: &str| {
            let kibibytes = paging.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
            kibibytes.unwrap_or(0.0) * 1024.0
        };
        let mut node_threads = BTreeMap::<_, [f64; 2]>::new();
        let nodes =
            list_directory("/proc").filter(|path| read_text(path.join("comm")).trim() == NODE_PROCESS_NAME);
        for thread in nodes.flat_map(|process| list_directory(process.join("task"))) {
            let name = read_text(thread.join("comm"));
            let name = name.trim_end_matches(|it: char| it.is_ascii_digit() || "- \n".contains(it));
            let totals = node_threads.entry(name.to_owned()).or_default();
            let nanoseconds = parse_numbers(&read_text(thread.join("schedstat")));
            totals.iter_mut().zip(nanoseconds).for_each(|(total, value)| *total += value / 1e9);
        }
        Self {
            seconds: SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO).as_secs_f64(),
            busy_seconds: user + nice + system + irq + soft_irq,
            idle_seconds: idle,
            disk_wait_seconds: disk_wait,
            stolen_seconds: stolen,
            sent_bytes: sent_bytes.fold(0.0, f64::max),
            disk_read_bytes: get_paged_bytes("pgpgin "),
            disk_written_bytes: get_paged_bytes("pgpgout "),
            node_threads,
        }
    }

    pub fn subtract(&self, earlier: &Self) -> Self {
        self.combine(earlier, |later, earlier| (later - earlier).max(0.0))
    }

    pub fn add(&self, other: &Self) -> Self {
        self.combine(other, |left, right| left + right)
    }

    fn combine(&self, other: &Self, operation: fn(f64, f64) -> f64) -> Self {
        let combine_threads = |name: &String| {
            let [left, right] =
                [self, other].map(|usage| usage.node_threads.get(name).copied().unwrap_or_default());
            (name.clone(), [operation(left[0], right[0]), operation(left[1], right[1])])
        };
        Self {
            seconds: operation(self.seconds, other.seconds),
            busy_seconds: operation(self.busy_seconds, other.busy_seconds),
            idle_seconds: operation(self.idle_seconds, other.idle_seconds),
            disk_wait_seconds: operation(self.disk_wait_seconds, other.disk_wait_seconds),
            stolen_seconds: operation(self.stolen_seconds, other.stolen_seconds),
            sent_bytes: operation(self.sent_bytes, other.sent_bytes),
            disk_read_bytes: operation(self.disk_read_bytes, other.disk_read_bytes),
            disk_written_bytes: operation(self.disk_written_bytes, other.disk_written_bytes),
            node_threads: self
                .node_threads
                .keys()
                .chain(other.node_threads.keys())
                .map(combine_threads)
                .collect(),
        }
    }

    /// Returns `cpu_seconds` as a percentage of the time of all cores.
    pub fn to_percent(&self, cpu_seconds: f64) -> f64 {
        100.0 * cpu_seconds
            / (self.busy_seconds + self.idle_seconds + self.disk_wait_seconds + self.stolen_seconds)
    }
}
