//! Finds the outputs of a query that have the type JSON, and the documents that need no validation.
//!
//! Inside a plan, JSON is plain text: DataFusion carries a field's metadata through casts and functions that change its
//! meaning, and loses it in others.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use restow_types::LogicalType;

use super::functions::LABEL;
use super::json_functions::{
    CAST_TO_JSON, JSON_VALUE, TRY_CAST_TO_JSON, find_checked_name, find_unchecked_function,
};
use super::provider::ScanProvider;

/// They return a value of their first argument.
const SELECTING_FUNCTIONS: [&str; 12] = [
    LABEL,
    "any_value",
    "arg_max",
    "arg_min",
    "first_value",
    "lag",
    "last_value",
    "lead",
    "max",
    "min",
    "nth_value",
    "nullif",
];

/// Lets the functions that read a value of the type JSON skip its validation. `plan` has not been optimized.
pub(super) fn skip_validations(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite_node = |node: LogicalPlan| {
        let mut has_call = false;
        node.apply_expressions(|expr| {
            has_call |= expr.exists(|it| {
                Ok(matches!(it, Expr::ScalarFunction(call) if find_unchecked_function(call.name()).is_some()))
            })?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        // The name of a column can occur in both inputs of a join.
        let ([input], true) = (&node.inputs()[..], has_call) else { return Ok(Transformed::no(node)) };
        let schema = input.schema().clone();
        let inputs = [(&*schema, list_json_outputs(input))];
        let replace_call = |expr| match expr {
            Expr::ScalarFunction(call)
                if let Some(function) = find_unchecked_function(call.name())
                    && call.args.first().is_some_and(|document| is_json(document, &inputs)) =>
            {
                Ok(Transformed::yes(function.call(call.args)))
            }
            _ => Ok(Transformed::no(expr)),
        };
        node.map_expressions(|expr| expr.transform_up(replace_call))
    };
    Ok(plan.transform_up_with_subqueries(rewrite_node)?.data)
}

/// Returns the indexes of the JSON outputs of `plan`, which has not been optimized.
pub(super) fn list_json_outputs(plan: &LogicalPlan) -> Vec<usize> {
    let inputs =
        Vec::from_iter(plan.inputs().into_iter().map(|input| (&**input.schema(), list_json_outputs(input))));
    let select_outputs = |exprs: &mut dyn Iterator<Item = &Expr>, first_index: usize| {
        Vec::from_iter(
            exprs.zip(first_index..).filter(|(expr, _)| is_json(expr, &inputs)).map(|(_, index)| index),
        )
    };
    match plan {
        LogicalPlan::TableScan(_) => {
            let columns = ScanProvider::find_in_plan(plan)
                .into_iter()
                .flat_map(|it| &it.scan.table.get_schema().columns);
            columns
                .zip(0..)
                .filter(|(column, _)| column.logical_type == Some(LogicalType::Json))
                .map(|(_, index)| index)
                .collect()
        }
        LogicalPlan::Projection(node) => select_outputs(&mut node.expr.iter(), 0),
        LogicalPlan::Distinct(Distinct::On(node)) => select_outputs(&mut node.select_expr.iter(), 0),
        LogicalPlan::Aggregate(node) => {
            let first_index = node.schema.fields().len() - node.aggr_expr.len();
            [
                select_outputs(&mut node.group_expr.iter(), 0),
                select_outputs(&mut node.aggr_expr.iter(), first_index),
            ]
            .concat()
        }
        LogicalPlan::Window(node) => {
            let calls = select_outputs(&mut node.window_expr.iter(), node.input.schema().fields().len());
            [inputs[0].1.clone(), calls].concat()
        }
        LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Subquery(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::RecursiveQuery(_) => {
            let is_common = |index: &usize| inputs.iter().all(|(_, indexes)| indexes.contains(index));
            inputs.first().into_iter().flat_map(|(_, indexes)| indexes).copied().filter(is_common).collect()
        }
        _ => {
            let find_output = |schema: &DFSchema, index: usize| {
                plan.schema().maybe_index_of_column(&schema.qualified_field(index).into())
            };
            inputs
                .iter()
                .flat_map(|(schema, indexes)| indexes.iter().filter_map(|index| find_output(schema, *index)))
                .collect()
        }
    }
}

/// `inputs` has the schema and the JSON columns of each input.
fn is_json(expr: &Expr, inputs: &[(&DFSchema, Vec<usize>)]) -> bool {
    let selects_json = |name: &str, arguments: &[Expr]| {
        SELECTING_FUNCTIONS.contains(&name) && arguments.first().is_some_and(|first| is_json(first, inputs))
    };
    let has_only_json = |values: &mut dyn Iterator<Item = &Expr>| {
        let mut values = values.filter(|value| value.as_literal() != Some(&ScalarValue::Null)).peekable();
        values.peek().is_some() && values.all(|value| is_json(value, inputs))
    };
    match expr {
        Expr::Alias(alias) => is_json(&alias.expr, inputs),
        Expr::Column(column) => inputs.iter().any(|(schema, indexes)| {
            !indexes.is_empty()
                && schema.maybe_index_of_column(column).is_some_and(|index| indexes.contains(&index))
        }),
        Expr::ScalarFunction(call) => match find_checked_name(call.name()).unwrap_or(call.name()) {
            CAST_TO_JSON | JSON_VALUE | TRY_CAST_TO_JSON => true,
            "coalesce" => has_only_json(&mut call.args.iter()),
            name => selects_json(name, &call.args),
        },
        Expr::AggregateFunction(call) => selects_json(call.func.name(), &call.params.args),
        // A third argument is a default value, which can be any text.
        Expr::WindowFunction(call) => {
            call.params.args.len() < 3 && selects_json(call.fun.name(), &call.params.args)
        }
        Expr::Case(case) => has_only_json(
            &mut case.when_then_expr.iter().map(|(_, value)| &**value).chain(case.else_expr.as_deref()),
        ),
        Expr::ScalarSubquery(query) => list_json_outputs(&query.subquery).contains(&0),
        _ => false,
    }
}
