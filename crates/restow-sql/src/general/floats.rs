//! Applies the float order of invariant I7 to everything that DataFusion compares.
//!
//! DataFusion orders floats by their bits, which is the order of I7 once -0.0 and NaN are canonical. So each
//! compared float is canonicalized, and values that are only passed on keep their bits. Intervals, which it
//! orders field by field, are treated alike.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayData, ArrayRef, make_array};
use arrow::datatypes::{DataType, FieldRef, IntervalUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    AggregateUDF, ColumnarValue, Expr, ExprSchemable, GroupingSet, LogicalPlan, Operator, Projection,
    ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, SortExpr, Volatility,
    WindowFunctionDefinition, lit,
};
use restow_scan::{AggregateFunction, canonicalize_floats};

use super::aggregates::create_exact_aggregate;
use super::expression::{convert_comparison_operator, rewrite_expressions};
use super::functions::normalize_intervals;
use super::nested_extreme::create_nested_extreme;
use super::row_encoding::{ENCODE_ROW, is_encodable_nested_type};
use super::volatility::contains_random;
use crate::scan::parse_aggregate_function;

const COMPARING_FUNCTIONS: [&str; 21] = [
    "array_distinct",
    "array_except",
    "array_has",
    "array_has_all",
    "array_has_any",
    "array_intersect",
    "array_max",
    "array_min",
    "array_position",
    "array_positions",
    "array_remove",
    "array_remove_all",
    "array_remove_n",
    "array_replace",
    "array_replace_all",
    "array_replace_n",
    "array_sort",
    "array_union",
    "greatest",
    "least",
    "map_extract",
];
const SORTING_AGGREGATES: [&str; 2] = ["median", "percentile_cont"];

pub(super) static CANONICAL: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(Canonical(Signature::any(1, Volatility::Immutable)).into()));

#[derive(Debug, PartialEq, Eq, Hash)]
struct Canonical(Signature);

/// Canonicalizes the float expressions of one node, and remembers whether there were any.
struct Canonicalizer<'a> {
    schema: &'a DFSchema,
    is_changed: bool,
}

pub(super) fn apply_float_order(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = rewrite_expressions(plan, |expr, schema| {
        expr.transform_up(|expr| canonicalize_operands(expr, schema))
    })?;
    Ok(plan.transform_up_with_subqueries(|node| rewrite_keys(node).map(Transformed::yes))?.data)
}

/// Canonicalizes the direct operands of `expr` if it compares them.
pub(super) fn canonicalize_operands(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let mut canonicalizer = Canonicalizer { schema, is_changed: false };
    canonicalizer.rewrite_operands(&mut expr)?;
    Ok(Transformed::new_transformed(expr, canonicalizer.is_changed))
}

/// Canonicalizes the keys of a sort, a grouping or a join.
fn rewrite_keys(mut plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite_key = |key: &mut Expr, input: &LogicalPlan| {
        Canonicalizer { schema: input.schema(), is_changed: false }.canonicalize_all([key])
    };
    match &mut plan {
        LogicalPlan::Sort(sort) => Canonicalizer { schema: sort.input.schema(), is_changed: false }
            .rewrite_sort_keys(&mut sort.expr)?,
        // `UNION` finds the repeated rows of a recursive query by their bits.
        LogicalPlan::RecursiveQuery(node) if node.is_distinct => {
            for term in [&mut node.static_term, &mut node.recursive_term] {
                let mut outputs = Vec::new();
                for column in term.schema().columns() {
                    let mut output = Expr::Column(column.clone());
                    if !matches!(output.get_type(term.schema())?, DataType::Interval(_)) {
                        rewrite_key(&mut output, term)?;
                    }
                    outputs.push(output.alias_qualified(column.relation, column.name));
                }
                *term = LogicalPlan::Projection(Projection::try_new(outputs, term.clone())?).into();
            }
        }
        LogicalPlan::Aggregate(aggregate) => {
            for key in aggregate.group_expr.iter_mut().flat_map(list_group_keys) {
                let name = NamePreserver::new_for_projection().save(key);
                let mut canonical_key = key.clone().unalias();
                rewrite_key(&mut canonical_key, &aggregate.input)?;
                *key = name.restore(canonical_key);
            }
        }
        LogicalPlan::Join(join) => {
            for (left, right) in &mut join.on {
                rewrite_key(left, &join.left)?;
                rewrite_key(right, &join.right)?;
            }
        }
        LogicalPlan::AsOfJoin(join) => {
            let condition = &mut join.match_condition;
            let pairs = join.on.iter_mut().map(|(left, right)| (left, right));
            for (left, right) in pairs.chain([(&mut condition.left, &mut condition.right)]) {
                rewrite_key(left, &join.left)?;
                rewrite_key(right, &join.right)?;
            }
        }
        _ => {}
    }
    Ok(plan)
}

