//! Chooses the type that several operands share, where DataFusion's choice would lose values.
//!
//! DataFusion would convert floats to decimals, which fails on NaN, integers to `REAL`, which rounds, and dates
//! and text to nanoseconds, which end in the year 2262. A fraction such as `0.5` takes the type of the others.

use std::ops::Deref;
use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, IntervalUnit, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, NullEquality, Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr_rewriter::coerce_plan_expr_for_schema;
use datafusion::logical_expr::type_coercion::binary::type_union_resolution;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator, Projection, Union,
    Values, cast, try_cast,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use super::arithmetic::{MAX_INTEGER_SCALE, convert_type};
use super::expression::convert_comparison_operator;
use super::functions::{
    COMPARE_VALUES, EPOCH_NANOSECONDS, INTERVAL_LENGTH, MATCH_REAL, TO_WIDE_INTEGER, WIDE_INTEGER,
    call_function, count_digits, has_nanoseconds,
};
use super::leaf_types::{contains_type, convert_leaves_beside, replace_leaf_types};
use super::null_safe_joins::move_keys_to_filter;
use super::number_origins::{
    DECLARED_CAST, INFERRED_CAST, Origin, Origins, create_named_cast, get_element_type, replace_element_type,
};
use super::subqueries::is_volatile;
use super::text_operands::{
    Usage, convert_numbers_beside_text, convert_operands_beside_text, parse_exact_number,
};
use crate::constant::is_encoded_binary;
use crate::time_zone::is_utc;

/// Functions whose arguments all get one type.
pub(super) const UNIFYING_FUNCTIONS: [&str; 6] =
    ["coalesce", "greatest", "least", "make_array", "nullif", "nvl"];

/// [`MATCH_REAL`] tests each row against each of its literals.
const MAX_MATCHED_LITERALS: usize = 64;

/// One of several values that get a common type.
struct Operand<'a> {
    expr: &'a mut Expr,
    data_type: DataType,
    origin: Origin,
    /// For a struct or a map, `data_type` with `Null` in place of each `DOUBLE` that may be a fraction.
    type_without_fractions: Option<DataType>,
}

impl<'a> Operand<'a> {
    fn new(expr: &'a mut Expr, schema: &DFSchema, origins: &Origins) -> Result<Self> {
        let data_type = expr.get_type(schema)?;
        let origin = match get_element_type(&data_type) {
            DataType::Float64 | DataType::Map(..) | DataType::Struct(_) => origins.find_origin(expr, schema),
            _ => Origin::for_type(&data_type),
        };
        let has_fields = get_element_type(&data_type).is_nested();
        let type_without_fractions =
            has_fields.then(|| remove_fractions(expr, schema, origins)).transpose()?;
        Ok(Self { expr, data_type, origin, type_without_fractions })
    }
}

/// Returns the type of `expr` with `Null` in place of each `DOUBLE` that may be a fraction.
fn remove_fractions(expr: &Expr, schema: &DFSchema, origins: &Origins) -> Result<DataType> {
    let data_type = expr.get_type(schema)?;
    if let (Expr::ScalarFunction(call), DataType::Struct(fields)) = (expr, &data_type)
        && matches!(call.name(), "named_struct" | "struct")
    {
        let step = if call.name() == "struct" { 1 } else { 2 };
        let values = call.args.iter().skip(step - 1).step_by(step);
        let convert_field = |(field, value): (&FieldRef, _)| {
            Ok(Field::new(field.name(), remove_fractions(value, schema, origins)?, true))
        };
        return Ok(DataType::Struct(fields.iter().zip(values).map(convert_field).collect::<Result<_>>()?));
    }
    // Any other struct has one origin for all its fields.
    if !get_element_type(&data_type).is_nested() && origins.find_origin(expr, schema) > Origin::Inferred {
        return Ok(data_type);
    }
    Ok(replace_leaf_types(&data_type, &[], |leaf, _| (*leaf == DataType::Float64).then_some(DataType::Null)))
}

