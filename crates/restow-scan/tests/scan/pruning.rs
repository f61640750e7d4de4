//! Scans read no more than they must, and pages keep to their limits.

use std::sync::Arc;
use std::time::Duration;

use restow_format::{BlockCache, MemoryBlockStore};
use restow_scan::ComparisonOperator::*;
use restow_scan::*;
use restow_types::*;

use crate::contract::check_plan;
use crate::fixture::*;

const TIME: ColumnId = ColumnId(1);
const KEY: ColumnId = ColumnId(2);

/// Ten blocks of ten zones of 100 rows, with ascending times and scattered, unique, even keys.
fn create_container() -> [Container; 1] {
    let mut container = Container::new(0, &create_schema(&[ColumnType::Int64, ColumnType::Int64]));
    for block in 0..10 {
        let create_row = |time: i64| vec![Some(Value::Int(time)), Some(Value::Int(time * 7919 % 10_000 * 2))];
        container.append_rows((block * 1000..(block + 1) * 1000).map(create_row).collect(), 100);
    }
    [container]
}

fn create_plan(
    container: &Container,
    column: ColumnId,
    operator: ComparisonOperator,
    value: i64,
) -> ScanPlan {
    let column = container.schema.get_column(column).unwrap();
    create_select_plan(&container.schema, Expression::compare_column(column, operator, Value::Int(value)))
}

fn measure_plan(containers: &[Container], plan: &ScanPlan) -> ScanStatistics {
    let page = PageOptions { max_duration: Duration::MAX, ..PageOptions::default() };
    check_plan(containers, plan, &RunOptions { page, ..RunOptions::default() }).unwrap().statistics
}

#[test]
fn statistics_exclude_blocks_and_zones_unless_pruning_is_off() {
    let containers = create_container();
    let plan = create_plan(&containers[0], TIME, GreaterOrEqual, 9850);
    let expected = ScanStatistics {
        rows_scanned: 200,
        rows_matched: 150,
        zones_read: 2,
        zones_pruned: 8,
        blocks_read: 1,
        blocks_pruned: 9,
        ..ScanStatistics::default()
    };
    assert_eq!(measure_plan(&containers, &plan), expected);
    let unpruned = run_scan(&containers, &ScanPlan { use_pruning: false, ..plan }, &RunOptions::default());
    assert_eq!(unpruned.unwrap().statistics.rows_scanned, 10_000);
}

#[test]
fn top_k_reads_only_the_zones_that_can_hold_the_first_rows() {
    let containers = create_container();
    for sort_keys in
        [vec![], vec![SortKey { expression: Expression::Column(TIME), descending: true, nulls_first: true }]]
    {
        let output =
            ScanOutput::Rows { projection: vec![KEY], top_k: Some(TopK { sort_keys, row_count: 10 }) };
        let plan = ScanPlan { output, ..create_plan(&containers[0], KEY, NotEqual, 4) };
        assert_eq!(measure_plan(&containers, &plan).zones_read, 1);
    }
}

#[test]
fn indexes_serve_selective_tests_only() {
    for (definition, expected_blocks_read) in [
        (IndexDefinition::Secondary { key: KEY }, 1),
        (IndexDefinition::Covering { key: KEY, included: Vec::new() }, 1),
        (IndexDefinition::Covering { key: KEY, included: vec![TIME] }, 0),
    ] {
        let mut containers = create_container();
        containers[0].add_index(&definition, |_| true);
        let measure =
            |operator, value| measure_plan(&containers, &create_plan(&containers[0], KEY, operator, value));
        let count_indexes =
            |statistics: ScanStatistics| statistics.secondary_indexes_used + statistics.covering_indexes_used;
        let lookup = measure(Equal, 10_000);
        assert_eq!(
            (lookup.blocks_read, lookup.rows_scanned),
            (expected_blocks_read, 256 + 100 * expected_blocks_read)
        );
        assert_eq!(measure(Equal, 10_001).rows_scanned, 0, "the key filter excludes an absent key");
        assert_eq!(count_indexes(measure(Less, 20)), 1);
        assert_eq!(count_indexes(measure(NotEqual, 20)), 0);
    }
}

#[test]
fn a_page_ends_at_each_of_its_limits() {
    let containers = create_container();
    let rows_plan = create_plan(&containers[0], KEY, NotEqual, 1);
    let output = ScanOutput::Aggregates {
        unnest: None,
        group_keys: vec![Expression::Column(KEY)],
        aggregates: Vec::new(),
        limit: None,
    };
    let groups_plan = ScanPlan { output, ..rows_plan.clone() };
    let unlimited = PageOptions { max_duration: Duration::MAX, ..PageOptions::default() };
    for (plan, page, expected_page_count) in [
        (&rows_plan, unlimited.clone(), 1),
        (&rows_plan, PageOptions { max_bytes: 1000, ..unlimited.clone() }, 100),
        (&rows_plan, PageOptions { max_duration: Duration::ZERO, ..unlimited.clone() }, 100),
        (&groups_plan, PageOptions { max_group_count: 400, ..unlimited.clone() }, 25),
    ] {
        let result = check_plan(&containers, plan, &RunOptions { page, ..RunOptions::default() }).unwrap();
        assert_eq!((result.page_count, result.statistics.rows_scanned), (expected_page_count, 10_000));
    }
}

#[test]
fn a_missing_block_is_an_error_even_if_its_metadata_is_cached() {
    let [container] = create_container();
    let scan = compile_plan(&create_plan(&container, TIME, Equal, 5)).unwrap();
    let cache = ScanCache::new(Arc::new(BlockCache::new(1 << 20)));
    let scan_store = |store| {
        scan.scan_page(
            &[ScanTarget::new(container.id, &container.manifest, store, restow_scan::DeletedRows::NONE)],
            &cache,
            &PageOptions::default(),
        )
    };
    let empty_store = MemoryBlockStore::default();
    assert_eq!(scan_store(&container.store).unwrap().statistics.rows_matched, 1);
    assert_eq!(scan_store(&empty_store).unwrap_err().kind, ErrorKind::Corruption);
}

#[test]
fn a_disjunction_limits_the_columns_that_each_alternative_limits() {
    let containers = create_container();
    let schema = &containers[0].schema;
    let compare = |id, operator, value| {
        Expression::compare_column(schema.get_column(id).unwrap(), operator, Value::Int(value))
    };
    let create_alternative =
        |key, time| Expression::And(vec![compare(KEY, Equal, key), compare(TIME, Less, time)]);
    let mut alternatives =
        vec![create_alternative(40, 5000), create_alternative(8, 9000), compare(KEY, Equal, 2)];
    let count_ranges = |alternatives: &[Expression]| {
        let plan = create_select_plan(schema, Expression::Or(alternatives.to_vec()));
        measure_plan(&containers, &plan);
        [KEY, TIME].map(|id| compile_plan(&plan).unwrap().find_column_ranges(id).map(<[_]>::len))
    };
    assert_eq!(count_ranges(&alternatives[..2]), [Some(2), Some(1)]);
    assert_eq!(count_ranges(&alternatives), [Some(3), None]);
    alternatives.push(compare(TIME, Equal, 7));
    assert_eq!(count_ranges(&alternatives), [None, None]);
}