fn list_group_keys(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::GroupingSet(GroupingSet::Rollup(keys) | GroupingSet::Cube(keys)) => keys.iter_mut().collect(),
        Expr::GroupingSet(GroupingSet::GroupingSets(sets)) => sets.iter_mut().flatten().collect(),
        _ => vec![expr],
    }
}

impl Canonicalizer<'_> {
    fn rewrite_operands(&mut self, expr: &mut Expr) -> Result<()> {
        match expr {
            Expr::BinaryExpr(binary)
                if convert_comparison_operator(binary.op).is_some()
                    || matches!(binary.op, Operator::IsDistinctFrom | Operator::IsNotDistinctFrom) =>
            {
                self.canonicalize_all([&mut *binary.left, &mut *binary.right])
            }
            Expr::InList(in_list) => {
                self.canonicalize_all(in_list.list.iter_mut().chain([&mut *in_list.expr]))
            }
            Expr::Case(case) => match &mut case.expr {
                Some(subject) => {
                    let values = case.when_then_expr.iter_mut().map(|(value, _)| &mut **value);
                    self.canonicalize_all(values.chain([&mut **subject]))
                }
                None => Ok(()),
            },
            Expr::ScalarFunction(call) if COMPARING_FUNCTIONS.contains(&call.name()) => {
                self.canonicalize_all(&mut call.args)
            }
            Expr::ScalarFunction(call) if call.name() == "nullif" => self.rewrite_nullif(expr),
            Expr::AggregateFunction(call) => {
                self.rewrite_aggregate(&mut call.func, &mut call.params.args, call.params.distinct)?;
                self.rewrite_sort_keys(&mut call.params.order_by)
            }
            Expr::WindowFunction(call) => {
                if let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun {
                    self.rewrite_aggregate(function, &mut call.params.args, call.params.distinct)?;
                }
                self.rewrite_sort_keys(&mut call.params.order_by)?;
                self.canonicalize_all(&mut call.params.partition_by)
            }
            _ => Ok(()),
        }
    }

    fn rewrite_sort_keys(&mut self, keys: &mut [SortExpr]) -> Result<()> {
        for key in keys {
            self.canonicalize_all([&mut key.expr])?;
            // Arrow applies `NULLS FIRST` and `NULLS LAST` to the elements too.
            if key.nulls_first == key.asc
                && key.expr.get_type(self.schema).is_ok_and(|it| is_encodable_nested_type(&it))
            {
                key.expr = ENCODE_ROW.call(vec![std::mem::take(&mut key.expr)]);
                self.is_changed = true;
            }
        }
        Ok(())
    }

    /// `nullif` both compares its first argument and returns it, so only a second call sees it canonical.
    fn rewrite_nullif(&mut self, expr: &mut Expr) -> Result<()> {
        let Expr::ScalarFunction(call) = expr else { return Ok(()) };
        let Some(value) = call.args.first().cloned() else { return Ok(()) };
        self.canonicalize_all(&mut call.args)?;
        if self.is_changed && !contains_random(&value) {
            *expr = datafusion::logical_expr::when(expr.clone().is_not_null(), value).end()?;
        }
        Ok(())
    }

    fn rewrite_aggregate(
        &mut self,
        function: &mut Arc<AggregateUDF>,
        arguments: &mut [Expr],
        is_distinct: bool,
    ) -> Result<()> {
        match parse_aggregate_function(function.name()) {
            // DataFusion's own implementations skip NaN in some groupings and keep it in others.
            Some(extreme @ (AggregateFunction::Min | AggregateFunction::Max)) => {
                let Some(argument) = arguments.first() else { return Ok(()) };
                if argument.get_type(self.schema).is_ok_and(|data_type| is_encodable_nested_type(&data_type))
                {
                    *function = create_nested_extreme(extreme == AggregateFunction::Min);
                    self.is_changed = true;
                }
                if !argument.get_type(self.schema).is_ok_and(|data_type| data_type.is_floating()) {
                    return self.canonicalize_all(arguments);
                }
                *function = create_exact_aggregate(extreme);
                self.is_changed = true;
                Ok(())
            }
            _ if is_distinct && function.name() == "count" => {
                self.canonicalize_all(&mut *arguments)?;
                for argument in arguments {
                    if argument.get_type(self.schema).is_ok_and(|it| is_encodable_nested_type(&it)) {
                        *argument = ENCODE_ROW.call(vec![std::mem::take(argument)]);
                        self.is_changed = true;
                    }
                }
                Ok(())
            }
            _ if is_distinct || SORTING_AGGREGATES.contains(&function.name()) => {
                self.canonicalize_all(arguments)
            }
            _ => Ok(()),
        }
    }

    fn canonicalize_all<'e>(&mut self, operands: impl IntoIterator<Item = &'e mut Expr>) -> Result<()> {
        for operand in operands {
            if operand.get_type(self.schema).is_ok_and(|data_type| needs_canonical_form(&data_type)) {
                *operand = match std::mem::take(operand) {
                    Expr::Literal(value, _) => lit(canonicalize_scalar(&value)?),
                    other => CANONICAL.call(vec![other]),
                };
                self.is_changed = true;
            }
        }
        Ok(())
    }
}