/// Gives the branches of a set operation or a recursive query their common types.
pub(super) fn unify_branches(plan: LogicalPlan, origins: &Origins) -> Result<Transformed<LogicalPlan>> {
    let union = match plan {
        LogicalPlan::Union(union) => union,
        LogicalPlan::Join(mut join) if join.null_equality == NullEquality::NullEqualsNull => {
            widen_left_keys(&mut join, origins)?;
            let has_one_type = |(left, right): &(Expr, Expr)| {
                left.get_type(join.left.schema()).ok() == right.get_type(join.right.schema()).ok()
            };
            let is_typed = join.filter.is_none() && join.on.iter().all(has_one_type);
            let plan = LogicalPlan::Join(join);
            return Ok(if is_typed { Transformed::yes(plan) } else { move_keys_to_filter(plan) });
        }
        LogicalPlan::RecursiveQuery(mut node) => {
            let term = Arc::unwrap_or_clone(node.recursive_term);
            node.recursive_term = Arc::new(coerce_plan_expr_for_schema(term, node.static_term.schema())?);
            return Ok(Transformed::yes(LogicalPlan::RecursiveQuery(node)));
        }
        _ => return Ok(Transformed::no(plan)),
    };
    let mut branches: Vec<_> = union.inputs.iter().map(|input| list_outputs(input)).collect();
    let branch_origins: Vec<_> = union.inputs.iter().map(|input| origins.for_inputs(&[input])).collect();
    for index in 0..union.schema.fields().len() {
        let operands = branches.iter_mut().zip(&union.inputs).zip(&branch_origins);
        let operands =
            operands.map(|((outputs, input), origins)| (&mut outputs[index], &**input.schema(), origins));
        unify_results(operands.collect())?;
    }
    let list_names =
        |schema: &DFSchema| Vec::from_iter(schema.fields().iter().map(|field| field.name().clone()));
    let names = list_names(union.inputs[0].schema());
    let convert_branch = |(outputs, input): (Vec<Expr>, Arc<LogicalPlan>)| {
        // DataFusion's optimizer assumes that each branch has the names of the first, but renames only projections.
        let gets_names = matches!(*input, LogicalPlan::Projection(_)) || list_names(input.schema()) == names;
        if gets_names && outputs == list_outputs(&input) {
            return Ok(input);
        }
        let outputs = outputs.into_iter().zip(input.schema().columns());
        let outputs = outputs.map(|(output, column)| output.alias_qualified(column.relation, column.name));
        Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(outputs.collect(), input)?)))
    };
    let inputs = branches.into_iter().zip(union.inputs).map(convert_branch).collect::<Result<_>>()?;
    TypeCoercionRewriter::coerce_union(Union::try_new_with_loose_types(inputs)?)?.map_children(copy_schema)
}

/// DataFusion gives all branches one allocation of the schema, by which [`Origins`] would take them for one node.
fn copy_schema(mut branch: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Projection(node) = &mut branch {
        node.schema = Arc::new(node.schema.as_ref().clone());
    }
    Ok(Transformed::yes(branch))
}

