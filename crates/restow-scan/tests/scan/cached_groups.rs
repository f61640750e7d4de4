//! The cached groups of a block serve an aggregate whose time bounds move, and change no answer.

use std::time::Duration;

use restow_scan::ComparisonOperator::{Greater, GreaterOrEqual, Less, LessOrEqual};
use restow_scan::*;
use restow_types::*;

use crate::fixture::*;
use crate::model::compute_result;

const ROW_COUNT: i64 = 20_000;

/// Each zone of the only block has times from all of `-32_000..32_000`, in steps of 8. Some are null.
fn create_container() -> [Container; 1] {
    let mut container = Container::new(0, &create_schema(&[ColumnType::Date, ColumnType::Int64]));
    let create_row = |row: i64| {
        let time = (row % 50 > 0).then_some(Value::Int(row * 7919 % 8000 * 8 - 32_000));
        vec![time, Some(Value::Int(row % 7))]
    };
    container.append_rows((0..ROW_COUNT).map(create_row).collect(), 1000);
    [container]
}

fn create_plan(schema: &TableSchema, bounds: &[(ComparisonOperator, i64)], has_keys: bool) -> ScanPlan {
    let compare_time = |(operator, time): &(_, i64)| {
        Expression::compare_column(&schema.columns[0], *operator, Value::Int(*time))
    };
    let aggregates = vec![
        Aggregate { function: AggregateFunction::Count, argument: None },
        Aggregate { function: AggregateFunction::Sum, argument: Some(Expression::Column(ColumnId::ROW_ID)) },
    ];
    let group_keys = Vec::from_iter(has_keys.then(|| *create_column(2)));
    ScanPlan {
        output: ScanOutput::Aggregates { group_keys, aggregates, limit: None, unnest: None },
        ..create_select_plan(schema, Expression::And(bounds.iter().map(compare_time).collect()))
    }
}

/// A scan with programs caches no groups.
fn run_cached_scan(
    containers: &[Container],
    plan: &ScanPlan,
    options: &RunOptions,
    caches: &[ScanCache],
) -> RunResult {
    run_scan_with_caches(containers, &CompiledScan::new(plan, Vec::new()).unwrap(), options, caches).unwrap()
}

fn create_options(max_bytes: u64, max_duration: Duration) -> RunOptions {
    RunOptions { page: PageOptions { max_bytes, max_duration, ..Default::default() }, ..Default::default() }
}

#[test]
fn moving_bounds_give_the_answers_of_the_model() {
    let containers = create_container();
    let caches = [create_cache(1 << 20)];
    // The intervals of the block have a width of 1024.
    for time in [-40_000, -32_000, -31_999, -2049, -2048, -2047, -1500, -1024, -1, 0, 8, 31_992, 31_993] {
        let cases = [
            vec![(GreaterOrEqual, time)],
            vec![(Greater, time)],
            vec![(LessOrEqual, time)],
            vec![(Greater, time), (Less, time + 5120), (GreaterOrEqual, time - 9)],
            vec![(GreaterOrEqual, time), (LessOrEqual, time + 600)],
        ];
        for (index, bounds) in cases.iter().enumerate() {
            let plan = create_plan(&containers[0].schema, bounds, index % 2 == 0);
            let expected = compute_result(&containers, &plan, None, DeletedRows::NONE).unwrap();
            // Pages end inside the block before it is cached, and again afterwards.
            let limits = [(0, Duration::MAX), (u64::MAX, Duration::ZERO), (u64::MAX, Duration::MAX)];
            for (max_bytes, max_duration) in [limits, limits].concat() {
                let options = create_options(max_bytes, max_duration);
                let rows = run_cached_scan(&containers, &plan, &options, &caches).rows;
                let [actual, expected] = [&rows, &expected].map(|rows| convert_to_comparable(&plan, rows));
                assert!(actual == expected, "{bounds:?}, {options:?}");
            }
        }
    }
}

#[test]
fn a_bound_that_moves_within_an_interval_reuses_the_groups_of_the_later_ones() {
    let containers = create_container();
    let caches = [create_cache(1 << 20)];
    let count_pages = |time: i64, max_bytes: u64| {
        let plan = create_plan(&containers[0].schema, &[(GreaterOrEqual, time)], true);
        let options = create_options(max_bytes, Duration::MAX);
        run_cached_scan(&containers, &plan, &options, &caches).page_count
    };
    // No row has a time from 1017 to 1023. A page of no bytes ends with the first zone that it aggregates.
    assert!(count_pages(1020, 0) > 1);
    count_pages(100, u64::MAX);
    assert_eq!(count_pages(1020, 0), 1);
    assert!(count_pages(2044, 0) > 1);
}
