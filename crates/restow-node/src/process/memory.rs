//! Divides a node's memory limit between its uses. docs/overload.md says what each does at its share.

use std::path::Path;

use restow_protocol::messages::node::MemoryStatus;
use restow_protocol::{ClusterConfig, NodeEntry};
use restow_types::{Error, NodeId, Result};

const MIN_LIMIT_BYTES: u64 = 256 << 20;
/// The default leaves the rest to the page cache, through which blocks are read.
const DEFAULT_DIVISOR: u64 = 2;
/// Assumed where the machine's memory cannot be read.
const FALLBACK_MACHINE_BYTES: u64 = 8 << 30;
/// Of the limit, for each thread of one pool. It covers the zones and the page that such a thread holds.
const BYTES_PER_THREAD: u64 = 128 << 20;
/// The same for a thread that waits for the disk, which is mostly for a few stripes of a selective query.
const BYTES_PER_BLOCKED_THREAD: u64 = 32 << 20;
/// With a few reads each, they fill the queue of any disk.
const MAX_BLOCKED_THREAD_COUNT: u64 = 64;

/// Each has a fixed share of the limit. The remaining quarter is for running jobs, replica state and code.
#[derive(Clone, Copy, Debug)]
pub enum MemoryUse {
    ChunkCache,
    MetadataCache,
    /// Requests of clients, from their first byte until their handler ends. Uploaded blocks are the large ones.
    Requests,
    /// Pages and block ranges that their clients have yet to read.
    Responses,
    /// Blocks that one follower has yet to sync.
    Pushes,
    Sandboxes,
    MergeSort,
    /// The decoded rows of one build or merge of global index partitions.
    PartitionBuilds,
    /// The node's own organizer, which is a running job.
    Organizer,
    /// The operators and the outputs of the tasks of large queries. The caches shrink to make room for them.
    Exchanges,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimit(u64);

impl MemoryLimit {
    /// Returns the configured limit. The default divides the machine's or the cgroup's memory between the nodes
    /// that have the host of node `id`.
    pub fn from_config(config: &ClusterConfig, id: NodeId) -> Result<Self> {
        match config.settings.memory_limit {
            Some(limit) if limit.0 < MIN_LIMIT_BYTES => Err(Error::invalid_input(format!(
                "the memory limit is {limit}; it must be at least {} MiB",
                MIN_LIMIT_BYTES >> 20
            ))),
            Some(limit) => Ok(Self(limit.0)),
            None => {
                let available_bytes = read_machine_bytes();
                Ok(Self(
                    (available_bytes / DEFAULT_DIVISOR / count_nodes_on_host(config, id) as u64)
                        .max(MIN_LIMIT_BYTES),
                ))
            }
        }
    }

    pub fn read_status(self, cache_bytes: u64) -> MemoryStatus {
        let peak =
            read_text_file(Path::new("/proc/self/status")).and_then(|text| parse_size(&text, "VmHWM:"));
        MemoryStatus { limit_bytes: self.0, peak_resident_bytes: peak.unwrap_or(0), cache_bytes }
    }

    pub fn get_bytes(self) -> u64 {
        self.0
    }

    pub fn get_share(self, memory_use: MemoryUse) -> u64 {
        let percentage = match memory_use {
            MemoryUse::ChunkCache | MemoryUse::Exchanges => 25,
            MemoryUse::Organizer => 20,
            MemoryUse::Requests | MemoryUse::Responses | MemoryUse::Pushes => 10,
            MemoryUse::MetadataCache => 8,
            MemoryUse::Sandboxes | MemoryUse::MergeSort | MemoryUse::PartitionBuilds => 5,
        };
        self.0 / 100 * percentage
    }

    /// Returns the size of a pool that would use `thread_count` threads. With at least two, a job that waits for
    /// the disk does not stop a one-core node.
    pub fn limit_thread_count(self, thread_count: usize) -> usize {
        thread_count.min((self.0 / BYTES_PER_THREAD) as usize).max(2)
    }

    /// Returns how many scans may wait for the disk without keeping others from the cores.
    pub fn get_blocked_thread_count(self) -> usize {
        (self.0 / BYTES_PER_BLOCKED_THREAD).min(MAX_BLOCKED_THREAD_COUNT) as usize
    }
}

/// Returns the number of configured nodes whose address has the host of node `id`, which is at least 1.
pub fn count_nodes_on_host(config: &ClusterConfig, id: NodeId) -> usize {
    let get_host = |node: &NodeEntry| node.split_address().ok().map(|(host, _)| host.to_owned());
    let host = config.cluster.nodes.iter().find(|node| node.id == id).and_then(get_host);
    config.cluster.nodes.iter().filter(|node| get_host(node) == host).count().max(1)
}

/// Returns the least of the machine's memory and the limits of this process's cgroups.
pub fn read_machine_bytes() -> u64 {
    read_available_bytes(read_text_file).unwrap_or(FALLBACK_MACHINE_BYTES)
}

/// Returns `None` where there is no `/proc`.
pub fn read_resident_bytes() -> Option<u64> {
    parse_size(&read_text_file(Path::new("/proc/self/status"))?, "VmRSS:")
}

fn read_text_file(path: &Path) -> Option<String> {
    std::fs::read_to_string(path).ok()
}

/// Returns the bytes in the line of a `/proc` file that has `label` and a number of KiB.
fn parse_size(text: &str, label: &str) -> Option<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// Returns the least of the machine's memory and the limits of the cgroup and its ancestors, in version 1 or 2.
fn read_available_bytes(read_file: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let mut bytes = parse_size(&read_file(Path::new("/proc/meminfo"))?, "MemTotal:")?;
    for line in read_file(Path::new("/proc/self/cgroup")).unwrap_or_default().lines() {
        let (root, file_names, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("/sys/fs/cgroup", &["memory.max", "memory.high"][..], group),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..], group),
            _ => continue,
        };
        for ancestor in Path::new(group.trim_start_matches('/')).ancestors() {
            let texts =
                file_names.iter().filter_map(|name| read_file(&Path::new(root).join(ancestor).join(name)));
            bytes = texts.filter_map(|text| text.trim().parse().ok()).fold(bytes, u64::min);
        }
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_of_the_machine_and_its_cgroups_is_available() {
        let read_bytes = |cgroup: &str, files: &[(&str, &str)]| {
            let base =
                [("/proc/meminfo", "MemTotal:  1000 kB\nMemFree: 1 kB"), ("/proc/self/cgroup", cgroup)];
            read_available_bytes(|path| {
                Some(base.iter().chain(files).find(|file| Path::new(file.0) == path)?.1.to_owned())
            })
        };
        assert_eq!(read_bytes("0::/a/b", &[("/sys/fs/cgroup/a/b/memory.max", "max\n")]), Some(1_024_000));
        assert_eq!(read_bytes("0::/a/b", &[("/sys/fs/cgroup/a/memory.max", "500\n")]), Some(500));
        let throttled =
            [("/sys/fs/cgroup/a/b/memory.max", "500\n"), ("/sys/fs/cgroup/a/memory.high", "300\n")];
        assert_eq!(read_bytes("0::/a/b", &throttled), Some(300));
        assert_eq!(
            read_bytes("4:memory:/a", &[("/sys/fs/cgroup/memory/memory.limit_in_bytes", "7")]),
            Some(7)
        );
    }
}