/// `join` is an `INTERSECT` or an `EXCEPT`, whose result has the columns of its left side.
fn widen_left_keys(join: &mut Join, origins: &Origins) -> Result<()> {
    let columns: Vec<_> = join.left.schema().columns().into_iter().map(Expr::Column).collect();
    let mut outputs = columns.clone();
    let right_outputs = list_outputs(&join.right);
    let origins = [&join.left, &join.right].map(|input| origins.for_inputs(&[input]));
    for (left, right) in &join.on {
        let Some(index) =
            left.try_as_col().and_then(|column| join.left.schema().maybe_index_of_column(column))
        else {
            continue;
        };
        let right_index =
            right.try_as_col().and_then(|column| join.right.schema().maybe_index_of_column(column));
        let (mut left, mut right) =
            (left.clone(), right_index.map_or(right, |index| &right_outputs[index]).clone());
        let mut keys = vec![
            (&mut left, &**join.left.schema(), &origins[0]),
            (&mut right, &**join.right.schema(), &origins[1]),
        ];
        convert_numbers_beside_text(&mut keys, Usage::Alternatives);
        unify_results(keys)?;
        let types = [left.get_type(join.left.schema())?, right.get_type(join.right.schema())?];
        let (qualifier, field) = join.left.schema().qualified_field(index);
        let Some(data_type) = type_union_resolution(&types) else { continue };
        let left_origin = origins[0].find_origin(&left, join.left.schema());
        let right_origin = origins[1].find_origin(&right, join.right.schema());
        // The column gets the greater origin of the two sides, even if it has their common type already.
        let cast_name = match (get_element_type(&data_type), right_origin) {
            _ if right_origin <= left_origin => None,
            (DataType::Float64 | DataType::Decimal128(..), Origin::Declared) => Some(DECLARED_CAST),
            (DataType::Float64, Origin::Approximate | Origin::Real) if left_origin < Origin::Approximate => {
                Some(DECLARED_CAST)
            }
            (DataType::Decimal128(..), Origin::Inferred) => Some(INFERRED_CAST),
            _ => None,
        };
        let output = match cast_name {
            // A named cast would round text.
            Some(name) => {
                create_named_cast(convert_type(left, &data_type, join.left.schema()), data_type, name)
            }
            None if data_type != *field.data_type() => convert_type(left, &data_type, join.left.schema()),
            None => continue,
        };
        outputs[index] = output.alias_qualified(qualifier.cloned(), field.name());
    }
    if outputs != columns {
        join.left = Arc::new(LogicalPlan::Projection(Projection::try_new(outputs, join.left.clone())?));
    }
    Ok(())
}

/// Gives each column of `VALUES` its common type.
pub(super) fn unify_rows(mut node: Values, origins: &Origins) -> Result<LogicalPlan> {
    let schema = DFSchema::empty();
    node.values.iter_mut().flatten().for_each(|value| *value = std::mem::take(value).unalias());
    for index in 0..node.schema.fields().len() {
        let column = node.values.iter_mut().map(|row| &mut row[index]).collect();
        unify_alternatives(column, &schema, origins)?;
    }
    LogicalPlanBuilder::values(node.values)?.build()
}

/// Casts the text literals among `operands` to the type of the first other operand, if `is_parsed` accepts that.
pub(super) fn convert_text_literals(
    operands: Vec<&mut Expr>,
    schema: &DFSchema,
    is_parsed: fn(&DataType) -> bool,
) {
    let (texts, others): (Vec<_>, Vec<_>) =
        operands.into_iter().partition(|operand| get_text(operand).is_some());
    for text in texts {
        let data_type =
            match others.first().and_then(|operand| operand.get_type(schema).ok()).filter(is_parsed) {
                Some(DataType::Timestamp(_, zone)) => DataType::Timestamp(get_text_unit(text), zone),
                Some(data_type) => data_type,
                None => return,
            };
        *text = cast(std::mem::take(text), data_type);
    }
}

pub(super) fn get_text_unit(text: &Expr) -> TimeUnit {
    if get_text(text).is_some_and(has_nanoseconds) { TimeUnit::Nanosecond } else { TimeUnit::Microsecond }
}

/// Returns each column of `plan`, or its value if that is a literal.
fn list_outputs(plan: &LogicalPlan) -> Vec<Expr> {
    let mut outputs: Vec<_> = plan.schema().columns().into_iter().map(Expr::Column).collect();
    if let LogicalPlan::Projection(node) = plan {
        for (output, expr) in outputs.iter_mut().zip(&node.expr) {
            if let literal @ Expr::Literal(..) = expr.clone().unalias() {
                *output = literal;
            }
        }
    }
    outputs
}

