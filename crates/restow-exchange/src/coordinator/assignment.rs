//! Divides the work of a stage into units, and assigns them to nodes.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use restow_types::NodeId;

/// A slice of this size fits a core's cache when it is sorted or grouped.
const MAX_SLICE_BYTES: u64 = 4 << 20;
/// A smaller slice is not worth planning and starting.
const MIN_SLICE_BYTES: u64 = 512 << 10;
/// A slice makes one call to each source, so the calls of an exchange follow its bytes, and not the square of its nodes.
const SOURCE_BYTES: Range<u64> = 32 << 10..128 << 10;
/// With this many slices, each thread of a node has some.
const SLICES_PER_NODE: u64 = 8;
/// Bounds the time for balancing the containers of a stage, to a few milliseconds.
const MAX_EXAMINED_MOVE_COUNT: usize = 100_000;

/// Returns the size at which a slice of an input of `byte_count` ends.
pub(super) fn compute_slice_bytes(byte_count: u64, source_count: usize, node_count: usize) -> u64 {
    let min_bytes = MIN_SLICE_BYTES.max(SOURCE_BYTES.start * source_count as u64);
    let max_bytes = MAX_SLICE_BYTES.max(SOURCE_BYTES.end * source_count as u64);
    (byte_count / (node_count.max(1) as u64 * SLICES_PER_NODE)).clamp(min_bytes, max_bytes)
}

/// Returns ranges that tile the partitions, each with its size. None is empty unless it is the only one, so an
/// aggregate without keys, whose rows are all in one partition, runs exactly once.
pub(super) fn create_slices(partition_bytes: &[u64], slice_bytes: u64) -> Vec<(Range<u32>, u64)> {
    let mut slices = vec![(0..0, 0)];
    for (partition, byte_count) in (0..).zip(partition_bytes.iter().copied()) {
        let (range, total) = slices.last_mut().expect("there is a first slice");
        if byte_count > 0 && *total > 0 && *total + byte_count / 2 >= slice_bytes {
            slices.push((partition..partition + 1, byte_count));
        } else {
            range.end = partition + 1;
            *total += byte_count;
        }
    }
    slices
}

/// Returns a node for each unit, which is a weight and at least one candidate. Consecutive containers share groups, so a
/// unit follows the one before it until that node has its share.
pub(super) fn assign_containers(units: &[(u64, &[NodeId])], node_count: usize) -> Vec<NodeId> {
    let fair_load = units.iter().map(|(weight, _)| weight).sum::<u64>() / node_count.max(1) as u64;
    let mut loads: HashMap<NodeId, u64> = HashMap::new();
    let mut previous: Option<(NodeId, &[NodeId])> = None;
    let mut nodes = Vec::new();
    for &(weight, candidates) in units {
        let get_load = |node: &NodeId| loads.get(node).copied().unwrap_or(0);
        let node = match previous {
            Some((node, earlier)) if earlier == candidates && get_load(&node) + weight <= fair_load => node,
            _ => candidates.iter().copied().min_by_key(get_load).expect("a unit has a candidate"),
        };
        *loads.entry(node).or_default() += weight;
        previous = Some((node, candidates));
        nodes.push(node);
    }
    balance_units(units, &mut nodes, loads);
    nodes
}

