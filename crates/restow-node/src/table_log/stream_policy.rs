//! Decides when write streams split and merge. It does no I/O, and callers supply the time.
//!
//! More streams widen each container's time bounds, and each change leaves small containers. So a stream splits only if
//! that lets more appends run at once, and streams merge only if half of one could take their load.

use std::collections::BTreeMap;
use std::time::Duration;

use restow_protocol::messages::streams::StreamLoad;
use restow_state::table::{ContainerEntry, HashRange, MAX_WRITE_STREAMS};

/// About a third of what the leader of a stream can take, which leaves most of its cores to queries.
const BYTES_PER_CORE_SECOND: f64 = 4e6;
/// The leader of a stream also splits its rows for global indexes, and sends them to every node. This takes about an
/// eighth of its cores, so that neither its appends nor the queries of its partitions queue.
const INDEXED_BYTES_PER_CORE_SECOND: f64 = 0.6e6;
/// Such a table may have this many streams for each append in progress, since they take turns at being idle.
const INDEXED_STREAMS_PER_APPEND: f64 = 8.0;
/// An append costs at least as much as this many bytes.
const APPEND_OVERHEAD_BYTES: u64 = 4096;
/// With global indexes it costs this many more for each node, which gets a part of it.
const PART_OVERHEAD_BYTES: u64 = 256;
/// A slower stream never splits, whatever keeps its appends waiting.
const MIN_SPLIT_BYTES_PER_SECOND: f64 = 2e6;
/// A slower table has no pending containers.
const MIN_RESERVATION_BYTES_PER_SECOND: f64 = 1e6;
/// One append at a time needs one stream, and keeps its rows in order.
const MIN_SPLIT_CONCURRENCY: f64 = 1.5;
/// Containers are placed this long before they are expected to open.
const RESERVATION_PERIOD: Duration = Duration::from_secs(3);
const MIN_MERGE_PERIOD: Duration = Duration::from_secs(10);
/// A split within this time of a merge doubles the period, so that recurring bursts keep their streams.
const MAX_MERGE_PERIOD: Duration = Duration::from_secs(1280);

pub(super) struct StreamPolicy {
    core_count: usize,
    /// The nodes that an append's rows are pushed to.
    pub fed_node_count: usize,
    merge_period: Duration,
    /// The loads since the start of the current period, and its length so far.
    period_loads: BTreeMap<HashRange, StreamLoad>,
    period_duration: Duration,
    time_since_merge: Option<Duration>,
}

fn compute_byte_rate(load: &StreamLoad, duration: Duration) -> f64 {
    (load.byte_count + APPEND_OVERHEAD_BYTES * load.append_count) as f64 / duration.as_secs_f64()
}

/// On three nodes, every stream would use the same disks. Otherwise each node can lead one.
pub(super) fn get_max_stream_count(node_count: usize) -> u32 {
    if node_count <= 3 { 1 } else { (1 << node_count.ilog2()).min(MAX_WRITE_STREAMS) }
}

/// Returns whether a table whose streams have `loads` places containers in advance.
pub(super) fn needs_pending_containers(loads: &BTreeMap<HashRange, StreamLoad>, duration: Duration) -> bool {
    loads.values().map(|load| compute_byte_rate(load, duration)).sum::<f64>()
        >= MIN_RESERVATION_BYTES_PER_SECOND
}

/// Returns how many containers the stream of the open container `entry` is expected to fill soon.
pub(super) fn predict_seal_count(entry: &ContainerEntry, load: &StreamLoad, duration: Duration) -> u32 {
    let extrapolate = |count: u64| (count as f64 * RESERVATION_PERIOD.div_duration_f64(duration)) as u64;
    let row_count = entry.publication.get_next_offset().saturating_add(extrapolate(load.row_count));
    (row_count / entry.definition.row_limit.max(1)).min(extrapolate(load.append_count)) as u32
}

impl StreamPolicy {
    pub fn new(core_count: usize) -> Self {
        Self {
            core_count,
            fed_node_count: 0,
            merge_period: MIN_MERGE_PERIOD,
            period_loads: BTreeMap::new(),
            period_duration: Duration::ZERO,
            time_since_merge: None,
        }
    }