fn needs_canonical_form(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::ListView(item)
        | DataType::LargeListView(item)
        | DataType::Map(item, _) => needs_canonical_form(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| needs_canonical_form(field.data_type())),
        DataType::Dictionary(_, values) => needs_canonical_form(values),
        DataType::Interval(IntervalUnit::MonthDayNano) => true,
        _ => data_type.is_floating(),
    }
}

/// Also canonicalizes the floats inside lists, structs and maps.
pub(super) fn canonicalize_array(array: &ArrayRef) -> Result<ArrayRef> {
    if *array.data_type() == DataType::Interval(IntervalUnit::MonthDayNano) {
        return normalize_intervals(array);
    }
    if array.data_type().is_floating() || !needs_canonical_form(array.data_type()) {
        return Ok(canonicalize_floats(array));
    }
    let data = array.to_data();
    let canonicalize_child =
        |child: &ArrayData| Ok(canonicalize_array(&make_array(child.clone()))?.to_data());
    let children = data.child_data().iter().map(canonicalize_child).collect::<Result<_>>()?;
    Ok(make_array(data.into_builder().child_data(children).build()?))
}

fn canonicalize_scalar(value: &ScalarValue) -> Result<ScalarValue> {
    ScalarValue::try_from_array(&canonicalize_array(&value.to_array()?)?, 0)
}

impl ScalarUDFImpl for Canonical {
    fn name(&self) -> &str {
        "canonical"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(call.arg_fields[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(match &call.args[0] {
            ColumnarValue::Array(array) => ColumnarValue::Array(canonicalize_array(array)?),
            ColumnarValue::Scalar(value) => ColumnarValue::Scalar(canonicalize_scalar(value)?),
        })
    }
}