/// Gives the operands of `expr` their common types.
pub(super) fn unify_expression(expr: &mut Expr, schema: &DFSchema, origins: &Origins) -> Result<()> {
    let unify = |operands: Vec<&mut Expr>| unify_alternatives(operands, schema, origins);
    let compare = |mut operands: Vec<&mut Expr>| {
        // DataFusion compares intervals field by field, which puts 25 hours below 1 day.
        let is_interval = |operand: &&mut Expr| matches!(operand.get_type(schema), Ok(DataType::Interval(_)));
        let is_duration = |operand: &&mut Expr| matches!(operand.get_type(schema), Ok(DataType::Duration(_)));
        if operands.iter().any(is_interval)
            || operands.iter().any(is_duration) && operands.iter().any(|operand| get_text(operand).is_some())
        {
            operands.iter_mut().for_each(|operand| {
                **operand = call_function(INTERVAL_LENGTH, vec![std::mem::take(operand)])
            });
        }
        if may_overflow_nanoseconds(&operands, schema) {
            operands.iter_mut().for_each(|operand| **operand = count_nanoseconds(std::mem::take(operand)));
        }
        convert_operands_beside_text(&mut operands, schema, origins, Usage::Comparison);
        let operands = operands.into_iter().map(|expr| Operand::new(expr, schema, origins));
        let mut operands = operands.collect::<Result<Vec<_>>>()?;
        match_real_rows(&mut operands);
        unify_operands(operands, true)
    };
    match expr {
        // The functions of vectors, such as `[1, 0.5]`, take floats.
        Expr::ScalarFunction(call)
            if call.name() == "make_array" && call.args.iter().all(is_short_literal) =>
        {
            Ok(())
        }
        // PostgreSQL lacks these functions, and DataFusion's give text for a number beside other text.
        Expr::ScalarFunction(call)
            if matches!(call.name(), "nvl" | "nvl2")
                && call
                    .args
                    .iter()
                    .rev()
                    .take(2)
                    .filter_map(get_text)
                    .any(|text| text.trim_ascii().parse::<f64>().is_err())
                && call
                    .args
                    .iter()
                    .rev()
                    .take(2)
                    .any(|it| it.get_type(schema).is_ok_and(|it| it.is_numeric())) =>
        {
            Ok(())
        }
        Expr::ScalarFunction(call) if UNIFYING_FUNCTIONS.contains(&call.name()) => {
            let mut operands = Vec::from_iter(&mut call.args);
            convert_operands_beside_text(&mut operands, schema, origins, Usage::Alternatives);
            unify(operands)
        }
        Expr::ScalarFunction(call) if call.name().starts_with("array_") => {
            let (indexes, is_exact) = match &call.name()["array_".len()..] {
                "append" | "concat" | "except" | "has" | "has_all" | "has_any" | "intersect"
                | "positions" | "prepend" | "remove" | "remove_all" | "replace" | "replace_all" | "union" => {
                    (0..0, true)
                }
                "position" | "remove_n" => (2..3, true),
                "replace_n" => (3..4, true),
                "resize" => (1..2, true),
                _ => (0..0, false),
            };
            let elements = call.args.iter_mut().enumerate().filter(|(index, _)| !indexes.contains(index));
            let mut elements = Vec::from_iter(elements.map(|(_, element)| element));
            if is_exact {
                convert_operands_beside_text(&mut elements, schema, origins, Usage::Alternatives);
            }
            let elements = elements.into_iter().filter_map(|it| Operand::new(it, schema, origins).ok());
            unify_elements(&mut Vec::from_iter(elements), is_exact);
            Ok(())
        }
        Expr::ScalarFunction(call) if call.name() == "nvl2" => unify(call.args.iter_mut().skip(1).collect()),
        // The first operand of `AND` leaves the column of nanoseconds bare, so that a join can skip its data.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
            if [&left, &right].iter().any(|it| is_nanosecond_column(it, schema))
                && ![&left, &right].iter().any(|it| is_volatile(it))
                && may_overflow_nanoseconds(&[&**left, &**right], schema) =>
        {
            let types = [left.get_type(schema)?, right.get_type(schema)?];
            let data_type = &types[usize::from(is_in_nanoseconds(&types[1]))];
            let [left_key, right_key] =
                [(&left, &types[0]), (&right, &types[1])].map(|(column, own_type)| {
                    if own_type == data_type {
                        Expr::clone(column)
                    } else {
                        try_cast(Expr::clone(column), data_type.clone())
                    }
                });
            let is_equal = count_nanoseconds(*left.clone()).eq(count_nanoseconds(*right.clone()));
            *expr = left_key.eq(right_key).and(is_equal);
            Ok(())
        }
        Expr::BinaryExpr(binary)
            if matches!(binary.op, Operator::IsDistinctFrom | Operator::IsNotDistinctFrom)
                || convert_comparison_operator(binary.op).is_some() =>
        {
            compare(vec![&mut binary.left, &mut binary.right])
        }
        Expr::ScalarFunction(call) if call.name() == COMPARE_VALUES => {
            compare(call.args.iter_mut().collect())
        }
        Expr::InList(in_list) => compare(in_list.list.iter_mut().chain([&mut *in_list.expr]).collect()),
        Expr::Case(case) => {
            let (mut tests, mut results): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(test, result)| (&mut **test, &mut **result)).unzip();
            results.extend(case.else_expr.as_deref_mut());
            if let Some(subject) = case.expr.as_deref_mut() {
                tests.push(subject);
                compare(tests)?;
            }
            unify(results)
        }
        _ => Ok(()),
    }
}

