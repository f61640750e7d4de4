//! Under any sequence of operations, a store holds exactly the rows of its cell that it claims to cover.

use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_format::{DeletedRows, MAX_ZONE_ROWS};
use restow_partition::{IndexLayout, PartitionFingerprint, PartitionStore, RowExtractor, RowSlice, Segment};
use restow_types::{
    ColumnId, GlobalIndexDefinition, KdTreeLayout, KeyAxis, KeyCell, Lineage, MAX_CONTAINER_ROWS, RowIdSet,
    SplitPoint, TableId, TableSchema,
};
use xxhash_rust::xxh3::xxh3_64;

const ROWS_PER_CONTAINER: u64 = 3000;
const CONTAINER_COUNT: u64 = 3;

fn create_store(directory: &Path, has_order: bool) -> PartitionStore {
    create_partition_store(directory, TableId(1), Lineage(1), has_order, KeyCell::for_whole_space(1))
}

fn create_partition_store(
    directory: &Path,
    table: TableId,
    lineage: Lineage,
    has_order: bool,
    cell: KeyCell,
) -> PartitionStore {
    let fields =
        vec![Field::new("key", DataType::Int64, true), Field::new("payload", DataType::Binary, true)];
    let schema = TableSchema::from_arrow(&Schema::new(fields)).unwrap();
    let definition = GlobalIndexDefinition {
        axes: vec![KeyAxis { column: ColumnId(1), is_hashed: !has_order }],
        columns: vec![ColumnId(1), ColumnId(2)],
        order: has_order.then(|| KdTreeLayout {
            columns: vec![ColumnId(1)],
            zone_rows: 1024,
            predicates: Vec::new(),
        }),
    };
    let layout = Arc::new(IndexLayout::new(&definition, &schema).unwrap());
    let fingerprint = PartitionFingerprint::compute(table, lineage, &definition, &cell);
    PartitionStore::new(layout, cell, fingerprint, directory.to_owned())
}

/// Every third row of the table is in another cell.
fn list_cell_rows(row_ids: &RowIdSet) -> Vec<i64> {
    row_ids.get_ranges().iter().cloned().flatten().filter(|id| id % 3 != 0).map(|id| id as i64).collect()
}

/// Half of the rows share one key, and some have none. The payload makes a few thousand rows a file.
fn create_rows(store: &PartitionStore, ids: &[i64]) -> RecordBatch {
    let hash = |id: i64| xxh3_64(&id.to_le_bytes()) as i64;
    let keys = ids.iter().map(|id| (id % 7 != 0).then(|| if id % 2 == 0 { 5 } else { hash(*id) }));
    let payloads =
        ids.iter().map(|id| Vec::from_iter((0..64).flat_map(|it| hash(id * 64 + it).to_le_bytes())));
    let arrays: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from(ids.to_vec())),
        Arc::new(Int64Array::from_iter(keys)),
        Arc::new(BinaryArray::from_iter_values(payloads)),
    ];
    RecordBatch::try_new(store.layout.create_schema(), arrays).unwrap()
}

fn choose_row_ids(random: &mut ChaCha8Rng) -> RowIdSet {
    let choose_range = |_| {
        let first = random.random_range(0..CONTAINER_COUNT) * MAX_CONTAINER_ROWS;
        let start = random.random_range(0..ROWS_PER_CONTAINER);
        let length = *[1, 20, 200, ROWS_PER_CONTAINER].choose(random).unwrap();
        first + start..first + ROWS_PER_CONTAINER.min(start + length)
    };
    (0..2).map(choose_range).collect()
}

fn assert_rows_match_coverage(store: &PartitionStore) {
    let contents = store.get_contents();
    let all_ids = RowIdSet::from_iter(std::iter::once(0..u64::MAX));
    let mut all_stored_ids = Vec::new();
    for segment in contents.get_segments().iter().chain([&store.encode_tail(&contents).unwrap()]) {
        let mut stored_ids = Vec::new();
        for block in &segment.blocks.manifest.blocks {
            let source = segment.blocks.open_block(block).unwrap();
            let rows = RowExtractor::read_cell(&store.layout, &store.cell, &source, &all_ids).unwrap();
            let ids = rows.column(0).as_primitive::<Int64Type>().values();
            assert!(rows == create_rows(store, ids), "a row has another row's values");
            // Scans prune by these.
            let info = block.as_data().unwrap();
            assert_eq!(info.statistics.row_count, ids.len() as u64);
            assert!(ids.iter().all(|id| info.row_offsets.contains(&(*id as u64))));
            stored_ids.extend_from_slice(ids);
        }
        stored_ids.sort_unstable();
        assert!(
            stored_ids == list_cell_rows(&segment.row_ids),
            "a segment differs from {:?}",
            segment.row_ids
        );
        all_stored_ids.extend(stored_ids);
    }
    all_stored_ids.sort_unstable();
    assert!(all_stored_ids == list_cell_rows(contents.get_coverage()));
}

