//! Values and layouts that pruning and indexes often get wrong, through every access path.

use restow_scan::ComparisonOperator::*;
use restow_scan::*;
use restow_types::*;

use crate::contract::check_plan;
use crate::fixture::*;

/// The same rows with no index, a secondary index and a covering index on one column, each before and after
/// half of the blocks are reclustered and the first rows are appended again.
struct Layouts {
    schema: TableSchema,
    containers: Vec<Container>,
}

impl Layouts {
    /// Each of `blocks` has zones of 3 rows.
    fn new(types: &[ColumnType], key: u32, blocks: &[Vec<Row>]) -> Self {
        let schema = create_schema(types);
        let key = ColumnId(key);
        let included = schema.columns.iter().map(|column| column.id).collect();
        let mut containers = Vec::new();
        for index in [
            None,
            Some(IndexDefinition::Secondary { key }),
            Some(IndexDefinition::Covering { key, included }),
        ] {
            for is_reorganized in [false, true] {
                let mut container = Container::new(1, &schema);
                let (indexed_blocks, later_blocks) =
                    blocks.split_at(blocks.len() - usize::from(is_reorganized));
                indexed_blocks.iter().for_each(|rows| container.append_rows(rows.clone(), 3));
                index.iter().for_each(|index| container.add_index(index, |_| true));
                container.recluster_blocks(|position| is_reorganized && position % 2 == 0, key, 3);
                later_blocks.iter().for_each(|rows| container.append_rows(rows.clone(), 3));
                containers.push(container);
            }
        }
        Self { schema, containers }
    }

    fn for_values(column_type: ColumnType, blocks: &[&[Value]]) -> Self {
        let create_rows = |values: &&[Value]| values.iter().map(|value| vec![Some(value.clone())]).collect();
        Self::new(&[column_type], 1, &blocks.iter().map(create_rows).collect::<Vec<_>>())
    }

    fn compare_column(&self, column_index: usize, operator: ComparisonOperator, value: Value) -> Expression {
        Expression::compare_column(&self.schema.columns[column_index], operator, value)
    }

    /// Checks the rows against the model, bit for bit, and their number against `expected_count`.
    fn check_filter(&self, filter: Expression, expected_count: usize) {
        let plan = create_select_plan(&self.schema, filter);
        for container in self.containers.chunks(1) {
            assert_eq!(
                check_plan(container, &plan, &RunOptions::default()).unwrap().rows.len(),
                expected_count,
                "{plan:?}"
            );
        }
    }
}

#[test]
fn nan_is_above_every_number_whatever_its_sign() {
    for column_type in [ColumnType::Float32, ColumnType::Float64] {
        for nan in [f64::NAN, -f64::NAN] {
            let layouts = Layouts::for_values(column_type.clone(), &[&[3.0, nan, 3.0].map(Value::Float)]);
            let compare = |operator, value| layouts.compare_column(0, operator, Value::Float(value));
            layouts.check_filter(compare(NotEqual, 3.0), 1);
            layouts.check_filter(compare(Greater, 10.0), 1);
            layouts.check_filter(!compare(Less, 10.0), 1);
            layouts.check_filter(compare(Equal, 3.0), 2);
            layouts.check_filter(compare(Equal, -nan), 1);
        }
    }
}

#[test]
fn either_zero_finds_the_other_and_keeps_its_sign() {
    for zero in [0.0, -0.0] {
        let layouts = Layouts::for_values(
            ColumnType::Float64,
            &[&[Value::Float(zero)], &[Value::Float(zero)], &[Value::Float(1.0)]],
        );
        layouts.check_filter(layouts.compare_column(0, Equal, Value::Float(-zero)), 2);
        layouts.check_filter(layouts.compare_column(0, Less, Value::Float(-zero)), 0);
        let values = [-zero, 2.0, 3.0, 4.0, 5.0].map(|value| Some(Value::Float(value))).to_vec();
        layouts.check_filter(Expression::InList { input: create_column(1), values }, 2);
    }
}

#[test]
fn long_strings_are_found_wherever_their_bounds_are_truncated() {
    for prefix_length in (0..70).chain([127, 255]) {
        let prefix = format!("{}\u{10ffff}é", "x".repeat(prefix_length));
        let values = ["a", "b", "c", "d"].map(|suffix| Value::Bytes(format!("{prefix}{suffix}").into()));
        let layouts = Layouts::for_values(ColumnType::String, &[&values[..1], &values[1..3], &values[3..]]);
        layouts.check_filter(layouts.compare_column(0, Equal, values[2].clone()), 1);
        layouts.check_filter(layouts.compare_column(0, Greater, values[1].clone()), 2);
        layouts.check_filter(
            Expression::StartsWith { input: create_column(1), prefix: format!("{prefix}d").into() },
            1,
        );
    }
}