    /// Returns the bytes per second that would cost the stream's leader as much as `load`.
    fn compute_cost_rate(&self, load: &StreamLoad, duration: Duration) -> f64 {
        let part_bytes = PART_OVERHEAD_BYTES * self.fed_node_count as u64 * load.append_count;
        compute_byte_rate(load, duration) + part_bytes as f64 / duration.as_secs_f64()
    }

    fn get_stream_byte_rate(&self) -> f64 {
        let core_rate =
            if self.fed_node_count > 0 { INDEXED_BYTES_PER_CORE_SECOND } else { BYTES_PER_CORE_SECOND };
        core_rate * self.core_count as f64
    }

    /// Returns the number of streams that `range` needs for `load`, which is a power of two.
    pub fn choose_part_count(
        &self,
        range: HashRange,
        load: &StreamLoad,
        duration: Duration,
        max_stream_count: u32,
    ) -> u32 {
        let byte_rate = self.compute_cost_rate(load, duration);
        let append_time = load.queue_time + load.upload_time;
        let concurrency = append_time.div_duration_f64(duration);
        let has_several_keys = load.key_hashes.is_some_and(|(min, max)| min != max);
        if byte_rate < MIN_SPLIT_BYTES_PER_SECOND || concurrency < MIN_SPLIT_CONCURRENCY || !has_several_keys
        {
            return 1;
        }
        let has_queue = 2 * load.queue_time > load.upload_time;
        let queue_demand = if has_queue { append_time.div_duration_f64(load.upload_time) } else { 1.0 };
        let streams_per_append = if self.fed_node_count > 0 { INDEXED_STREAMS_PER_APPEND } else { 1.0 };
        let rate_demand = (byte_rate / self.get_stream_byte_rate()).min(streams_per_append * concurrency);
        let demand = queue_demand.min(concurrency).max(rate_demand);
        let max_part_count = (max_stream_count / range.count_peers()).max(1);
        (demand.ceil() as u32).min(max_part_count).next_power_of_two()
    }

    /// A merge then waits for a whole period of the new streams' loads.
    pub fn record_split(&mut self) {
        if let Some(elapsed) = self.time_since_merge.take() {
            self.merge_period = match elapsed < MAX_MERGE_PERIOD {
                true => (2 * self.merge_period).min(MAX_MERGE_PERIOD),
                false => MIN_MERGE_PERIOD,
            };
        }
        self.period_loads.clear();
        self.period_duration = Duration::ZERO;
    }

    pub fn record_elapsed_time(&mut self, duration: Duration) {
        self.time_since_merge = self.time_since_merge.map(|elapsed| elapsed + duration);
    }

    /// Takes the load of every open stream during the last `duration`, and returns the ranges to merge.
    pub fn plan_merges(
        &mut self,
        loads: &BTreeMap<HashRange, StreamLoad>,
        duration: Duration,
    ) -> Vec<HashRange> {
        self.record_elapsed_time(duration);
        if !self.period_loads.keys().eq(loads.keys()) {
            self.period_loads.clear();
            self.period_duration = Duration::ZERO;
        }
        loads.iter().for_each(|(range, load)| *self.period_loads.entry(*range).or_default() += *load);
        self.period_duration += duration;
        if self.period_duration < self.merge_period {
            return Vec::new();
        }
        let ranges = self.list_mergeable_ranges(HashRange::ALL);
        if !ranges.is_empty() {
            self.time_since_merge = Some(Duration::ZERO);
        }
        self.period_loads.clear();
        self.period_duration = Duration::ZERO;
        ranges
    }