fn create_segment(store: &PartitionStore, row_ids: RowIdSet) -> Segment {
    let mut writer = store.create_writer();
    writer.add_rows(create_rows(store, &list_cell_rows(&row_ids)));
    writer.finish(row_ids).unwrap()
}

fn run_operation(store: &PartitionStore, random: &mut ChaCha8Rng) {
    let row_ids = choose_row_ids(random);
    let contents = store.get_contents();
    match random.random_range(0..13) {
        0..3 => store.append_rows(&row_ids, vec![create_rows(store, &list_cell_rows(&row_ids))]).unwrap(),
        kind @ 3..5 => {
            let row_ids = if kind == 3 { row_ids } else { row_ids.to_difference(contents.get_coverage()) };
            store.add_segment(create_segment(store, row_ids));
        }
        5 | 6 => store.flush_tail().unwrap(),
        7 | 8 => {
            let inputs = Vec::from_iter(contents.get_segments().choose_multiple(random, 3).cloned());
            store.merge_segments(&inputs, *[1 << 16, 1 << 30].choose(random).unwrap()).unwrap();
        }
        9 => store.flush_new_rows(1 << 30).unwrap(),
        10 => store.spill_segments(&store.list_spill_inputs(1 << 20)).unwrap(),
        11 => {
            let is_covered = random.random_ratio(3, 4);
            let row_ids = if is_covered { row_ids.to_intersection(contents.get_coverage()) } else { row_ids };
            store.adopt_segment(create_segment(store, row_ids), store.get_generation(), 1 << 16).unwrap();
        }
        _ => store.remove_segments(&Vec::from_iter(contents.get_segments().choose(random).cloned())),
    }
}

#[test]
fn random_appends_fills_flushes_merges_and_restarts_keep_each_covered_row_once() {
    let mut reloaded_count = 0;
    for seed in 0..12 {
        let directory = tempfile::tempdir().unwrap();
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..3 {
            let store = create_store(directory.path(), seed % 2 == 0);
            store.load_files();
            reloaded_count += store.get_contents().get_segments().len();
            for _ in 0..33 {
                assert_rows_match_coverage(&store);
                run_operation(&store, &mut random);
            }
        }
    }
    assert!(reloaded_count > 10, "{reloaded_count}");
}

#[test]
fn concurrent_operations_keep_each_covered_row_once() {
    let directory = tempfile::tempdir().unwrap();
    let store = &create_store(directory.path(), false);
    std::thread::scope(|scope| {
        for mut random in (0..4).map(ChaCha8Rng::seed_from_u64) {
            scope.spawn(move || {
                for _ in 0..80 {
                    run_operation(store, &mut random);
                    assert_rows_match_coverage(store);
                }
            });
        }
    });
}

#[test]
fn the_inputs_of_a_merge_that_a_crash_left_beside_its_output_are_not_loaded_twice() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), false);
    for row_ids in [0..3000, 3000..6000].map(|range| RowIdSet::from_iter([range])) {
        store.append_rows(&row_ids, vec![create_rows(&store, &list_cell_rows(&row_ids))]).unwrap();
        store.flush_tail().unwrap();
    }
    let list_files =
        || Vec::from_iter(std::fs::read_dir(directory.path()).unwrap().map(|it| it.unwrap().path()));
    let inputs = Vec::from_iter(list_files().into_iter().map(|path| (std::fs::read(&path).unwrap(), path)));
    store.merge_segments(store.get_contents().get_segments(), 1 << 30).unwrap();
    inputs.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    assert_eq!(list_files().len(), 3);

    let restarted = create_store(directory.path(), false);
    restarted.load_files();
    assert_eq!(restarted.get_contents().get_coverage(), store.get_contents().get_coverage());
    assert_rows_match_coverage(&restarted);
    assert_eq!(list_files().len(), 1);
}