#[test]
fn the_greatest_timestamp_of_a_block_is_found_at_full_precision() {
    const GREATEST: i64 = 1_700_000_000_999_999_999;
    for time_zone in [None, Some("UTC"), Some("Asia/Kathmandu"), Some("-08:00")] {
        let column_type =
            ColumnType::Timestamp { unit: TimeUnit::Nanosecond, time_zone: time_zone.map(Into::into) };
        let layouts = Layouts::for_values(
            column_type,
            &[&[Value::Int(0)], &[GREATEST - 1, GREATEST].map(Value::Int), &[Value::Int(1)]],
        );
        for (operator, expected_count) in [(Equal, 1), (GreaterOrEqual, 1), (Greater, 0), (Less, 3)] {
            layouts.check_filter(layouts.compare_column(0, operator, Value::Int(GREATEST)), expected_count);
        }
    }
}

#[test]
fn a_box_across_the_antimeridian_returns_each_point_once() {
    let longitudes =
        [Some(-180.0), Some(-170.0), Some(0.0), Some(170.0), Some(180.0), Some(999.0), Some(f64::NAN), None];
    let create_block = |latitude: Option<f64>| {
        longitudes.map(|longitude| vec![longitude.map(Value::Float), latitude.map(Value::Float)]).to_vec()
    };
    let mut blocks = [Some(-90.0), Some(90.0), Some(f64::NAN), None].map(create_block).to_vec();
    blocks.insert(1, vec![vec![Some(Value::Float(180.0)), Some(Value::Float(0.0))]; 3000]);
    let layouts = Layouts::new(&[ColumnType::Float64, ColumnType::Float64], 1, &blocks);
    let test_range = |column_index, min, max| {
        let bounds = [(GreaterOrEqual, min), (LessOrEqual, max)];
        Expression::And(
            bounds
                .map(|(operator, value)| layouts.compare_column(column_index, operator, Value::Float(value)))
                .to_vec(),
        )
    };
    let longitude_test = Expression::Or(vec![test_range(0, 170.0, 180.0), test_range(0, -180.0, -170.0)]);
    layouts.check_filter(Expression::And(vec![longitude_test, test_range(1, -90.0, 90.0)]), 3008);
}

#[test]
fn rows_older_than_a_column_are_null_in_it() {
    let old_rows = vec![vec![Some(Value::Int(1))]; 4];
    let new_rows =
        [Some(5), None, Some(6)].map(|value| vec![Some(Value::Int(2)), value.map(Value::Int)]).to_vec();
    let blocks = [old_rows.clone(), old_rows, new_rows.clone(), new_rows.clone(), new_rows];
    let layouts = Layouts::new(&[ColumnType::Int32, ColumnType::Int32], 2, &blocks);
    layouts.check_filter(Expression::IsNull(create_column(2)), 11);
    layouts.check_filter(!Expression::IsNull(create_column(2)), 6);
    layouts.check_filter(layouts.compare_column(1, Equal, Value::Int(5)), 3);
    layouts.check_filter(layouts.compare_column(1, NotEqual, Value::Int(5)), 3);
    layouts.check_filter(layouts.compare_column(1, Greater, Value::Int(0)), 6);
    layouts.check_filter(
        Expression::InList { input: create_column(2), values: vec![Some(Value::Int(6)), None] },
        3,
    );
}

#[test]
fn a_trap_counts_only_on_a_row_that_passes_the_other_conjuncts() {
    let layouts = Layouts::for_values(ColumnType::Int64, &[&[5, 0, 50].map(Value::Int), &[Value::Int(7)]]);
    let call = Expression::Program { program_index: 0, arguments: vec![*create_column(1)] };
    layouts.check_filter(
        Expression::And(vec![call.clone(), layouts.compare_column(0, NotEqual, Value::Int(0))]),
        2,
    );
    layouts
        .check_filter(Expression::Or(vec![call.clone(), layouts.compare_column(0, Equal, Value::Int(0))]), 3);
    let output = ScanOutput::Rows {
        projection: Vec::new(),
        top_k: Some(TopK { sort_keys: Vec::new(), row_count: 1 }),
    };
    let plan = ScanPlan { output, ..create_select_plan(&layouts.schema, call) };
    assert!(
        layouts
            .containers
            .chunks(1)
            .all(|container| check_plan(container, &plan, &RunOptions::default()).is_none())
    );
}

#[test]
fn sums_fail_only_if_the_final_result_overflows() {
    let greatest_decimal = 10i128.pow(38) - 1;
    for (column_type, value, negated) in [
        (ColumnType::Int64, Value::Int(i64::MAX), Value::Int(-i64::MAX)),
        (
            ColumnType::Decimal { precision: 38, scale: 0 },
            Value::Decimal(greatest_decimal),
            Value::Decimal(-greatest_decimal),
        ),
    ] {
        let layouts = Layouts::for_values(column_type, &[&vec![value.clone(); 5], &vec![negated; 4]]);
        let aggregates =
            vec![Aggregate { function: AggregateFunction::Sum, argument: Some(*create_column(1)) }];
        let output = ScanOutput::Aggregates { unnest: None, group_keys: Vec::new(), aggregates, limit: None };
        let plan = ScanPlan { output, ..create_select_plan(&layouts.schema, Expression::from_boolean(true)) };
        let run = |row_count_limit| {
            run_scan(
                &layouts.containers[..1],
                &plan,
                &RunOptions { row_count_limit, ..RunOptions::default() },
            )
        };
        assert_eq!(run(None).unwrap().rows, [[Some(value)]]);
        assert!(run(Some(5)).unwrap_err().message.contains("overflows"));
    }
}
