//! Random changes of global indexes, from stale base versions, against a specification of promise P4.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_state::table::{GlobalIndexChange, PartitionTreeNode, TableCommand, TableOptions, TableState};
use restow_types::{
    ColumnId, ErrorKind, GlobalIndexDefinition, GlobalIndexes, KeyAxis, NodeId, Partition, PartitionId,
    PartitionState, SplitPoint, TableId,
};

use crate::fixtures::create_schema;

/// Cells are split only at these keys, so a cell that is not empty contains a point that consists of them.
const KEYS: [i64; 7] = [i64::MIN, i64::MIN + 1, -1, 0, 1, i64::MAX - 1, i64::MAX];

fn choose_point(random: &mut ChaCha8Rng) -> SplitPoint {
    SplitPoint { axis: random.random_range(0..2), key: *KEYS.choose(random).unwrap() }
}

/// Returns a change, with the partitions of `indexes` that it touches.
fn choose_change(indexes: &GlobalIndexes, random: &mut ChaCha8Rng) -> (GlobalIndexChange, Vec<Partition>) {
    let nodes = vec![NodeId(random.random_range(1..4))];
    let Some(index) = indexes.indexes.first() else {
        let axes = [false, true].map(|is_hashed| KeyAxis { column: ColumnId(1), is_hashed }).into();
        let definition = GlobalIndexDefinition { axes, columns: vec![ColumnId(1)], order: None };
        let leaf = PartitionTreeNode::Leaf(nodes);
        let tree = vec![PartitionTreeNode::Split(choose_point(random)), leaf.clone(), leaf];
        return (GlobalIndexChange::Create { definition, tree }, Vec::new());
    };
    let partition = index.partitions.choose(random).unwrap();
    let id = partition.id;
    let mut touched = vec![partition.clone()];
    let change = match random.random_range(0..100) {
        0 => return (GlobalIndexChange::Drop { index: index.id }, index.partitions.clone()),
        1..35 => GlobalIndexChange::Split { partition: id, point: choose_point(random) },
        35..55 => {
            let half = index.partitions.iter().find(|it| partition.cell.join_with(&it.cell).is_some());
            touched.push(half.unwrap_or(index.partitions.choose(random).unwrap()).clone());
            GlobalIndexChange::Merge { lower: id, upper: touched[1].id }
        }
        55..65 => GlobalIndexChange::SetNodes { partition: id, nodes },
        _ => {
            if let PartitionState::Building(change) = partition.state {
                let states = [partition.state, PartitionState::Retiring(change)];
                touched = index.partitions.iter().filter(|it| states.contains(&it.state)).cloned().collect();
            }
            GlobalIndexChange::Activate { partition: id }
        }
    };
    (change, touched)
}

/// Returns whether `change` commits when nothing that it touches has changed.
fn is_applicable(change: &GlobalIndexChange, touched: &[Partition]) -> bool {
    let are_serving = touched.iter().all(|partition| partition.state == PartitionState::Serving);
    match change {
        GlobalIndexChange::Create { tree, .. } => {
            !matches!(tree[0], PartitionTreeNode::Split(it) if it.key == i64::MIN)
        }
        GlobalIndexChange::Split { point, .. } => are_serving && touched[0].cell.split_at(*point).is_some(),
        GlobalIndexChange::Merge { .. } => {
            are_serving && touched[0].cell.join_with(&touched[1].cell).is_some()
        }
        GlobalIndexChange::Activate { .. } => touched.iter().any(|partition| !partition.is_readable()),
        GlobalIndexChange::SetNodes { .. }
        | GlobalIndexChange::Drop { .. }
        | GlobalIndexChange::SetCoverage { .. }
        | GlobalIndexChange::SetSecondaryCoverage { .. }
        | GlobalIndexChange::ReplaceConstants { .. } => true,
    }
}

fn assert_cells_tile_key_space(indexes: &GlobalIndexes) {
    for (index, x, y) in indexes.indexes.iter().flat_map(|it| KEYS.map(|x| KEYS.map(|y| (it, x, y))).concat())
    {
        let partitions = index.partitions.iter();
        let partitions = partitions.filter(|it| it.cell.0[0].contains_key(x) && it.cell.0[1].contains_key(y));
        let readable_count = partitions.clone().filter(|it| it.is_readable()).count();
        let future_count = partitions.filter(|it| !matches!(it.state, PartitionState::Retiring(_))).count();
        assert_eq!(
            (readable_count, future_count),
            (index.is_readable().into(), 1),
            "({x}, {y}) in {index:?}"
        );
    }
}

#[test]
fn a_change_commits_exactly_when_its_partitions_are_unchanged_and_cells_always_tile_key_space() {
    let mut stale_commit_count = 0;
    let mut conflict_count = 0;
    for seed in 0..100 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut table = TableState::new(TableId(0), create_schema(), TableOptions::default());
        let mut snapshots = vec![table.get_snapshot().clone()];
        let mut delta_random = random.clone();
        let mut cells = BTreeSet::<(PartitionId, String)>::new();
        for request_id in 0..300 {
            let before = table.get_snapshot().clone();
            let base =
                snapshots.iter().rev().take(4).collect::<Vec<_>>().choose(&mut random).copied().unwrap();
            let (change, touched) = choose_change(&base.global_indexes, &mut random);
            let current =
                Vec::from_iter(before.global_indexes.iter_partitions().map(|(_, partition)| partition));
            let is_unchanged = match change {
                GlobalIndexChange::Create { .. } => current.is_empty(),
                GlobalIndexChange::Drop { .. } => touched.iter().eq(current),
                _ => touched.iter().all(|partition| current.contains(&partition)),
            };
            let is_valid = is_applicable(&change, &touched);
            let base_version = base.version;
            let command = TableCommand::ChangeGlobalIndexes {
                request_id,
                base_version,
                changes: vec![change],
                sample_version: base_version,
            };
            let result = table.apply(command.clone());
            assert_eq!(result.is_ok(), is_unchanged && is_valid, "seed {seed}: {command:?} gave {result:?}");
            match &result {
                Ok(_) => {
                    stale_commit_count += usize::from(base_version < before.version);
                    snapshots.push(table.get_snapshot().clone());
                    assert_eq!(table.apply(command), result, "a retry has the first outcome");
                }
                Err(error) => {
                    assert!(!is_valid || error.kind == ErrorKind::Conflict, "seed {seed}: {error}");
                    conflict_count += usize::from(is_valid);
                }
            }
            let indexes = &table.get_snapshot().global_indexes;
            let expected = snapshots.last().unwrap();
            assert_eq!((table.get_snapshot().version, indexes), (expected.version, &expected.global_indexes));
            assert_cells_tile_key_space(indexes);
            let known_index = delta_random.random_range(0..snapshots.len());
            let mut follower = snapshots[known_index..].choose(&mut delta_random).unwrap().clone();
            follower.apply_delta(table.get_snapshot().get_delta(snapshots[known_index].version));
            assert_eq!(&follower.global_indexes, indexes, "seed {seed}");
            cells.extend(indexes.iter_partitions().map(|(_, it)| (it.id, format!("{:?}", it.cell))));
        }
        assert!(
            cells.iter().map(|(id, _)| id).is_sorted_by(|left, right| left < right),
            "an id names one cell"
        );
    }
    assert!(stale_commit_count > 1000 && conflict_count > 1000, "{stale_commit_count} {conflict_count}");
}