#[test]
fn a_segment_file_of_another_table_lineage_index_or_cell_is_deleted_at_load() {
    let source_directory = tempfile::tempdir().unwrap();
    let source = create_store(source_directory.path(), false);
    let row_ids = RowIdSet::from_iter(std::iter::once(0..3000));
    source.append_rows(&row_ids, vec![create_rows(&source, &list_cell_rows(&row_ids))]).unwrap();
    source.flush_tail().unwrap();
    let source_path = std::fs::read_dir(source_directory.path()).unwrap().next().unwrap().unwrap().path();

    let [other_cell, _] = source.cell.split_at(SplitPoint { axis: 0, key: 0 }).unwrap();
    for (table, lineage, has_order, cell, is_same_partition) in [
        (1, 1, false, &source.cell, true),
        (2, 1, false, &source.cell, false),
        (1, 2, false, &source.cell, false),
        (1, 1, true, &source.cell, false),
        (1, 1, false, &other_cell, false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(source_path.file_name().unwrap());
        std::fs::copy(&source_path, &path).unwrap();
        let store = create_partition_store(
            directory.path(),
            TableId(table),
            Lineage(lineage),
            has_order,
            cell.clone(),
        );
        store.load_files();
        let expected_coverage = if is_same_partition { row_ids.clone() } else { RowIdSet::default() };
        assert_eq!(*store.get_contents().get_coverage(), expected_coverage);
        assert_eq!(path.exists(), is_same_partition);
    }
}

#[test]
fn a_tail_is_flushed_early_only_if_queries_keep_testing_many_rows() {
    let count_queries_before_flush = |row_count: i64| {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path(), true);
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..row_count));
        let payloads = Arc::new(BinaryArray::from_iter_values((0..row_count).map(|_| [])));
        let rows =
            RecordBatch::try_new(store.layout.create_schema(), vec![ids.clone(), ids, payloads]).unwrap();
        store.append_rows(&RowIdSet::from_iter(std::iter::once(0..row_count as u64)), vec![rows]).unwrap();
        (0..10_000).position(|_| {
            let is_due = store.is_flush_due();
            store.record_tail_scan(&store.get_contents());
            is_due
        })
    };
    assert_eq!(count_queries_before_flush(3000), None);
    assert!(count_queries_before_flush(20_000).is_some_and(|count| count > 100));
    assert_eq!(count_queries_before_flush(60_000), Some(0));
}

#[test]
fn a_tail_takes_only_its_slices_of_shared_batches() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), true);
    let mut expected_ids = Vec::new();
    for start in (0..600).step_by(6) {
        let row_ids = RowIdSet::from_iter(std::iter::once(start..start + 6));
        let ids = list_cell_rows(&row_ids);
        let mut rows =
            RowSlice::from(create_rows(&store, &[&[start as i64], &ids[..], &[start as i64 + 3]].concat()));
        rows.split_first_rows(1).unwrap();
        store.append_rows(&row_ids, vec![rows.split_first_rows(ids.len()).unwrap()]).unwrap();
        assert!(rows.split_first_rows(2).is_none());
        expected_ids.extend(ids);
        assert_eq!(read_tail_ids(&store), expected_ids);
    }
}

fn read_tail_ids(store: &PartitionStore) -> Vec<i64> {
    let contents = store.get_contents();
    let zones = contents.list_tail_zones().into_iter().rev();
    zones
        .flat_map(|(batch, rows)| batch.column(0).as_primitive::<Int64Type>().values()[rows].to_vec())
        .collect()
}

#[test]
fn the_zones_of_a_tail_have_every_row_and_are_few_and_short() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), true);
    for start in (0..1500).step_by(3) {
        append_range(&store, start..start + 3);
        assert!(store.get_contents().list_tail_zones().len() <= 16);
    }
    append_range(&store, 1500..20_000);
    let contents = store.get_contents();
    assert!(contents.list_tail_zones().iter().all(|(_, rows)| (1..=MAX_ZONE_ROWS).contains(&rows.len())));
    assert_eq!(read_tail_ids(&store), list_cell_rows(contents.get_coverage()));
}