/// Returns whether a comparison would convert a column to nanoseconds, which fails outside the years 1677 to 2262.
fn may_overflow_nanoseconds(operands: &[impl Deref<Target = Expr>], schema: &DFSchema) -> bool {
    let types = operands
        .iter()
        .map(|operand| operand.get_type(schema).ok().filter(|it| is_instant(it) || it.is_null()));
    let Some(types) = types.collect::<Option<Vec<_>>>() else { return false };
    types.iter().any(is_in_nanoseconds)
        && operands.iter().zip(&types).any(|(operand, data_type)| {
            is_instant(data_type) && !is_in_nanoseconds(data_type) && operand.any_column_refs()
        })
}

fn is_nanosecond_column(expr: &Expr, schema: &DFSchema) -> bool {
    expr.try_as_col().is_some() && expr.get_type(schema).is_ok_and(|it| is_in_nanoseconds(&it))
}

fn is_in_nanoseconds(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Nanosecond, _))
}

fn count_nanoseconds(instant: Expr) -> Expr {
    call_function(EPOCH_NANOSECONDS, vec![instant])
}

/// Prepares a comparison of literals with a `DOUBLE` that is a `REAL` only in some rows. Rounding both sides to `REAL`
/// would drop digits of the other rows.
fn match_real_rows(operands: &mut [Operand]) {
    let (literals, mut others): (Vec<_>, Vec<_>) = operands
        .iter_mut()
        .filter(|operand| operand.origin != Origin::NoNumber)
        .partition(|operand| is_number_literal(operand.expr));
    if let [subject] = &mut others[..]
        && subject.data_type == DataType::Float64
        && subject.origin == Origin::Real
        && (1..=MAX_MATCHED_LITERALS).contains(&literals.len())
    {
        let literals = literals.iter().map(|literal| cast(literal.expr.clone(), DataType::Float64));
        let arguments = [std::mem::take(subject.expr)].into_iter().chain(literals);
        *subject.expr = call_function(MATCH_REAL, arguments.collect());
        subject.origin = Origin::Declared;
    }
}

/// Gives a common type to `operands`, of which each can be the value of one expression or column.
pub(super) fn unify_alternatives(
    mut operands: Vec<&mut Expr>,
    schema: &DFSchema,
    origins: &Origins,
) -> Result<()> {
    convert_text_alternatives(&mut operands, schema)?;
    unify_results(operands.into_iter().map(|operand| (operand, schema, origins)).collect())
}

