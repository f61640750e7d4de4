//! The work of a query and of a repair does not grow with the segments of a partition.

use std::cell::Cell;
use std::ops::Bound::Included;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema};
use restow_partition::{IndexLayout, LookupKey, PartitionFingerprint, PartitionStore, RowExtractor, Segment};
use restow_types::{
    ColumnId, GlobalIndexDefinition, KeyAxis, KeyCell, Lineage, RowIdSet, Statistics, TableId, TableSchema,
    Value,
};
use xxhash_rust::xxh3::xxh3_64;

const KEY: ColumnId = ColumnId(1);
const TIME: ColumnId = ColumnId(2);

fn open_store(directory: &Path) -> PartitionStore {
    let fields = ["key", "time", "noise"].map(|name| Field::new(name, DataType::Int64, true));
    let schema = TableSchema::from_arrow(&Schema::new(fields.to_vec())).unwrap();
    let axes = vec![KeyAxis { column: KEY, is_hashed: true }];
    let definition = GlobalIndexDefinition { axes, columns: vec![KEY, TIME, ColumnId(3)], order: None };
    let cell = KeyCell::for_whole_space(1);
    let fingerprint = PartitionFingerprint::compute(TableId(1), Lineage(1), &definition, &cell);
    let layout = Arc::new(IndexLayout::new(&definition, &schema).unwrap());
    let store = PartitionStore::new(layout, cell, fingerprint, directory.to_owned());
    store.load_files();
    store
}

fn hash_number(number: i64) -> i64 {
    xxh3_64(&number.to_le_bytes()) as i64
}

/// A row's time is its id, and each 100 consecutive rows have one key.
fn add_segments(store: &PartitionStore, segment_count: i64, row_count: i64) {
    for ids in (0..segment_count).map(|index| index * row_count..(index + 1) * row_count) {
        let columns: [fn(i64) -> i64; 4] = [|id| id, |id| hash_number(id / 100), |id| id, hash_number];
        let arrays = columns
            .map(|get_value| Arc::new(Int64Array::from_iter_values(ids.clone().map(get_value))) as ArrayRef);
        let mut writer = store.create_writer();
        writer.add_rows(RecordBatch::try_new(store.layout.create_schema(), arrays.into()).unwrap());
        store.add_segment(
            writer.finish(RowIdSet::from_iter(std::iter::once(ids.start as u64..ids.end as u64))).unwrap(),
        );
    }
}

fn count_segments_with_key(store: &PartitionStore, key: i64) -> usize {
    let ranges = [(Included(Value::Int(key)), Included(Value::Int(key)))];
    let keys = LookupKey::list_keys(&store.layout, &store.cell, |_| Some(&ranges[..])).unwrap();
    store
        .get_contents()
        .get_segments()
        .iter()
        .filter(|it| it.blocks.iter_key_blocks(&keys[0]).next().is_some())
        .count()
}

#[test]
fn a_period_among_3000_segments_tests_few_bounds() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    add_segments(&store, 3000, 10);
    store.remove_segments(&store.get_contents().get_segments()[..5]);
    for time in [50, 12_345, 29_999].map(Value::Int) {
        let test_count = Cell::new(0);
        let may_match = |statistics: &Statistics| {
            test_count.set(test_count.get() + 1);
            let bounds = statistics.get_column(TIME).unwrap();
            bounds.min.as_ref() <= Some(&time) && Some(&time) <= bounds.max.as_ref()
        };
        assert_eq!(store.get_contents().iter_matching_segments(&may_match).count(), 1);
        assert!(test_count.get() <= 160, "{} tests", test_count.get());
    }
}

#[test]
fn a_period_or_a_key_among_3000_blocks_tests_few_bounds() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let mut writer = store.create_writer();
    for ids in (0..3000).map(|block| 10 * block..10 * block + 10) {
        let values: ArrayRef = Arc::new(Int64Array::from_iter_values(ids));
        writer.add_rows(RecordBatch::try_new(store.layout.create_schema(), vec![values; 4]).unwrap());
        writer.write_run().unwrap();
    }
    let blocks = writer.finish(RowIdSet::from_iter(std::iter::once(0..30_000))).unwrap().blocks;
    for id in [0, 79, 80, 12_345, 29_999] {
        let value = Value::Int(id);
        let test_count = Cell::new(0);
        let positions = blocks.list_matching_blocks(|statistics| {
            test_count.set(test_count.get() + 1);
            let bounds = statistics.get_column(TIME).unwrap();
            bounds.min.as_ref() <= Some(&value) && Some(&value) <= bounds.max.as_ref()
        });
        assert!(positions.contains(&(id as u32 / 10)) && positions.len() + test_count.get() <= 32);
        let ranges = [(Included(value.clone()), Included(value))];
        let keys = LookupKey::list_keys(&store.layout, &store.cell, |_| Some(&ranges[..])).unwrap();
        assert!(blocks.iter_key_blocks(&keys[0]).eq([id as u32 / 10]));
    }
    assert!(blocks.list_matching_blocks(|_| true).into_iter().eq(0..3000));
}

#[test]
fn key_filters_survive_a_restart_and_admit_every_key() {
    let directory = tempfile::tempdir().unwrap();
    add_segments(&open_store(directory.path()), 3, 300_000);
    let store = open_store(directory.path());
    assert!(store.get_contents().get_segments().iter().all(|it| it.blocks.manifest.blocks.len() > 1));
    let counts = Vec::from_iter((0..9000).map(|index| count_segments_with_key(&store, hash_number(index))));
    assert!(counts.iter().all(|count| *count >= 1));
    assert!(counts.iter().sum::<usize>() < 9000 * 103 / 100);
}

#[test]
fn a_repair_discards_the_segment_that_a_read_has_failed_on_without_reading_the_others() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    add_segments(&store, 3, 100_000);
    for entry in std::fs::read_dir(directory.path()).unwrap() {
        let file = std::fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
        file.write_all_at(&[0x55; 64], 300_000).unwrap();
    }
    let Segment { row_ids, blocks } = store.get_contents().get_segments()[1].clone();
    let block = blocks.open_block(&blocks.manifest.blocks[0]).unwrap();
    RowExtractor::read_cell(&store.layout, &store.cell, &block, &row_ids).unwrap_err();
    PartitionStore::record_failed_scan(&[(&store, &store.get_contents())]);
    assert_eq!(store.remove_reported_segments(), 1);
    assert!(!store.get_contents().get_coverage().overlaps_set(&row_ids));
    assert_eq!(store.remove_reported_segments(), 0);
    // No read has named a segment in this scan.
    PartitionStore::record_failed_scan(&[(&store, &store.get_contents())]);
    assert_eq!(store.remove_reported_segments(), 2);
}
