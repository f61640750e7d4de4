//! A repeated filter skips zones without a match, and no earlier scan shortens an answer.

use std::sync::Arc;
use std::time::Duration;

use restow_format::{BlockCache, RowIdBitmap};
use restow_sandbox::{Program, convert_to_binary};
use restow_scan::*;
use restow_types::*;

use crate::fixture::*;

const ROW_COUNT: i64 = 3200;
const ZONE_ROWS: u64 = 100;

/// One block of 32 zones. Bounds prune nothing, and each value of either column is in one row.
fn create_container(id: u32) -> Container {
    let mut container = Container::new(id, &create_schema(&[ColumnType::Int64, ColumnType::Int64]));
    let create_row =
        |row: i64| [row % 100 * 32 + row / 100, row * 7919 % ROW_COUNT].map(|value| Some(Value::Int(value)));
    container.append_rows((0..ROW_COUNT).map(|row| create_row(row).to_vec()).collect(), ZONE_ROWS as usize);
    container
}

fn create_program(remainder: i64) -> Arc<Program> {
    let source = format!(
        r#"(module (func (export "filter") (param i64) (result i32)
            (i64.eq (i64.rem_s (local.get 0) (i64.const 1000)) (i64.const {remainder}))))"#
    );
    Program::load(&convert_to_binary(source.as_bytes()).unwrap()).unwrap()
}

struct Scanner {
    container: Container,
    cache: ScanCache,
    plan: ScanPlan,
    program: Arc<Program>,
    options: PageOptions,
    row_count_limit: Option<u64>,
    deleted_rows: DeletedRows,
}

impl Scanner {
    /// The filter matches the four rows whose first column ends in 031, which are in four zones.
    fn new() -> Self {
        let container = create_container(0);
        let filter = Expression::Program { program_index: 0, arguments: vec![*create_column(1)] };
        Self {
            plan: create_select_plan(&container.schema, filter),
            container,
            cache: ScanCache::new(Arc::new(BlockCache::new(1 << 20))),
            program: create_program(31),
            options: PageOptions { max_duration: Duration::MAX, ..PageOptions::default() },
            row_count_limit: None,
            deleted_rows: DeletedRows::default(),
        }
    }

    /// Returns the rows matched and the zones read by the first page.
    fn scan_page(&self) -> (u64, u64) {
        let Container { id, manifest, store, .. } = &self.container;
        let target = ScanTarget {
            row_count_limit: self.row_count_limit,
            ..ScanTarget::new(*id, manifest, store, &self.deleted_rows)
        };
        let scan = CompiledScan::new(&self.plan, vec![self.program.clone()]).unwrap();
        let statistics = scan.scan_page(&[target], &self.cache, &self.options).unwrap().statistics;
        (statistics.rows_matched, statistics.zones_read)
    }
}

#[test]
fn a_repeated_filter_reads_only_the_zones_with_a_match_unless_the_cache_is_off() {
    let mut scanner = Scanner::new();
    assert_eq!([scanner.scan_page(), scanner.scan_page()], [(4, 32), (4, 4)]);
    scanner.options.use_filter_cache = false;
    assert_eq!(scanner.scan_page(), (4, 32));
    scanner.options.use_filter_cache = true;
    scanner.plan.use_pruning = false;
    assert_eq!(scanner.scan_page(), (4, 32));
}

#[test]
fn an_old_version_and_an_abandoned_page_record_only_what_they_tested_whole() {
    let mut scanner = Scanner::new();
    // The limit falls inside zone 7, before its matching row.
    scanner.row_count_limit = Some(7 * ZONE_ROWS + 10);
    assert_eq!(scanner.scan_page().0, 0);
    scanner.row_count_limit = None;
    for options in [
        PageOptions { max_duration: Duration::ZERO, ..PageOptions::default() },
        PageOptions { max_bytes: 1, ..PageOptions::default() },
    ] {
        let whole_options = std::mem::replace(&mut scanner.options, options);
        assert!(scanner.scan_page().0 < 4);
        scanner.options = whole_options;
    }
    assert_eq!(scanner.scan_page().0, 4);
}

#[test]
fn a_zone_is_recorded_beside_deletions_unless_a_deleted_row_may_match() {
    let mut scanner = Scanner::new();
    // Row 732 matches, and row 0 does not.
    scanner.deleted_rows = DeletedRows::from(&RowIdBitmap::from_iter([0, 732]));
    assert_eq!([scanner.scan_page(), scanner.scan_page()], [(3, 32), (3, 5)]);
    scanner.deleted_rows = DeletedRows::default();
    assert_eq!([scanner.scan_page(), scanner.scan_page()], [(4, 5), (4, 4)]);
}

#[test]
fn a_limit_does_not_hide_the_rows_past_its_bound() {
    let mut scanner = Scanner::new();
    let column = scanner.container.schema.columns[1].clone();
    scanner.plan.filter =
        Some(Expression::compare_column(&column, ComparisonOperator::Less, Value::Int(1600)));
    let sort_keys =
        vec![SortKey { expression: Expression::Column(column.id), descending: false, nulls_first: false }];
    let limited = ScanOutput::Rows { projection: Vec::new(), top_k: Some(TopK { sort_keys, row_count: 1 }) };
    let whole = std::mem::replace(&mut scanner.plan.output, limited);
    assert!(scanner.scan_page().0 < 1600);
    scanner.plan.output = whole;
    assert_eq!(scanner.scan_page().0, 1600);
}

#[test]
fn swapped_names_another_program_and_equal_bytes_elsewhere_share_no_entry() {
    let mut scanner = Scanner::new();
    scanner.scan_page();
    scanner.program = create_program(32);
    assert_eq!(scanner.scan_page(), (4, 32));
    let [first, second] = &mut scanner.plan.columns[..] else { unreachable!() };
    std::mem::swap(&mut first.name, &mut second.name);
    scanner.plan.filter = Some(Expression::Program { program_index: 0, arguments: vec![*create_column(2)] });
    assert_eq!(scanner.scan_page(), (4, 32));

    scanner.plan.filter = Some(Expression::Program { program_index: 0, arguments: vec![*create_column(0)] });
    scanner.scan_page();
    scanner.container = create_container(1);
    assert_eq!(scanner.scan_page().1, 32);
}
