//! Malformed and oversized requests are rejected with `InvalidInput`.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_format::{BlockCache, SOURCE_BLOCK_COLUMN};
use restow_scan::*;
use restow_types::*;

use crate::fixture::*;
use crate::generator::Generator;

fn create_test_schema() -> TableSchema {
    create_schema(&[ColumnType::Int64, ColumnType::String])
}

fn assert_rejected(plan: &ScanPlan, expected_text: &str) {
    let error =
        CompiledScan::new(plan, Vec::new()).err().unwrap_or_else(|| panic!("accepted: {expected_text}"));
    assert!(error.kind == ErrorKind::InvalidInput && error.message.contains(expected_text), "{error:?}");
}

#[test]
fn deeply_nested_bytes_do_not_overflow_the_stack() {
    let negation = serialize(&!Expression::from_boolean(true));
    let nest =
        |depth: usize| deserialize::<Expression>(&[&vec![negation[0]; depth - 1], &negation[1..]].concat());
    assert_eq!(nest(1_000_000).unwrap_err().kind, ErrorKind::InvalidInput);
    let deepest = nest(MAX_EXPRESSION_DEPTH).unwrap();
    assert!(compile_plan(&create_select_plan(&create_test_schema(), deepest.clone())).is_ok());
    assert_rejected(&create_select_plan(&create_test_schema(), !deepest), "levels of nesting");
}

#[test]
fn an_oversized_plan_is_rejected_by_both_sender_and_receiver() {
    let filter = Expression::StartsWith { input: create_column(2), prefix: vec![b'x'; 5 << 20] };
    let plan = create_select_plan(&create_test_schema(), filter);
    assert_rejected(&plan, "bytes and the limit");
    assert_eq!(deserialize::<ScanPlan>(&serialize(&plan)).unwrap_err().kind, ErrorKind::InvalidInput);
}

#[test]
fn invalid_filters_are_rejected() {
    let schema = create_test_schema();
    let operator = ComparisonOperator::Less;
    let is_null = |input| Expression::IsNull(Box::new(input));
    for (filter, expected_text) in [
        (*create_column(1), "a condition does not apply"),
        (Expression::IsNull(create_column(9)), "column 9"),
        (Expression::IsNull(create_column(SOURCE_BLOCK_COLUMN.0)), "not among its columns"),
        (
            Expression::Compare { operator, left: create_column(1), right: create_column(2) },
            "cast one of them",
        ),
        (Expression::compare_column(&schema.columns[0], operator, Value::Float(1.0)), "Float(1.0)"),
        (Expression::And(vec![Expression::from_boolean(true); 5000]), "expression nodes"),
        (Expression::InList { input: create_column(1), values: vec![None; 200_000] }, "IN lists"),
        (
            Expression::Like { input: create_column(2), pattern: "%_".repeat(9000), ignore_case: true },
            "LIKE patterns",
        ),
        (Expression::StartsWith { input: create_column(1), prefix: Vec::new() }, "prefix test"),
        (is_null(Expression::Cast { input: create_column(2), column_type: ColumnType::Int8 }), "a cast"),
        (is_null(Expression::TimeBucket { input: create_column(1), width: 1, origin: 0 }), "time bucket"),
        (Expression::Program { program_index: 0, arguments: Vec::new() }, "0 programs"),
    ] {
        assert_rejected(&create_select_plan(&schema, filter), expected_text);
    }
}

#[test]
fn invalid_outputs_are_rejected() {
    let aggregate = |function, argument, count| ScanOutput::Aggregates {
        unnest: None,
        group_keys: Vec::new(),
        aggregates: vec![Aggregate { function, argument }; count],
        limit: None,
    };
    let top_k = Some(TopK { sort_keys: Vec::new(), row_count: u64::MAX });
    for (output, expected_text) in [
        (ScanOutput::Rows { projection: vec![ColumnId(1); 2], top_k: None }, "twice"),
        (ScanOutput::Rows { projection: Vec::new(), top_k }, "row limit"),
        (aggregate(AggregateFunction::Sum, None, 1), "needs an argument"),
        (aggregate(AggregateFunction::Sum, Some(*create_column(2)), 1), "sum does not apply"),
        (aggregate(AggregateFunction::Count, None, 0), "needs a group key"),
        (aggregate(AggregateFunction::Count, None, 1000), "1000 aggregates"),
        (
            ScanOutput::Aggregates {
                unnest: None,
                group_keys: vec![*create_column(1); 33],
                aggregates: Vec::new(),
                limit: None,
            },
            "33 group keys",
        ),
    ] {
        assert_rejected(
            &ScanPlan { output, ..create_select_plan(&create_test_schema(), Expression::from_boolean(true)) },
            expected_text,
        );
    }
}

#[test]
fn a_request_that_does_not_fit_the_container_is_rejected() {
    let mut container = Container::new(0, &create_test_schema());
    container.append_rows(vec![vec![Some(Value::Int(1)), None]], 1);
    let target =
        ScanTarget::new(container.id, &container.manifest, &container.store, restow_scan::DeletedRows::NONE);
    let cache = ScanCache::new(Arc::new(BlockCache::new(1 << 20)));
    for (schema, target, expected_text) in [
        (create_schema(&[ColumnType::Date]), target, "stored as Int64"),
        (
            create_test_schema(),
            ScanTarget { stripe: Stripe { index: 0, count: 0 }, ..target },
            "does not exist",
        ),
        (
            create_test_schema(),
            ScanTarget { cursor: deserialize(&[9, 0, 0]).unwrap(), ..target },
            "past the end",
        ),
    ] {
        let scan = compile_plan(&create_select_plan(&schema, Expression::from_boolean(true))).unwrap();
        let error = scan.scan_page(&[target], &cache, &PageOptions::default()).unwrap_err();
        assert!(error.kind == ErrorKind::InvalidInput && error.message.contains(expected_text), "{error:?}");
    }
}

#[test]
fn plans_with_mutated_bytes_run_or_are_rejected() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut run_count = 0;
    for seed in 0..20 {
        let mut generator = Generator::new(seed);
        let containers = generator.generate_containers();
        for _ in 0..1000 {
            let mut bytes = serialize(&generator.generate_plan());
            let position = random.random_range(0..bytes.len());
            bytes[position] = if random.random() { random.random() } else { random.random_range(0..16) };
            match deserialize(&bytes).and_then(|plan| run_scan(&containers, &plan, &RunOptions::default())) {
                Ok(_) => run_count += 1,
                Err(error) => assert_eq!(error.kind, ErrorKind::InvalidInput, "{error}"),
            }
        }
    }
    assert!(run_count > 1000, "only {run_count} mutated plans were valid");
}
