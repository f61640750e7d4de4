//! Rewrites and indexes of more rows than fit in memory, which spill and have several blocks or parts.

use std::ops::Bound::Included;

use restow_format::ValueSet;
use restow_rewrite::{
    IndexStyle, LayoutChange, Plan, Reorganization, plan_layout_change, verify_committed_block,
};
use restow_types::{
    BlockDescriptor, BlockId, ColumnId, ColumnType, ErrorKind, IndexDefinition, KdTreeLayout, RangeTest,
    Value, WeightedPredicate,
};

use crate::container::*;

fn create_container() -> TestContainer {
    let mut container = TestContainer::new(&[1, 2, 3].map(|seed| create_uniform_rows(30_000, seed)));
    container.options.memory_budget_bytes = 1 << 20;
    container.options.thread_count = 3;
    container
}

fn create_box_kd_tree() -> KdTreeLayout {
    let ranges = vec![(Included(Value::Float(1.0)), Included(Value::Float(3.0)))];
    let tests = [X, Y].map(|column| RangeTest { column, ranges: ranges.clone() }).into();
    KdTreeLayout {
        columns: vec![X, Y],
        zone_rows: 1024,
        predicates: vec![WeightedPredicate { weight: 1, tests }],
    }
}

fn plan_change(container: &TestContainer, change: LayoutChange) -> Plan {
    let blocks = container.list_data_blocks().into_iter().collect();
    plan_layout_change(&container.get_view(&container.manifest), &LayoutChange { blocks, ..change }).unwrap()
}

/// Returns how many of the blocks that pass `is_counted` may hold `point`, and how many there are.
fn count_blocks_at(
    container: &TestContainer,
    is_counted: fn(&BlockDescriptor) -> bool,
    point: &[(ColumnId, Value)],
) -> (usize, usize) {
    let blocks = container.manifest.blocks.iter().filter(|block| is_counted(block));
    let statistics: Vec<_> = blocks.filter_map(|block| block.get_statistics()).collect();
    let create_set = |column: ColumnId, value: &Value| {
        let column_type: &ColumnType = &container.schema.get_column(column).unwrap().column_type;
        ValueSet::from_values(column_type, [value.clone()]).unwrap()
    };
    let holders = statistics.iter().filter(|statistics| {
        point.iter().all(|(column, value)| {
            statistics.get_column(*column).is_some_and(|it| create_set(*column, value).overlaps_bounds(&it))
        })
    });
    (holders.count(), statistics.len())
}

#[test]
fn data_and_indexes_are_each_ordered_as_a_unit() {
    let point = [(X, Value::Float(-99.0)), (Y, Value::Float(60.0))];
    let name = [(NAME, Value::Bytes(b"a-long-common-prefix-500".into()))];
    let copy = IndexDefinition::Covering { key: X, included: vec![Y] };
    let index_styles =
        [(copy.clone(), IndexStyle { kd_tree: Some(create_box_kd_tree()), omits_positions: true })].into();
    let is_part: fn(&BlockDescriptor) -> bool = |block| block.as_index_part().is_some();
    let is_data: fn(&BlockDescriptor) -> bool = |block| block.as_data().is_some();
    for (change, is_counted, point) in [
        (
            LayoutChange {
                kd_tree: Some(create_box_kd_tree()),
                indexes: vec![copy.clone()],
                ..Default::default()
            },
            is_data,
            &point[..],
        ),
        (LayoutChange { indexes: vec![copy], index_styles, ..Default::default() }, is_part, &point),
        (
            LayoutChange { indexes: vec![IndexDefinition::Secondary { key: NAME }], ..Default::default() },
            is_part,
            &name,
        ),
    ] {
        let mut container = create_container();
        let base = container.manifest.clone();
        let expected_rows = container.read_sorted_rows();
        container.commit_plan(&plan_change(&container, change.clone()), &base).unwrap();
        assert!(container.read_sorted_rows() == expected_rows, "{change:?} changed the rows");
        let (holder_count, block_count) = count_blocks_at(&container, is_counted, point);
        assert!(
            holder_count <= 2 && block_count >= 8,
            "{holder_count} of {block_count} blocks after {change:?}"
        );
        for block in &container.manifest.blocks {
            verify_committed_block(&container.get_view(&container.manifest), block).unwrap();
        }
    }
}

#[test]
fn an_index_commits_only_with_exactly_its_parts_and_is_removed_with_them() {
    type Tamper = fn(&mut Upload);
    let cases: [(&str, Tamper); 5] = [
        ("differ", |upload| drop(upload.blocks.remove(1))),
        ("differ", |upload| upload.blocks.insert(1, upload.blocks[1].clone())),
        ("differ", |upload| upload.blocks[1].0 = upload.blocks[2].0.clone()),
        ("expected those of its root", |upload| upload.blocks[1].0 = upload.blocks.last().unwrap().0.clone()),
        ("differ", |upload| upload.blocks[2].1[0].index = 1),
    ];
    let mut container = create_container();
    let indexes = vec![IndexDefinition::Secondary { key: NAME }, IndexDefinition::Secondary { key: X }];
    let base = container.manifest.clone();
    let plan = plan_change(&container, LayoutChange { indexes: indexes.clone(), ..Default::default() });
    for (expected, tamper) in cases {
        let mut upload = container.execute_plan(&plan, &base);
        tamper(&mut upload);
        let error = container.commit_upload(&base, Vec::new(), &upload).unwrap_err();
        assert!(
            error.kind == ErrorKind::InvalidInput && error.message.contains(expected),
            "{expected}: {error}"
        );
    }
    container.commit_plan(&plan, &base).unwrap();

    let base = container.manifest.clone();
    let part: BlockId = base.blocks.iter().find(|block| block.as_index_part().is_some()).unwrap().id;
    let upload = container.open_upload();
    let error = container.commit_upload(&base, vec![part], &upload).unwrap_err();
    assert!(error.message.contains("list only the root"), "{error}");
    assert!(container.reorganize(&Reorganization::DropIndex(indexes[0].clone())));
    let root = container.manifest.iter_index_blocks().next().unwrap().0.id;
    assert_eq!(container.manifest.blocks.len(), 3 + container.manifest.iter_index_parts(root).count());
    let plan =
        plan_change(&container, LayoutChange { kd_tree: Some(create_box_kd_tree()), ..Default::default() });
    container.commit_plan(&plan, &container.manifest.clone()).unwrap();
    assert_eq!(container.manifest.blocks.len(), container.list_data_blocks().len());
}

#[test]
fn a_covering_index_that_exceeds_the_space_of_a_rewrite_becomes_a_secondary_one() {
    let covering = IndexDefinition::Covering { key: KEY, included: vec![X, Y] };
    for (share, expected) in [(2.0, covering.clone()), (0.5, IndexDefinition::Secondary { key: KEY })] {
        let mut container = create_container();
        let change = LayoutChange {
            kd_tree: Some(create_box_kd_tree()),
            indexes: vec![covering.clone()],
            max_index_share: Some(share),
            ..Default::default()
        };
        container.commit_plan(&plan_change(&container, change), &container.manifest.clone()).unwrap();
        let definitions = container.manifest.iter_index_blocks().map(|(_, index)| index.definition.clone());
        assert_eq!(Vec::from_iter(definitions), [expected]);
    }
}