#[test]
fn prepared_segments_get_their_row_ids_and_are_merged_into_files() {
    for has_order in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path(), has_order);
        for base in (0..6).map(|index| MAX_CONTAINER_ROWS + index * 2000) {
            let row_ids = RowIdSet::from_iter(std::iter::once(base..base + 2000));
            let ids = list_cell_rows(&row_ids);
            let mut columns = create_rows(&store, &ids).columns().to_vec();
            columns[0] = Arc::new(Int64Array::from_iter_values(ids.iter().map(|id| id - base as i64)));
            let mut writer = store.create_writer();
            writer.add_rows(RecordBatch::try_new(store.layout.create_schema(), columns).unwrap());
            store.add_segment(writer.prepare_segment().unwrap().into_segment(row_ids).unwrap());
        }
        assert_rows_match_coverage(&store);
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
        assert!(store.get_backlog_bytes() > 0);
        while let Some(inputs) = store.choose_spill(1 << 20) {
            store.spill_segments(&inputs).unwrap();
        }
        assert_rows_match_coverage(&store);
        assert_eq!(store.get_backlog_bytes(), 0);
        assert!(std::fs::read_dir(directory.path()).unwrap().count() > 0);
    }
}

fn append_range(store: &PartitionStore, range: std::ops::Range<u64>) {
    let row_ids = RowIdSet::from_iter([range]);
    store.append_rows(&row_ids, vec![create_rows(store, &list_cell_rows(&row_ids))]).unwrap();
}

#[test]
fn steady_appends_are_encoded_twice_and_written_once() {
    const SPILL_BYTES: u64 = 12 << 20;
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), true);
    store.set_buffer_budget(64 << 20);
    let mut spill_count = 0;
    for start in (0..120_000).step_by(600) {
        append_range(&store, start..start + 600);
        if store.get_tail_bytes() >= 2 << 20 {
            store.flush_new_rows(SPILL_BYTES).unwrap();
        }
        if let Some(inputs) = store.choose_spill(SPILL_BYTES) {
            assert!(inputs.len() >= 4);
            store.spill_segments(&inputs).unwrap();
            spill_count += 1;
        }
        assert!(store.choose_merge(0..SPILL_BYTES).is_none());
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), spill_count);
    }
    assert_eq!(spill_count, 3);
    assert_rows_match_coverage(&store);
}

#[test]
fn partitions_that_fill_at_the_same_rate_flush_and_spill_at_different_times() {
    const SPILL_BYTES: u64 = 12 << 20;
    let find_first_jobs = |partition| {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path(), true);
        store.set_buffer_budget(64 << 20);
        store.set_buffer_phase(restow_types::PartitionId(partition));
        let mut first_flush = None;
        let first_spill = (0..120_000).step_by(600).find(|&start| {
            append_range(&store, start..start + 600);
            if store.is_flush_due() {
                first_flush.get_or_insert(start);
                store.flush_new_rows(4 * SPILL_BYTES).unwrap();
            }
            store.choose_spill(SPILL_BYTES).is_some()
        });
        (first_flush.unwrap(), first_spill.unwrap())
    };
    // Their phases are 0 and 0.83.
    let [early, late] = [0, 2].map(find_first_jobs);
    assert!(2 * early.0 < late.0 && 3 * early.1 < 2 * late.1, "{early:?}, {late:?}");
}

#[test]
fn an_adoption_replaces_parts_of_segments_and_of_the_tail_and_keeps_the_coverage() {
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path(), false);
    for start in [0, 3000] {
        append_range(&store, start..start + 3000);
        store.flush_tail().unwrap();
    }
    (6000..7000).step_by(100).for_each(|start| append_range(&store, start..start + 100));
    let coverage = store.get_contents().get_coverage().clone();
    let adopt_range = |range, generation| {
        store
            .adopt_segment(create_segment(&store, RowIdSet::from_iter([range])), generation, 1 << 20)
            .unwrap()
    };
    let generation = store.get_generation();
    store.purge_rows(DeletedRows::NONE, 1 << 20).unwrap();
    append_range(&store, 7000..8000);
    assert!(!adopt_range(2900..7450, generation), "it may have purged rows");
    assert!(!adopt_range(2900..8001, store.get_generation()), "it has an id that is not covered");
    assert!(adopt_range(2900..7450, store.get_generation()));

    let contents = store.get_contents();
    let ranges = contents.get_segments().iter().flat_map(|segment| segment.row_ids.get_ranges().to_vec());
    assert_eq!(Vec::from_iter(ranges), [0..2900, 2900..7450]);
    assert_eq!(
        *contents.get_coverage(),
        coverage.to_union(&RowIdSet::from_iter(std::iter::once(7000..8000)))
    );
    assert_eq!(read_tail_ids(&store), list_cell_rows(&RowIdSet::from_iter(std::iter::once(7450..8000))));
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 2);
    assert_rows_match_coverage(&store);
}