/// Reads the text literals among `operands` as values of the kind of the other operands.
pub(super) fn convert_text_alternatives(operands: &mut [&mut Expr], schema: &DFSchema) -> Result<()> {
    let others = operands.iter().filter(|operand| get_text(operand).is_none());
    let mut types = others.filter_map(|operand| operand.get_type(schema).ok());
    let Some(data_type) = types.find(|data_type| !data_type.is_null()) else { return Ok(()) };
    for operand in operands {
        if let Some(value) = convert_text(operand, &data_type)? {
            **operand = value;
        }
    }
    Ok(())
}

/// Returns the value that the text literal `operand` stands for beside a value of `data_type`.
fn convert_text(operand: &Expr, data_type: &DataType) -> Result<Option<Expr>> {
    let Some(text) = get_text(operand).map(str::trim_ascii) else { return Ok(None) };
    if !data_type.is_numeric() {
        let is_parsed = data_type.is_temporal() || *data_type == DataType::Boolean;
        let data_type = match data_type {
            DataType::Duration(_) => DataType::Interval(IntervalUnit::MonthDayNano),
            DataType::Timestamp(_, zone) => DataType::Timestamp(get_text_unit(operand), zone.clone()),
            _ => data_type.clone(),
        };
        return Ok(is_parsed.then(|| cast(operand.clone(), data_type)));
    }
    if text.parse::<f64>().is_err() {
        return plan_err!(
            "the text {text:?} is an alternative to a value of type {data_type}, and is not a number; cast that \
             value to TEXT"
        );
    }
    let exact = parse_exact_number(text).filter(|_| !data_type.is_floating());
    let float_type = if data_type.is_floating() { data_type.clone() } else { DataType::Float64 };
    Ok(Some(exact.unwrap_or_else(|| cast(operand.clone(), float_type))))
}

/// Like [`unify_operands`], and keeps integers that need a decimal type recognizable as integers.
fn unify_results(mut operands: Vec<(&mut Expr, &DFSchema, &Origins)>) -> Result<()> {
    let described = operands.iter_mut().map(|(expr, schema, origins)| Operand::new(expr, schema, origins));
    unify_operands(described.collect::<Result<_>>()?, false)?;
    let types: Vec<_> =
        operands.iter().map(|(operand, schema, _)| operand.get_type(*schema)).collect::<Result<_>>()?;
    let is_wide = types.contains(&WIDE_INTEGER)
        || types.contains(&DataType::UInt64) && types.iter().any(DataType::is_signed_integer);
    if is_wide && operands.iter().all(|(operand, schema, origins)| origins.is_integer(operand, schema)) {
        for ((operand, ..), _) in
            operands.into_iter().zip(types).filter(|(_, data_type)| *data_type != WIDE_INTEGER)
        {
            *operand = call_function(TO_WIDE_INTEGER, vec![std::mem::take(operand)]);
        }
    }
    Ok(())
}

/// Turns the floats among `operands` into decimals. Returns false, and changes nothing, unless each is a fraction whose
/// scale leaves room for the other operands.
fn convert_fractions(operands: &mut [Operand]) -> bool {
    let has_decimal = operands.iter().any(|operand| get_element_type(&operand.data_type).is_decimal());
    let max_scale = if has_decimal { i8::MAX } else { MAX_INTEGER_SCALE };
    let floats =
        Vec::from_iter(operands.iter_mut().filter(|it| get_element_type(&it.data_type).is_floating()));
    let decimals: Option<Vec<_>> = floats
        .iter()
        .map(|float| float.origin.convert_fraction(float.expr, &float.data_type, max_scale))
        .collect();
    let Some(decimals) = decimals else { return false };
    floats.into_iter().zip(decimals).for_each(|(float, decimal)| *float.expr = decimal);
    true
}

