//! A page makes progress in proportion to its work, and takes a bounded time and memory on a node.

use std::sync::Arc;
use std::time::Duration;

use restow_format::BlockCache;
use restow_sandbox::{Program, convert_to_binary};
use restow_scan::*;
use restow_types::*;

use crate::fixture::*;

/// Has a number and a text in each row.
fn create_container(row_count: i64, text_bytes: usize, zone_rows: usize) -> Container {
    let mut container = Container::new(0, &create_schema(&[ColumnType::Int64, ColumnType::String]));
    let create_row = |row: i64| {
        let text = format!("{row}{}", "a".repeat(text_bytes));
        vec![Some(Value::Int(row * 7919 % row_count)), Some(Value::Bytes(text.into()))]
    };
    container.append_rows((0..row_count).map(create_row).collect(), zone_rows);
    container
}

fn scan_first_page(container: &Container, scan: &CompiledScan) -> Result<Page> {
    let target =
        ScanTarget::new(container.id, &container.manifest, &container.store, restow_scan::DeletedRows::NONE);
    scan.scan_page(&[target], &ScanCache::new(Arc::new(BlockCache::new(1 << 20))), &PageOptions::default())
}

/// Returns a program of nearly the most steps that a row may take.
fn load_slow_program() -> Arc<Program> {
    let source = r#"(module (func (export "filter") (param i64) (result i32) (local $index i32) (local $value f64)
        (loop $again
            (local.set $value (f64.sqrt (f64.add (local.get $value) (f64.const 2))))
            (br_if $again (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 300000))))
        (f64.lt (local.get $value) (f64.const 0))))"#;
    Program::load(&convert_to_binary(source.as_bytes()).unwrap()).unwrap()
}

fn create_program_call() -> Expression {
    Expression::Program { program_index: 0, arguments: vec![*create_column(1)] }
}

fn create_aggregate_plan(
    schema: &TableSchema,
    group_keys: Vec<Expression>,
    aggregates: Vec<Aggregate>,
) -> ScanPlan {
    let output = ScanOutput::Aggregates { unnest: None, group_keys, aggregates, limit: None };
    ScanPlan { columns: schema.columns.clone(), filter: None, output, use_pruning: true }
}

#[track_caller]
fn assert_work_limit_error(result: Result<Page>) {
    let error = result.map(|page| page.statistics).unwrap_err();
    assert!(is_work_limit_error(&error), "{error}");
}

#[test]
fn a_page_outlasts_its_setup() {
    const ZONE_COUNT: usize = 200;
    let containers = [create_container(20_000, 0, 20_000 / ZONE_COUNT)];
    let values = (0..100_000).map(|key| Some(Value::Int(key * 2))).collect();
    let plan =
        create_select_plan(&containers[0].schema, Expression::InList { input: create_column(1), values });
    let page = PageOptions { max_duration: Duration::from_nanos(1), ..PageOptions::default() };
    let result = run_scan(&containers, &plan, &RunOptions { page, ..RunOptions::default() }).unwrap();
    assert_eq!(result.rows.len(), 10_000);
    assert!(result.page_count < ZONE_COUNT / 2, "{} pages", result.page_count);
}

#[test]
fn a_quadratic_pattern_exceeds_the_work_limit_and_a_linear_one_does_not() {
    let create_plan = |container: &Container, pattern: String| {
        create_select_plan(
            &container.schema,
            Expression::Like { input: create_column(2), pattern, ignore_case: false },
        )
    };
    for container in [create_container(1000, 4000, 1000), create_container(1, 100_000, 1)] {
        let plan = create_plan(&container, format!("%{}x%", "_".repeat(3000)));
        assert_work_limit_error(scan_first_page(&container, &compile_plan(&plan).unwrap()));
    }
    let containers = [create_container(2000, 4000, 2000)];
    let plan = create_plan(&containers[0], format!("%7%{}", "a".repeat(40)));
    let expected_count = (0..2000).filter(|row| row.to_string().contains('7')).count();
    assert_eq!(run_scan(&containers, &plan, &RunOptions::default()).unwrap().rows.len(), expected_count);
}

#[test]
fn slow_programs_exceed_the_work_limit_in_a_filter_and_in_an_aggregate() {
    let container = create_container(4096, 0, 4096);
    let count = Aggregate { function: AggregateFunction::Count, argument: Some(create_program_call()) };
    for plan in [
        create_select_plan(&container.schema, Expression::Or(vec![create_program_call(); 2000])),
        create_aggregate_plan(&container.schema, Vec::new(), vec![count]),
    ] {
        let scan = CompiledScan::new(&plan, vec![load_slow_program()]).unwrap();
        assert_work_limit_error(scan_first_page(&container, &scan));
    }
}

#[test]
fn aggregates_that_copy_long_strings_exceed_the_work_limit_only_on_a_node() {
    let container = create_container(1000, 2000, 1000);
    for function in [AggregateFunction::Max, AggregateFunction::CountDistinct] {
        let aggregates = vec![Aggregate { function, argument: Some(*create_column(2)) }; 40];
        let plan = create_aggregate_plan(&container.schema, vec![*create_column(1)], aggregates);
        assert_work_limit_error(scan_first_page(&container, &compile_plan(&plan).unwrap()));
        let local_scan = CompiledScan::without_work_limit(&plan, Vec::new()).unwrap();
        assert_eq!(scan_first_page(&container, &local_scan).unwrap().statistics.rows_matched, 1000);
    }
}

#[test]
fn a_local_page_ends_with_its_query() {
    let container = create_container(4096, 0, 4096);
    let plan = create_select_plan(&container.schema, create_program_call());
    let scan = CompiledScan::without_work_limit(&plan, vec![load_slow_program()]).unwrap();
    let source = CancellationSource::default();
    let _guard = source.get_flag().apply_to_thread();
    assert!(scan_first_page(&container, &scan).is_ok());
    drop(source);
    assert_eq!(scan_first_page(&container, &scan).unwrap_err().kind, ErrorKind::Unavailable);
}
