//! A sorted segment is one run, however little memory wrote it, so that a lookup reads one of its zones.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use restow_partition::{IndexLayout, PartitionFingerprint, PartitionStore, RowExtractor, Segment};
use restow_types::{
    ColumnId, GlobalIndexDefinition, KeyAxis, KeyCell, Lineage, RowIdSet, TableId, TableSchema,
};
use xxhash_rust::xxh3::xxh3_64;

const RUN_ROWS: u64 = 40_000;
const RUN_COUNT: u64 = 6;

/// The keys differ only after their eighth byte.
fn create_key(row_id: i64) -> Option<String> {
    (row_id % 50 != 0).then(|| format!("shipment-{:06}", xxh3_64(&row_id.to_le_bytes()) % 90_000))
}

fn create_run(store: &PartitionStore, run: u64) -> RecordBatch {
    let ids = (run * RUN_ROWS) as i64..((run + 1) * RUN_ROWS) as i64;
    let keys = StringArray::from_iter(ids.clone().map(create_key));
    let arrays: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values(ids)), Arc::new(keys)];
    RecordBatch::try_new(store.layout.create_schema(), arrays).unwrap()
}

fn assert_one_sorted_run(store: &PartitionStore, segment: &Segment) {
    let mut ids = Vec::new();
    for block in &segment.blocks.manifest.blocks {
        let block = segment.blocks.open_block(block).unwrap();
        let rows = RowExtractor::read_cell(&store.layout, &store.cell, &block, &segment.row_ids).unwrap();
        let block_ids = rows.column(0).as_primitive::<Int64Type>().values();
        let keys = rows.column(1).as_string::<i32>().iter().map(|key| key.map(str::to_owned));
        assert!(keys.eq(block_ids.iter().copied().map(create_key)));
        ids.extend_from_slice(block_ids);
    }
    assert!(ids.is_sorted_by_key(|id| create_key(*id)));
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..(RUN_COUNT * RUN_ROWS) as i64));
}

#[test]
fn overlapping_runs_and_segments_merge_into_one_run_in_a_sixth_of_their_size() {
    let schema =
        TableSchema::from_arrow(&Schema::new(vec![Field::new("key", DataType::Utf8, true)])).unwrap();
    let axes = vec![KeyAxis { column: ColumnId(1), is_hashed: true }];
    let definition = GlobalIndexDefinition { axes, columns: vec![ColumnId(1)], order: None };
    let directory = tempfile::tempdir().unwrap();
    let cell = KeyCell::for_whole_space(1);
    let fingerprint = PartitionFingerprint::compute(TableId(1), Lineage(1), &definition, &cell);
    let layout = Arc::new(IndexLayout::new(&definition, &schema).unwrap());
    let store = PartitionStore::new(layout, cell, fingerprint, directory.path().to_owned());

    let mut writer = store.create_writer();
    for run in 0..RUN_COUNT {
        writer.add_rows(create_run(&store, run));
        writer.write_run().unwrap();
    }
    let segment = writer.finish(RowIdSet::from_iter(std::iter::once(0..RUN_COUNT * RUN_ROWS))).unwrap();
    assert_one_sorted_run(&store, &segment);
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);

    for run in 0..RUN_COUNT {
        let row_ids = RowIdSet::from_iter(std::iter::once(run * RUN_ROWS..(run + 1) * RUN_ROWS));
        store.append_rows(&row_ids, vec![create_run(&store, run)]).unwrap();
        store.flush_tail().unwrap();
    }
    let memory_bytes = segment.blocks.decoded_bytes / RUN_COUNT;
    store.merge_segments(store.get_contents().get_segments(), memory_bytes).unwrap();
    let contents = store.get_contents();
    let [merged] = contents.get_segments() else { panic!("the segments were not merged") };
    assert_one_sorted_run(&store, merged);
}

#[test]
fn the_rows_of_a_key_are_in_the_order_of_their_timestamps() {
    let time_type = DataType::Timestamp(arrow::datatypes::TimeUnit::Microsecond, None);
    let fields = vec![Field::new("key", DataType::Int64, true), Field::new("time", time_type.clone(), true)];
    let schema = TableSchema::from_arrow(&Schema::new(fields)).unwrap();
    let axes = vec![KeyAxis { column: ColumnId(1), is_hashed: true }];
    let definition = GlobalIndexDefinition { axes, columns: vec![ColumnId(1), ColumnId(2)], order: None };
    let directory = tempfile::tempdir().unwrap();
    let cell = KeyCell::for_whole_space(1);
    let fingerprint = PartitionFingerprint::compute(TableId(1), Lineage(1), &definition, &cell);
    let layout = Arc::new(IndexLayout::new(&definition, &schema).unwrap());
    let store = PartitionStore::new(layout, cell, fingerprint, directory.path().to_owned());

    let ids = 0..RUN_ROWS as i64;
    let times = Int64Array::from_iter_values(ids.clone().map(|id| id * 7919 % RUN_ROWS as i64));
    let arrays: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(ids.clone())),
        Arc::new(Int64Array::from_iter_values(ids.map(|id| id % 10))),
        arrow::compute::cast(&times, &time_type).unwrap(),
    ];
    let mut writer = store.create_writer();
    writer.add_rows(RecordBatch::try_new(store.layout.create_schema(), arrays).unwrap());
    let segment = writer.finish(RowIdSet::from_iter(std::iter::once(0..RUN_ROWS))).unwrap();
    let block = segment.blocks.open_block(&segment.blocks.manifest.blocks[0]).unwrap();
    let rows = RowExtractor::read_cell(&store.layout, &store.cell, &block, &segment.row_ids).unwrap();
    let times = arrow::compute::cast(rows.column(2), &DataType::Int64).unwrap();
    let [keys, times] = [rows.column(1), &times].map(|array| array.as_primitive::<Int64Type>().values());
    assert!(keys.len() == RUN_ROWS as usize && keys.iter().zip(times).is_sorted());
}