/// Gives one type to the numbers of `operands`, if those include a list, and numbers of several kinds or
/// decimals of several types. Only with `is_exact` can that type be a decimal.
fn unify_elements(operands: &mut [Operand], is_exact: bool) {
    unify_fields(operands);
    let has_element = |is_match: fn(&DataType) -> bool| {
        operands.iter().any(|operand| is_match(get_element_type(&operand.data_type)))
    };
    let kinds = [DataType::is_floating, DataType::is_decimal, DataType::is_integer].map(has_element);
    let element_types = operands.iter().map(|operand| get_element_type(&operand.data_type));
    let mut decimal_types = element_types.filter(|data_type| data_type.is_decimal());
    let has_mixed_decimals =
        decimal_types.next().is_some_and(|first| decimal_types.any(|other| other != first));
    if !operands.iter().any(|operand| matches!(operand.data_type, DataType::List(_)))
        || kinds.iter().filter(|has_kind| **has_kind).count() < 2 && !has_mixed_decimals
    {
        return;
    }
    let count_element_digits = |operand: &Operand| {
        count_digits(
            &operand
                .origin
                .get_decimal_type()
                .unwrap_or_else(|| get_element_type(&operand.data_type).clone()),
        )
    };
    let digit_counts = operands.iter().filter_map(count_element_digits);
    let (integer_digits, scale) =
        digit_counts.fold((1, 0), |left, right| (right.0.max(left.0), right.1.max(left.1)));
    let (target, is_converted): (_, fn(&DataType) -> bool) = if is_exact && convert_fractions(operands) {
        let precision = (integer_digits + i16::from(scale)).min(DECIMAL128_MAX_PRECISION.into());
        (DataType::Decimal128(precision as u8, scale), DataType::is_numeric)
    } else if kinds[0] {
        (DataType::Float64, DataType::is_decimal)
    } else {
        return;
    };
    for operand in operands.iter_mut().filter(|operand| is_converted(get_element_type(&operand.data_type))) {
        let data_type = replace_element_type(&operand.data_type, target.clone());
        *operand.expr = cast(std::mem::take(operand.expr), data_type);
    }
}

/// Turns the integers and decimals in the structs and maps of `operands` into `DOUBLE`s where another has a float.
fn unify_fields(operands: &mut [Operand]) {
    if operands.iter().all(|operand| operand.type_without_fractions.is_none()) {
        return;
    }
    // A declared decimal stays one beside fractions. The cast of any other float that is left fails if it would round.
    let has_declared_decimal = operands
        .iter()
        .any(|it| it.origin > Origin::Inferred && contains_type(&it.data_type, DataType::is_decimal));
    let types = Vec::from_iter(operands.iter().map(|operand| operand.data_type.clone()));
    let other_types = match has_declared_decimal {
        true => operands.iter().filter_map(|operand| operand.type_without_fractions.clone()).collect(),
        false => types.clone(),
    };
    let exprs = operands.iter_mut().map(|operand| &mut *operand.expr);
    convert_leaves_beside(exprs, &types, &other_types, choose_double_beside_float);
}

fn choose_double_beside_float(data_type: &DataType, all_types: &[&DataType]) -> Option<DataType> {
    let is_exact = data_type.is_integer() || data_type.is_decimal();
    (is_exact && all_types.iter().any(|other| other.is_floating())).then_some(DataType::Float64)
}

pub(super) fn unify_timestamps(operands: [&mut Expr; 2], schema: &DFSchema) -> Result<()> {
    let operands = operands.into_iter().map(|expr| Operand::new(expr, schema, &Origins::default()));
    unify_operands(operands.collect::<Result<_>>()?, false)
}

