//! The paths that only large inputs take: batches across zones, tiles, few groups and shared dictionaries.

use std::time::Duration;

use restow_scan::ArithmeticOperator::*;
use restow_scan::ComparisonOperator::*;
use restow_scan::*;
use restow_types::*;

use crate::contract::check_plan;
use crate::fixture::*;

const BLOCK_ROWS: i64 = 4500;
const FLOAT: u32 = 1;
const SMALL_INTEGER: u32 = 2;
const INTEGER: u32 = 3;
const COUNTRY: u32 = 4;
const SESSION: u32 = 5;
const REQUEST: u32 = 6;

fn create_row(row: i64) -> Row {
    let hash = row.wrapping_mul(0x1e37_79b9_7f4a_7c15) >> 8;
    let specials = [f64::NAN, -0.0, f64::INFINITY, f64::NEG_INFINITY];
    // Only the first block has the values that stand for "no key" in a table of extremes.
    let float =
        if row < 400 && row % 100 == 3 { specials[row as usize / 100] } else { (hash % 500) as f64 / 10.0 };
    let integer = [i64::MIN, i64::MAX].get(row as usize).copied().unwrap_or(hash);
    let create_string = |text: String| Value::Bytes(text.into());
    vec![
        (row % 37 > 0).then_some(Value::Float(float)),
        (row % 11 > 0).then_some(Value::Int(hash % 50)),
        // Every row of one country is null here.
        (hash % 7 != 6).then_some(Value::Int(integer)),
        (row % 101 > 0).then(|| create_string(format!("country-{}", hash % 7))),
        (row % 53 > 0).then(|| create_string(format!("session-{}", row % 1300 * 7919))),
        Some(create_string(format!("request/{hash:x}é"))),
    ]
}

/// Returns one container, with blocks of small zones, of medium zones and of one zone.
fn create_containers() -> [Container; 1] {
    use ColumnType::*;
    let mut container = Container::new(0, &create_schema(&[Float64, Int16, Int64, String, String, String]));
    for (block, zone_rows) in [(0, 50), (1, 700), (2, BLOCK_ROWS as usize)] {
        container
            .append_rows((block * BLOCK_ROWS..(block + 1) * BLOCK_ROWS).map(create_row).collect(), zone_rows);
    }
    [container]
}

/// Checks `plan` in one page, and in so many that later pages find cached segments. Returns its row count.
fn check_in_pages(containers: &[Container], plan: &ScanPlan) -> usize {
    let whole = PageOptions { max_duration: Duration::MAX, ..PageOptions::default() };
    let [row_count, _] = [whole.clone(), PageOptions { max_bytes: 3000, ..whole }].map(|page| {
        check_plan(containers, plan, &RunOptions { page, ..RunOptions::default() }).unwrap().rows.len()
    });
    row_count
}

fn combine(left: Expression, operator: ArithmeticOperator, right: Expression) -> Expression {
    Expression::Arithmetic { operator, left: left.into(), right: right.into() }
}

fn create_float(value: f64) -> Expression {
    Expression::Literal { value: Some(Value::Float(value)), column_type: ColumnType::Float64 }
}

#[test]
fn trees_of_float_arithmetic_match_the_model() {
    let containers = create_containers();
    let float = || *create_column(FLOAT);
    let cast = || Expression::Cast { input: create_column(SMALL_INTEGER), column_type: ColumnType::Float64 };
    let absolute = Expression::Function { function: NumericFunction::Abs, input: cast().into() };
    let trees = [
        combine(combine(float(), Add, combine(cast(), Multiply, create_float(0.3))), Subtract, cast()),
        combine(create_float(2.0), Subtract, combine(float(), Divide, cast())),
        combine(
            combine(cast(), Remainder, float()),
            Divide,
            combine(absolute, Subtract, combine(cast(), Multiply, cast())),
        ),
    ];
    for tree in trees {
        for (operator, bound) in [(Greater, 0.0), (GreaterOrEqual, -0.0), (Less, 0.0), (LessOrEqual, -0.001)]
        {
            let filter = Expression::Compare {
                operator,
                left: tree.clone().into(),
                right: create_float(bound).into(),
            };
            let output =
                ScanOutput::Rows { projection: vec![ColumnId::ROW_ID, ColumnId(SESSION)], top_k: None };
            let plan = ScanPlan { output, ..create_select_plan(&containers[0].schema, filter) };
            assert!(check_in_pages(&containers, &plan) > 100);
        }
    }
}

#[test]
fn aggregates_of_few_and_many_groups_match_the_model() {
    use AggregateFunction::*;
    let containers = create_containers();
    let schema = &containers[0].schema;
    let functions =
        [(Count, FLOAT), (Min, FLOAT), (Max, FLOAT), (Sum, FLOAT), (Min, INTEGER), (Max, INTEGER)];
    let aggregates =
        functions.map(|(function, column)| Aggregate { function, argument: Some(*create_column(column)) });
    for keys in [&[COUNTRY][..], &[SESSION], &[SMALL_INTEGER, COUNTRY]] {
        let group_keys = keys.iter().map(|key| *create_column(*key)).collect();
        let filter = Expression::compare_column(&schema.columns[1], NotEqual, Value::Int(4));
        let output =
            ScanOutput::Aggregates { unnest: None, group_keys, aggregates: aggregates.to_vec(), limit: None };
        assert!(
            check_in_pages(&containers, &ScanPlan { output, ..create_select_plan(schema, filter) }) >= 14
        );
    }
}

#[test]
fn string_keys_are_found_in_shared_dictionaries_and_compressed_chunks() {
    let containers = create_containers();
    for (column, key_count, expected_count) in
        [(SESSION, 1, 11), (SESSION, 40, 404), (REQUEST, 3, 3), (REQUEST, 40, 40)]
    {
        let values =
            (0..key_count).map(|index| create_row(1 + index * 331)[column as usize - 1].clone()).collect();
        let filter = Expression::InList { input: create_column(column), values };
        let row_count = check_in_pages(&containers, &create_select_plan(&containers[0].schema, filter));
        assert!(row_count.abs_diff(expected_count) <= expected_count / 10, "{row_count} rows");
    }
}
