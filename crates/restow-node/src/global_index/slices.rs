//! Divides the containers of a build into slices, the newest first, and chooses the replica that reads each.
//!
//! A slice becomes one segment of each copy, and serves queries from then on. Nodes need not agree on slices. They do
//! choose the same replicas, so that each container is read once.

use std::collections::{BTreeSet, HashMap, HashSet};

use restow_protocol::messages::index_feed::RowSource;
use restow_types::{ContainerId, NodeId};

/// Up to this many consecutive containers, as a placement group has, share a replica while they have few rows.
const MAX_GROUP_LENGTH: usize = 4;
const MAX_GROUP_ROWS: u64 = 1 << 20;
/// The first slice has this share of the rows, but at least the rows of this many containers or [`MAX_GROUP_ROWS`].
const FIRST_SLICE_DIVISOR: u64 = 48;
const MIN_FIRST_SLICE_LENGTH: usize = 16;
/// Each slice is at most this many times larger than the previous one.
const GROWTH_FACTOR: u64 = 3;

/// Moves the replica to ask first to the front of each source's list, so that all nodes read about as many rows.
/// New containers are last in `sources`, so they change none of the earlier choices.
pub(super) fn order_replicas(sources: &mut [RowSource]) {
    let mut row_counts: HashMap<NodeId, u64> = HashMap::new();
    let mut group_node = None;
    let mut group_length = 0;
    let mut group_rows = 0;
    for source in sources {
        let is_group_open = group_length < MAX_GROUP_LENGTH && group_rows < MAX_GROUP_ROWS;
        let previous_node = group_node.filter(|_| is_group_open);
        source
            .replicas
            .sort_by_key(|node| (Some(*node) != previous_node, row_counts.get(node).copied(), *node));
        group_node = source.replicas.first().copied();
        if group_node != previous_node {
            group_length = 0;
            group_rows = 0;
        }
        group_length += 1;
        group_rows += source.row_count;
        if let Some(node) = group_node {
            *row_counts.entry(node).or_default() += source.row_count;
        }
    }
}

pub(super) struct SlicePlanner {
    /// Those of no slice yet, the oldest first.
    sources: Vec<RowSource>,
    /// The newest container of each slice that has not finished.
    running_slices: BTreeSet<ContainerId>,
    source_node_count: usize,
    next_row_count: u64,
    /// The memory for the rows that one slice gives this node.
    max_bytes: usize,
    /// The table's rows that would fill `max_bytes`, by the latest slice.
    fitting_row_count: u64,
}

impl SlicePlanner {
    /// `sources` are in the order of their row ids.
    pub fn new(mut sources: Vec<RowSource>, max_bytes: usize) -> Self {
        order_replicas(&mut sources);
        let row_counts = || sources.iter().rev().map(|source| source.row_count);
        let min_row_count = row_counts().take(MIN_FIRST_SLICE_LENGTH).sum::<u64>().min(MAX_GROUP_ROWS);
        let nodes = HashSet::<_>::from_iter(sources.iter().map(|source| source.replicas.first()));
        Self {
            running_slices: BTreeSet::new(),
            source_node_count: nodes.len(),
            next_row_count: min_row_count.max(row_counts().sum::<u64>() / FIRST_SLICE_DIVISOR),
            max_bytes,
            fitting_row_count: u64::MAX,
            sources,
        }
    }

    /// Returns the sources of the next slice, the newest first.
    ///
    /// A slice exceeds the memory if it would otherwise leave most source nodes idle, as with very large containers.
    pub fn start_slice(&mut self) -> Option<Vec<RowSource>> {
        let mut slice: Vec<RowSource> = Vec::new();
        let mut nodes = HashSet::new();
        let mut row_count = 0;
        while let Some(source) = self.sources.pop_if(|source| {
            let total = row_count + source.row_count;
            let is_fitting = total <= self.fitting_row_count || 2 * nodes.len() < self.source_node_count;
            // Queries gain only from whole containers.
            slice.last().is_none_or(|last| last.manifest.container == source.manifest.container)
                || source.row_count == 0
                || (row_count < self.next_row_count && is_fitting)
        }) {
            row_count += source.row_count;
            nodes.insert(source.replicas.first().copied());
            slice.push(source);
        }
        self.running_slices.insert(slice.first()?.manifest.container);
        self.next_row_count = row_count.max(1).saturating_mul(GROWTH_FACTOR);
        Some(slice)
    }