    /// Returns the largest ranges within `range` that have several streams and need one.
    fn list_mergeable_ranges(&self, range: HashRange) -> Vec<HashRange> {
        let mut total = StreamLoad::default();
        let parts = self.period_loads.iter().filter(|(part, _)| range.contains_range(**part));
        if parts.inspect(|(_, load)| total += **load).count() < 2 {
            return Vec::new();
        }
        let doubled_rate = 2.0 * self.compute_cost_rate(&total, self.period_duration);
        let has_queue = 10 * total.queue_time > total.upload_time;
        if doubled_rate < MIN_SPLIT_BYTES_PER_SECOND
            || (doubled_rate < self.get_stream_byte_rate() && !has_queue)
        {
            return vec![range];
        }
        range.iter_parts(2).flat_map(|half| self.list_mergeable_ranges(half)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn create_load(megabytes: u64, upload_count: u32, queued_count: u32) -> StreamLoad {
        StreamLoad {
            byte_count: megabytes * 1_000_000,
            upload_time: upload_count * SECOND,
            queue_time: queued_count * SECOND,
            key_hashes: Some((0, u32::MAX)),
            ..StreamLoad::default()
        }
    }

    #[test]
    fn a_stream_splits_only_as_far_as_its_appends_can_use() {
        let policy = StreamPolicy::new(2);
        let choose_count = |range, load| policy.choose_part_count(HashRange(range), &load, SECOND, 64);
        assert_eq!(choose_count(0, create_load(7, 5, 0)), 1, "one stream serves it");
        assert_eq!(choose_count(0, create_load(100, 1, 0)), 1, "its appends are sequential");
        assert_eq!(choose_count(0, create_load(1, 1, 50)), 1, "it is slow for another reason");
        assert_eq!(choose_count(0, StreamLoad { key_hashes: Some((7, 7)), ..create_load(30, 4, 50) }), 1);
        assert_eq!(choose_count(0, create_load(25, 6, 0)), 4);
        assert_eq!(choose_count(0, create_load(5, 1, 11)), 16);
        assert_eq!(choose_count(0, create_load(5, 1, 500)), 64);
        assert_eq!(choose_count(31, create_load(5, 1, 500)), 2);
        assert_eq!(choose_count(63, create_load(5, 1, 500)), 1);
        assert_eq!([1, 3, 4, 120, 5000].map(get_max_stream_count), [1, 1, 4, 64, 1024]);
    }

    #[test]
    fn small_appends_need_more_streams_the_more_nodes_their_rows_are_pushed_to() {
        let load = StreamLoad { append_count: 58, ..create_load(1, 50, 0) };
        let counts = [0, 12, 120, 1000].map(|fed_node_count| {
            StreamPolicy { fed_node_count, ..StreamPolicy::new(1) }.choose_part_count(
                HashRange::ALL,
                &load,
                SECOND,
                64,
            )
        });
        assert_eq!(counts, [1, 1, 8, 32]);
    }

    #[test]
    fn an_indexed_table_spreads_a_few_concurrent_appends_over_more_leaders() {
        let policy = StreamPolicy { fed_node_count: 120, ..StreamPolicy::new(2) };
        let choose_count = |megabytes, upload_count| {
            let load = StreamLoad { append_count: 58, ..create_load(megabytes, upload_count, 0) };
            policy.choose_part_count(HashRange::ALL, &load, SECOND, 64)
        };
        assert_eq!(choose_count(6, 1), 1, "its appends are sequential");
        assert_eq!(choose_count(6, 2), 8);
        assert_eq!(choose_count(100, 2), 16);
    }

    #[test]
    fn many_slow_streams_together_get_pending_containers() {
        let load = StreamLoad { byte_count: 200_000, ..StreamLoad::default() };
        let create_loads = |count| HashRange::ALL.iter_parts(count).map(|range| (range, load)).collect();
        assert_eq!([4, 8].map(|count| needs_pending_containers(&create_loads(count), SECOND)), [false, true]);
    }

    /// Returns the first merges, and the seconds until them.
    fn wait_for_merges(policy: &mut StreamPolicy, megabytes: [u64; 4]) -> Option<(usize, Vec<HashRange>)> {
        let loads = HashRange::ALL.iter_parts(4).zip(megabytes.map(|it| create_load(it, 1, 0))).collect();
        (1..100).map(|seconds| (seconds, policy.plan_merges(&loads, SECOND))).find(|it| !it.1.is_empty())
    }

    #[test]
    fn idle_streams_merge_and_do_so_later_if_their_load_returns() {
        let mut policy = StreamPolicy::new(2);
        assert_eq!(wait_for_merges(&mut policy, [6, 0, 6, 0]), None);
        policy.record_split();
        assert_eq!(wait_for_merges(&mut policy, [6, 0, 1, 1]), Some((10, vec![HashRange(2)])));
        policy.record_split();
        assert_eq!(wait_for_merges(&mut policy, [1, 0, 1, 1]), Some((20, vec![HashRange::ALL])));
    }
}