/// Only with `is_comparison` is a number with an exponent rounded to a `REAL`.
fn unify_operands(mut operands: Vec<Operand>, is_comparison: bool) -> Result<()> {
    if operands.iter().any(|operand| matches!(operand.data_type, DataType::List(_))) {
        unify_elements(&mut operands, true);
        return Ok(());
    }
    unify_fields(&mut operands);
    if operands.iter().any(|operand| operand.data_type.is_binary())
        && let Some(text) =
            operands.iter().filter_map(|operand| get_text(operand.expr)).find(|text| is_encoded_binary(text))
    {
        return plan_err!(
            "the text {text:?} is compared with a binary value, whose bytes it would not be decoded to; write the bytes \
             in hexadecimal, such as X'123e4567'"
        );
    }
    let has_own_type = |operand: &&Operand| match operand.origin {
        Origin::Fraction { .. } => false,
        Origin::Approximate if is_comparison => false,
        _ => !is_number_literal(operand.expr),
    };
    let has_type = |is_match: fn(&DataType) -> bool| {
        operands.iter().filter(has_own_type).any(|operand| is_match(&operand.data_type))
    };
    let target = if has_type(DataType::is_floating) {
        let is_real = |operand: &Operand| {
            operand.data_type == DataType::Float32 || is_comparison && operand.origin == Origin::Real
        };
        let mut numbers =
            operands.iter().filter(has_own_type).filter(|operand| operand.data_type.is_numeric());
        if numbers.all(is_real) { DataType::Float32 } else { DataType::Float64 }
    } else if has_type(DataType::is_decimal)
        || [DataType::is_integer, DataType::is_floating]
            .iter()
            .all(|is_match| operands.iter().any(|operand| is_match(&operand.data_type)))
    {
        if convert_fractions(&mut operands) {
            return Ok(());
        }
        DataType::Float64
    } else if has_type(|data_type| *data_type == DataType::UInt64)
        && operands.iter().all(|it| it.data_type.is_null() || is_unsigned(it.expr, &it.data_type))
    {
        DataType::UInt64
    } else if let Some(data_type) = find_timestamp_type(&operands) {
        data_type
    } else {
        return Ok(());
    };
    for Operand { expr, data_type, .. } in operands {
        let is_converted = if target.is_numeric() {
            data_type.is_numeric()
        } else {
            is_instant(&data_type) || data_type.is_string()
        };
        if is_converted && data_type != target {
            *expr = cast(std::mem::take(expr), target.clone());
        }
    }
    Ok(())
}

pub(super) fn is_unsigned(expr: &Expr, data_type: &DataType) -> bool {
    data_type.is_unsigned_integer() || matches!(expr.as_literal(), Some(ScalarValue::Int64(Some(0..))))
}

fn is_number_literal(expr: &Expr) -> bool {
    match expr.as_literal() {
        Some(ScalarValue::Float64(Some(value))) => (*value as f32).is_finite(),
        Some(ScalarValue::Int64(_)) => true,
        _ => false,
    }
}

/// Returns whether `expr` is a number literal whose digits a `DOUBLE` keeps.
fn is_short_literal(expr: &Expr) -> bool {
    match expr.as_literal() {
        Some(ScalarValue::Int64(Some(value))) => value.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS,
        value => matches!(value, Some(ScalarValue::Float64(_))),
    }
}

pub(super) fn get_text(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

pub(super) fn is_instant(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

/// Returns the finest unit and the first zone other than UTC, if any operand is a timestamp.
fn find_timestamp_type(operands: &[Operand]) -> Option<DataType> {
    let timestamps = operands.iter().filter_map(|operand| match &operand.data_type {
        DataType::Timestamp(unit, zone) => Some((*unit, zone.clone())),
        _ => None,
    });
    let unit = timestamps.clone().map(|(unit, _)| unit).max()?;
    let text_units =
        operands.iter().filter(|operand| operand.data_type.is_string()).map(|text| get_text_unit(text.expr));
    // Constants, such as `now()`, are in UTC.
    let zone = timestamps.filter_map(|(_, zone)| zone).min_by_key(|zone| is_utc(zone));
    Some(DataType::Timestamp(text_units.fold(unit, TimeUnit::max), zone))
}