/// Lowers the greatest load while a chain of moves can: a unit leaves that node, and each node that would then be as loaded
/// passes on one of its own.
fn balance_units(units: &[(u64, &[NodeId])], nodes: &mut [NodeId], mut loads: HashMap<NodeId, u64>) {
    let mut node_units: HashMap<NodeId, Vec<usize>> = HashMap::new();
    nodes.iter().enumerate().for_each(|(index, node)| node_units.entry(*node).or_default().push(index));
    let mut examined_count = 0;
    while let Some((max_load, source)) = loads.iter().map(|(node, load)| (*load, *node)).max() {
        examined_count += loads.len();
        let get_load = |node: NodeId| loads.get(&node).copied().unwrap_or(0);
        // For each node in a chain, the unit that it would get.
        let mut arrivals: HashMap<NodeId, usize> = HashMap::new();
        let mut queue = VecDeque::from([(source, max_load)]);
        let mut node = 'search: loop {
            let Some((node, load)) = queue.pop_front().filter(|_| examined_count < MAX_EXAMINED_MOVE_COUNT)
            else {
                return;
            };
            for &index in node_units.get(&node).into_iter().flatten().rev() {
                let (weight, candidates) = units[index];
                examined_count += candidates.len();
                for &candidate in candidates.iter().filter(|_| load - weight < max_load) {
                    if candidate != source && !arrivals.contains_key(&candidate) {
                        arrivals.insert(candidate, index);
                        if get_load(candidate) + weight < max_load {
                            break 'search candidate;
                        }
                        queue.push_back((candidate, get_load(candidate) + weight));
                    }
                }
            }
        };
        while let Some(&index) = arrivals.get(&node) {
            let previous = std::mem::replace(&mut nodes[index], node);
            *loads.entry(node).or_default() += units[index].0;
            *loads.entry(previous).or_default() -= units[index].0;
            node_units.entry(node).or_default().push(index);
            node_units.entry(previous).or_default().retain(|other| *other != index);
            node = previous;
        }
    }
}

/// Returns one of `nodes` for each weight. The heaviest are assigned first.
pub(super) fn assign_slices(weights: &[u64], nodes: &[NodeId]) -> Vec<NodeId> {
    let mut order = Vec::from_iter(0..weights.len());
    order.sort_by_key(|index| std::cmp::Reverse(weights[*index]));
    let mut loads = vec![0; nodes.len()];
    let mut assigned = vec![nodes[0]; weights.len()];
    for index in order {
        let node_index = (0..nodes.len()).min_by_key(|node_index| loads[*node_index]).unwrap_or(0);
        loads[node_index] += weights[index];
        assigned[index] = nodes[node_index];
    }
    assigned
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_tile_the_partitions_and_only_a_single_one_is_empty() {
        assert_eq!(create_slices(&[0, 0, 0], 1), [(0..3, 0)]);
        assert_eq!(create_slices(&[7, 0, 0], 1), [(0..3, 7)]);
        assert_eq!(create_slices(&[0, 4, 4, 0, 30, 2, 0], 8), [(0..4, 8), (4..5, 30), (5..7, 2)]);
    }

    #[test]
    fn the_calls_of_an_exchange_follow_its_bytes() {
        for (byte_count, node_count) in [(1 << 20, 1000), (1 << 30, 1000), (1 << 30, 120), (1 << 40, 120)] {
            let slice_count = byte_count / compute_slice_bytes(byte_count, node_count, node_count);
            assert!(slice_count * node_count as u64 <= byte_count / SOURCE_BYTES.start);
        }
    }

    #[test]
    fn containers_stay_with_their_placement_group_and_nodes_get_similar_loads() {
        let groups =
            Vec::from_iter((0..120).map(|group| [0, 1, 5].map(|offset| NodeId((group + offset) % 12))));
        let units = Vec::from_iter(groups.iter().flat_map(|replicas| [(10, &replicas[..]); 4]));
        let nodes = assign_containers(&units, 12);
        assert!(units.iter().zip(&nodes).all(|((_, replicas), node)| replicas.contains(node)));
        assert!(nodes.chunks(4).filter(|group| group.iter().all(|node| *node == group[0])).count() >= 110);
        let count_units = |id| nodes.iter().filter(|node| **node == NodeId(id)).count();
        assert!((0..12).map(count_units).all(|count| (36..=44).contains(&count)));
    }

    #[test]
    fn two_containers_for_each_node_are_divided_evenly() {
        for step in 1..12 {
            let list_replicas =
                |index: u32| [index * index + 3, index * step + 7, index / 2].map(|id| NodeId(id % 12));
            let replicas = Vec::from_iter((0..24).map(list_replicas));
            let units = Vec::from_iter(replicas.iter().map(|replicas| (10, &replicas[..])));
            let nodes = assign_containers(&units, 12);
            assert!(units.iter().zip(&nodes).all(|((_, replicas), node)| replicas.contains(node)));
            assert!(
                (0..12).all(|id| nodes.iter().filter(|node| **node == NodeId(id)).count() == 2),
                "{nodes:?}"
            );
        }
    }
}