    /// `byte_count` is the decoded size of the rows that `slice` gave this node.
    pub fn finish_slice(&mut self, slice: &[RowSource], byte_count: usize) {
        self.running_slices.remove(&slice[0].manifest.container);
        let row_count: u64 = slice.iter().map(|source| source.row_count).sum();
        // The margin is for slices with more rows in this node's cells.
        self.fitting_row_count = (0.85 * row_count as f64 * self.max_bytes as f64 / byte_count as f64) as u64;
    }

    /// Returns the container after which this node needs none.
    pub fn get_newest_needed_container(&self) -> ContainerId {
        self.running_slices.last().copied().unwrap_or(ContainerId::MAX)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::IteratorRandom;
    use restow_protocol::messages::query::ManifestReference;
    use restow_types::ContainerVersion;

    use super::*;

    const NODE_COUNT: u32 = 120;

    /// Each placement group of four containers is on three random nodes.
    fn create_sources(container_count: u32, row_count: u64) -> Vec<RowSource> {
        let create_source = |container: u32| {
            let mut random = rand::rngs::StdRng::seed_from_u64(u64::from(container / 4));
            let version = ContainerVersion(1);
            RowSource {
                manifest: ManifestReference { container: ContainerId(container), version, hash: None },
                replicas: (0..NODE_COUNT).map(NodeId).choose_multiple(&mut random, 3),
                row_offsets: 0..row_count,
                row_count,
            }
        };
        (0..container_count).map(create_source).collect()
    }

    /// Each row of the table gives the node `bytes_per_row`.
    fn list_slices(sources: Vec<RowSource>, max_bytes: usize, bytes_per_row: f64) -> Vec<Vec<RowSource>> {
        let mut planner = SlicePlanner::new(sources, max_bytes);
        let run_slice = || {
            let slice = planner.start_slice()?;
            assert_eq!(planner.get_newest_needed_container(), slice[0].manifest.container);
            let row_count: u64 = slice.iter().map(|source| source.row_count).sum();
            planner.finish_slice(&slice, (row_count as f64 * bytes_per_row) as usize);
            Some(slice)
        };
        std::iter::from_fn(run_slice).collect()
    }

    fn count_source_nodes(slice: &[RowSource]) -> usize {
        HashSet::<_>::from_iter(slice.iter().map(|source| source.replicas[0])).len()
    }

    #[test]
    fn slices_start_small_at_the_newest_container_and_fit_the_memory() {
        let slices = list_slices(create_sources(4000, 250_000), 100 << 20, 0.5);
        let containers = slices.iter().flatten().map(|source| source.manifest.container.0);
        assert!(containers.eq((0..4000).rev()));
        assert!(slices[0].len() <= 100 && slices.len() <= 8, "{} slices", slices.len());
        assert!(slices.iter().all(|slice| slice.len() * 125_000 <= 100 << 20));
        let call_count: usize = slices.iter().map(|slice| count_source_nodes(slice)).sum();
        assert!(call_count <= 4000 / 5, "{call_count} calls");
    }

    #[test]
    fn each_later_slice_of_containers_that_exceed_the_memory_keeps_half_of_the_nodes_busy() {
        let slices = list_slices(create_sources(4000, 1 << 30), 100 << 20, 0.5);
        assert!(slices[1..slices.len() - 1].iter().all(|slice| count_source_nodes(slice) >= 55));
    }

    #[test]
    fn nodes_read_about_as_many_rows_and_new_containers_change_no_choice() {
        let [mut earlier, mut later] = [4000, 4003].map(|count| create_sources(count, 250_000));
        order_replicas(&mut earlier);
        order_replicas(&mut later);
        assert!(earlier.iter().zip(&later).all(|(left, right)| left.replicas == right.replicas));
        let count_containers = |node| earlier.iter().filter(|it| it.replicas[0] == NodeId(node)).count();
        assert!((0..NODE_COUNT).all(|node| count_containers(node) <= 40));
    }
}
