//! Segments in a k-d order merge into one tree, however little memory there is, so that a region is in few blocks.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use restow_partition::{IndexLayout, PartitionFingerprint, PartitionStore, RowExtractor, Segment};
use restow_types::{
    ColumnId, GlobalIndexDefinition, KdTreeLayout, KeyAxis, KeyCell, Lineage, RangeTest, RowIdSet, TableId,
    TableSchema, Value, WeightedPredicate,
};
use xxhash_rust::xxh3::xxh3_64;

const RUN_ROWS: u64 = 20_000;
const RUN_COUNT: u64 = 12;
const COLUMNS: [ColumnId; 2] = [ColumnId(1), ColumnId(2)];

fn create_store(directory: &std::path::Path) -> PartitionStore {
    let fields = ["x", "y"].map(|name| Field::new(name, DataType::Float64, true));
    let schema = TableSchema::from_arrow(&Schema::new(fields.to_vec())).unwrap();
    let get_bound = |value| std::ops::Bound::Included(Value::Float(value));
    let tests =
        COLUMNS.map(|column| RangeTest { column, ranges: vec![(get_bound(500.0), get_bound(510.0))] });
    let predicates = vec![WeightedPredicate { weight: 1, tests: tests.into() }];
    let definition = GlobalIndexDefinition {
        axes: COLUMNS.map(|column| KeyAxis { column, is_hashed: false }).into(),
        columns: COLUMNS.into(),
        order: Some(KdTreeLayout { columns: COLUMNS.into(), zone_rows: 1024, predicates }),
    };
    let cell = KeyCell::for_whole_space(2);
    let fingerprint = PartitionFingerprint::compute(TableId(1), Lineage(1), &definition, &cell);
    let layout = Arc::new(IndexLayout::new(&definition, &schema).unwrap());
    PartitionStore::new(layout, cell, fingerprint, directory.to_owned())
}

/// A tenth of the rows are at one point, and a few have a null.
fn create_rows(store: &PartitionStore, ids: &[i64]) -> RecordBatch {
    let get_coordinate = |id: i64, axis: i64| match id % 100 {
        0 => None,
        1..=10 => Some(333.0),
        _ => Some((xxh3_64(&(2 * id + axis).to_le_bytes()) % 1000) as f64),
    };
    let mut arrays: Vec<ArrayRef> = vec![Arc::new(Int64Array::from(ids.to_vec()))];
    for axis in 0..2 {
        arrays.push(Arc::new(Float64Array::from_iter(ids.iter().map(|id| get_coordinate(*id, axis)))));
    }
    RecordBatch::try_new(store.layout.create_schema(), arrays).unwrap()
}

fn list_run_ids(run: u64) -> Vec<i64> {
    Vec::from_iter((run * RUN_ROWS) as i64..((run + 1) * RUN_ROWS) as i64)
}

fn assert_one_tree(store: &PartitionStore, Segment { row_ids, blocks }: &Segment) {
    let mut ids = Vec::new();
    for descriptor in &blocks.manifest.blocks {
        let block = blocks.open_block(descriptor).unwrap();
        let rows = RowExtractor::read_cell(&store.layout, &store.cell, &block, row_ids).unwrap();
        let block_ids = rows.column(0).as_primitive::<Int64Type>().values();
        assert!(rows == create_rows(store, block_ids) && block_ids.len() as u64 <= 2 * RUN_ROWS);
        ids.extend_from_slice(block_ids);
    }
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..(RUN_COUNT * RUN_ROWS) as i64));
    // Each run alone spans every point.
    let points =
        (0..100).map(|index| [index / 10, index % 10].map(|it| Value::Float(f64::from(it) * 100.0 + 50.5)));
    let count_blocks = |point: [Value; 2]| {
        let matches = blocks.manifest.iter_data_blocks().filter(|(_, data)| {
            COLUMNS.iter().zip(&point).all(|(column, value)| {
                let bounds = data.statistics.get_column(*column).unwrap();
                bounds.min.as_ref() <= Some(value) && Some(value) <= bounds.max.as_ref()
            })
        });
        matches.count()
    };
    let block_count: usize = points.map(count_blocks).sum();
    assert!(block_count <= 150, "100 points are in {block_count} blocks");
}

#[test]
fn runs_and_segments_merge_into_one_tree_in_a_twelfth_of_their_size() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path());
    let mut writer = store.create_writer();
    for run in 0..RUN_COUNT {
        writer.add_rows(create_rows(&store, &list_run_ids(run)));
        writer.write_run().unwrap();
    }
    let segment = writer.finish(RowIdSet::from_iter(std::iter::once(0..RUN_COUNT * RUN_ROWS))).unwrap();
    assert_one_tree(&store, &segment);
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);

    for run in 0..RUN_COUNT {
        let row_ids = RowIdSet::from_iter(std::iter::once(run * RUN_ROWS..(run + 1) * RUN_ROWS));
        store.append_rows(&row_ids, vec![create_rows(&store, &list_run_ids(run))]).unwrap();
        store.flush_tail().unwrap();
    }
    let memory_bytes = segment.blocks.decoded_bytes / RUN_COUNT;
    assert!(store.choose_merge(memory_bytes / 16..memory_bytes).is_some_and(|inputs| inputs.len() >= 4));
    store.merge_segments(store.get_contents().get_segments(), memory_bytes).unwrap();
    let contents = store.get_contents();
    let [merged] = contents.get_segments() else { panic!("the segments were not merged") };
    assert_one_tree(&store, merged);
}
