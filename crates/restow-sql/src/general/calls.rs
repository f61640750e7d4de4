//! Corrects the calls and operators for which DataFusion's result differs from SQL's.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::{ScalarFunction, WindowFunction};
use datafusion::logical_expr::type_coercion::binary::type_union_resolution;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, Like, Operator, TryCast, WindowFrameBound, WindowFrameUnits,
    binary_expr, cast, lit, try_cast,
};

use super::arithmetic::{MAX_INTEGER_SCALE, convert_type};
use super::common_type::{get_text, get_text_unit, is_instant, unify_alternatives};
use super::functions::{
    BIN_TIME, FOLD_CASE, FORMAT_TIME, FROM_LOCAL_TIME, INTERVAL_SECONDS, PARSE_TIME, REPLACEMENT_PATTERN,
    ROUND_FLOAT, TIME_PATTERN, TO_INTERVAL, TO_LOCAL_TIME, TO_WIDE_INTEGER, TRUNCATE_TIME, WIDE_INTEGER,
    call_function,
};
use super::labels::resolve_default_precision;
use super::number_origins::{FRACTION_CAST, Origin, Origins, create_named_cast, get_element_type};
use super::text_operands::{Usage, convert_operands_beside_text};
use crate::constant::has_zone;
use crate::time_zone::has_transitions;

/// DataFusion would compute these in 32 bits for a `REAL`.
pub(super) const DOUBLE_FUNCTIONS: [&str; 24] = [
    "acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cbrt", "cos", "cosh", "cot", "degrees",
    "exp", "ln", "log", "log10", "log2", "power", "radians", "sin", "sinh", "sqrt", "tan", "tanh",
];

/// Returns `None` if `expr` needs no correction. Its operands have their final types.
pub(super) fn correct_call(expr: &Expr, schema: &DFSchema, origins: &Origins) -> Result<Option<Expr>> {
    Ok(match expr {
        Expr::ScalarFunction(call) => match resolve_default_precision(expr, schema) {
            Some(cast) => Some(cast),
            None => correct_function(call, schema, origins)?,
        },
        Expr::AggregateFunction(call) => {
            convert_aggregated_value(call.func.name(), &call.params.args, schema, origins).map(|args| {
                let mut call = call.clone();
                call.params.args = args;
                Expr::AggregateFunction(call)
            })
        }
        Expr::WindowFunction(call)
            if let Some(args) =
                convert_aggregated_value(call.fun.name(), &call.params.args, schema, origins) =>
        {
            let mut call = call.clone();
            call.params.args = args;
            Some(widen_range_key(&call, schema, origins)?.unwrap_or(Expr::WindowFunction(call)))
        }
        Expr::Like(like) if like.case_insensitive => fold_case(like, schema),
        Expr::WindowFunction(call) if matches!(call.fun.name(), "lag" | "lead") => {
            correct_default(call, schema, origins)?
        }
        Expr::WindowFunction(call) => widen_range_key(call, schema, origins)?,
        // A shift of a narrower integer would wrap around.
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight),
            right,
        }) => {
            let is_narrow =
                |data_type: DataType| data_type.is_integer() && data_type.primitive_width() < Some(8);
            is_narrow(left.get_type(schema)?)
                .then(|| binary_expr(cast(*left.clone(), DataType::Int64), *op, *right.clone()))
        }
        // The planner took it for a decimal.
        Expr::Negative(operand) if operand.get_type(schema)?.is_unsigned_integer() => {
            Some(-call_function(TO_WIDE_INTEGER, vec![*operand.clone()]))
        }
        Expr::Negative(operand) if let Some(ScalarValue::Float64(Some(value))) = operand.as_literal() => {
            Some(lit(-value))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ Operator::StringConcat, right }) => {
            let convert_operand = |operand: &Expr| match operand.get_type(schema) {
                // The result would have the type of the left operand, and another size.
                Ok(DataType::FixedSizeBinary(_)) => Some(cast(operand.clone(), DataType::Binary)),
                _ => origins.convert_for_text(operand, schema),
            };
            match [convert_operand(left), convert_operand(right)] {
                [None, None] => None,
                [new_left, new_right] => Some(binary_expr(
                    new_left.unwrap_or_else(|| *left.clone()),
                    *op,
                    new_right.unwrap_or_else(|| *right.clone()),
                )),
            }
        }
        Expr::Cast(node) if node.field.data_type().is_string() => origins
            .convert_for_text(&node.expr, schema)
            .map(|decimal| cast(decimal, node.field.data_type().clone())),
        // Arrow would make an array of one element.
        Expr::Cast(Cast { expr: operand, field }) | Expr::TryCast(TryCast { expr: operand, field })
            if field.data_type().is_nested()
                && operand.get_type(schema)?.is_string()
                && !super::functions::parses_arrays(&DataType::Utf8, field.data_type()) =>
        {
            return plan_err!(
                "cannot cast text to {}; write ARRAY['a', 'b'], or split the text with string_to_array",
                field.data_type()
            );
        }
        // Arrow has no such cast.
        Expr::Cast(node)
            if *node.field.data_type() == DataType::Boolean && node.expr.get_type(schema)?.is_decimal() =>
        {
            Some(cast(cast(*node.expr.clone(), DataType::Float64), DataType::Boolean))
        }
        Expr::BinaryExpr(binary) => correct_operator(binary),
        // A fraction such as `2.5` is a decimal, whose half rounds away from zero.
        Expr::Cast(node) if get_element_type(node.field.data_type()).is_integer() => origins
            .convert_fraction(&node.expr, schema, i8::MAX)
            .map(|decimal| cast(decimal, node.field.data_type().clone())),
        Expr::TryCast(node) if get_element_type(node.field.data_type()).is_integer() => origins
            .convert_fraction(&node.expr, schema, i8::MAX)
            .map(|decimal| try_cast(decimal, node.field.data_type().clone())),
        _ => None,
    })
}

/// Returns the arguments of the aggregate `name`, if they need another type.
fn convert_aggregated_value(
    name: &str,
    arguments: &[Expr],
    schema: &DFSchema,
    origins: &Origins,
) -> Option<Vec<Expr>> {
    let [value] = arguments else { return None };
    let converted = match name {
        "avg" | "sum" => origins.convert_fraction(value, schema, MAX_INTEGER_SCALE),
        // The median of decimals has their scale, which for `n * 0.5` is too small for the mean of two values.
        "median" if value.get_type(schema).ok()?.is_decimal() => (origins.find_origin(value, schema)
            <= Origin::Inferred)
            .then(|| cast(value.clone(), DataType::Float64)),
        _ => None,
    };
    Some(vec![converted?])
}

/// `ILIKE` compares in lowercase. Arrow folds the case, which differs for a few letters, and in ASCII for `i` and `s`.
fn fold_case(like: &Like, schema: &DFSchema) -> Option<Expr> {
    let is_unaffected = |pattern: &str| pattern.is_ascii() && !pattern.contains(['i', 'I', 's', 'S']);
    let are_strings =
        [&like.expr, &like.pattern].iter().all(|it| it.get_type(schema).is_ok_and(|it| it.is_string()));
    let fold = |operand: &Expr| Box::new(call_function(FOLD_CASE, vec![operand.clone()]));
    (are_strings && !get_text(&like.pattern).is_some_and(is_unaffected)).then(|| {
        Expr::Like(Like::new(like.negated, fold(&like.expr), fold(&like.pattern), like.escape_char, false))
    })
}

/// `arguments` are a text and the patterns to try.
fn parse_time(mut arguments: Vec<Expr>) -> Expr {
    let may_have_nanoseconds = |pattern: &Expr| get_text(pattern).is_none_or(|pattern| pattern.contains('f'));
    let zone = Some("UTC".into());
    let result = match arguments[1..].iter().any(may_have_nanoseconds) {
        true => ScalarValue::TimestampNanosecond(None, zone),
        false => ScalarValue::TimestampMicrosecond(None, zone),
    };
    convert_patterns(&mut arguments[1..]);
    arguments.push(lit(result));
    call_function(PARSE_TIME, arguments)
}

fn convert_patterns(patterns: &mut [Expr]) {
    patterns
        .iter_mut()
        .for_each(|pattern| *pattern = call_function(TIME_PATTERN, vec![std::mem::take(pattern)]));
}

fn correct_function(call: &ScalarFunction, schema: &DFSchema, origins: &Origins) -> Result<Option<Expr>> {
    use DataType::{Date32, Duration, Float64, Timestamp};
    let types: Vec<_> = call.args.iter().map(|argument| argument.get_type(schema)).collect::<Result<_>>()?;
    let mut arguments = call.args.clone();
    match (call.name(), types.as_slice()) {
        ("time_bucket", [_, source, ..]) => {
            let bin = super::scalar_functions::convert_time_bucket(call)?;
            return Ok(Some(convert_type(
                correct_call(&bin, schema, origins)?.unwrap_or(bin),
                source,
                schema,
            )));
        }
        ("date_trunc", [_, Timestamp(..)]) => return Ok(Some(call_function(TRUNCATE_TIME, arguments))),
        ("date_trunc", [_, source]) if *source == Date32 || source.is_string() => {
            arguments[1] = cast(arguments[1].clone(), Timestamp(TimeUnit::Microsecond, None));
            return Ok(Some(call_function(TRUNCATE_TIME, arguments)));
        }
        ("date_part", [_, DataType::Interval(_)])
            if get_text(&arguments[0]).is_some_and(|field| field.eq_ignore_ascii_case("epoch")) =>
        {
            return Ok(Some(call_function(INTERVAL_SECONDS, arguments.split_off(1))));
        }
        ("regexp_replace", [_, _, _, ..]) => {
            arguments[2] = call_function(REPLACEMENT_PATTERN, vec![arguments[2].clone()])
        }
        ("concat" | "concat_ws", _) => {
            for (argument, _) in
                arguments.iter_mut().zip(&types).filter(|(_, data_type)| data_type.is_primitive())
            {
                let value = origins.convert_for_text(argument, schema).unwrap_or_else(|| argument.clone());
                *argument = cast(value, DataType::Utf8);
            }
        }
        ("date_bin", [DataType::Interval(_), source, ..]) if is_instant(source) => {
            let zone = if let Timestamp(_, zone) = source { zone.clone() } else { None };
            if *source == Date32 {
                arguments[1] = cast(arguments[1].clone(), Timestamp(TimeUnit::Microsecond, None));
            }
            if let Some(origin) = arguments.get_mut(2) {
                // Nanoseconds reach only from 1677 to 2262.
                let unit = if let Timestamp(unit, _) = types[2] { unit } else { get_text_unit(origin) };
                *origin = cast(origin.clone(), Timestamp(unit, zone));
            }
            return Ok(Some(call_function(BIN_TIME, arguments)));
        }
        ("date_part", [_, Duration(_)]) => {
            arguments[1] = call_function(TO_INTERVAL, vec![arguments[1].clone()])
        }
        ("date_part", [_, Timestamp(_, Some(zone))])
            if has_transitions(zone)
                && get_text(&arguments[0])
                    .map(str::to_ascii_lowercase)
                    .is_some_and(|field| !field.contains("epoch") && !field.contains("timezone")) =>
        {
            arguments[1] = call_function(TO_LOCAL_TIME, vec![arguments[1].clone()])
        }
        // The planner of `extract` bypasses the corrected function of the session.
        ("date_part", [_, source]) if is_instant(source) => {
            return Ok(Some(call_function("date_part", arguments)));
        }
        ("to_date" | "to_local_time" | "to_time", [Timestamp(_, Some(_))]) => {
            arguments[0] = call_function(TO_LOCAL_TIME, vec![arguments[0].clone()])
        }
        ("timezone", [_, source])
            if is_instant(source)
                && let Some(zone) = get_text(&arguments[0]) =>
        {
            let unit = if let Timestamp(unit, _) = source { *unit } else { TimeUnit::Microsecond };
            let zoned = cast(
                arguments[1].clone(),
                Timestamp(unit, Some(restow_types::normalize_zone_name(zone).into())),
            );
            let name = if matches!(source, Timestamp(_, Some(_))) { TO_LOCAL_TIME } else { FROM_LOCAL_TIME };
            return Ok(Some(call_function(name, vec![zoned])));
        }
        ("to_unixtime", [source]) if source.is_decimal() => {
            arguments[0] = cast(arguments[0].clone(), Float64)
        }
        ("to_timestamp", [source]) if source.is_numeric() => {
            let has_nanoseconds = matches!(source, DataType::Decimal128(_, 7..));
            let unit = if has_nanoseconds { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
            return Ok(Some(cast(arguments.remove(0), Timestamp(unit, Some("UTC".into())))));
        }
        (name, [source, _, ..])
            if source.is_string() && (name.starts_with("to_timestamp") || name == "to_unixtime") =>
        {
            if name == "to_timestamp" {
                return Ok(Some(parse_time(arguments)));
            }
            arguments = vec![parse_time(arguments)];
        }
        // DataFusion would ignore the pattern.
        ("to_char", [Duration(_) | DataType::Interval(_), _]) => {
            return plan_err!(
                "to_char has no patterns for an interval or a difference of timestamps; cast it to TEXT, or add it to a date"
            );
        }
        // DataFusion would read the text as a date.
        ("generate_series" | "range", [start, end, DataType::Interval(_)])
            if [start, end].iter().all(|it| **it == Date32 || it.is_string())
                && arguments[..2].iter().zip(&types).any(|(bound, data_type)| {
                    data_type.is_string() && get_text(bound).is_none_or(|text| text.contains(':'))
                }) =>
        {
            let zone = arguments[..2].iter().filter_map(get_text).any(has_zone).then(|| "UTC".into());
            for bound in &mut arguments[..2] {
                let unit = get_text_unit(bound).max(get_step_unit(&call.args[2]));
                *bound = cast(std::mem::take(bound), Timestamp(unit, zone.clone()));
            }
        }
        ("generate_series" | "range", [Timestamp(_, zone), Timestamp(..), _])
            if get_step_unit(&arguments[2]) == TimeUnit::Nanosecond =>
        {
            arguments[0] =
                convert_type(arguments[0].clone(), &Timestamp(TimeUnit::Nanosecond, zone.clone()), schema)
        }
        // DataFusion would end a whole step before the last date.
        ("range", [start, end, _])
            if [start, end].contains(&&Date32)
                && [start, end].iter().all(|it| **it == Date32 || it.is_string()) =>
        {
            let end = convert_type(arguments[1].clone(), &Date32, schema);
            return Ok(Some(call_function(
                "array_remove",
                vec![call_function("generate_series", arguments), end],
            )));
        }
        ("array_sort", [_] | [_, _])
            if arguments
                .get(1)
                .is_none_or(|order| get_text(order).is_some_and(|it| it.eq_ignore_ascii_case("ASC"))) =>
        {
            arguments.splice(1.., [lit("ASC"), lit("NULLS LAST")]);
        }
        ("to_char" | "to_date", [first, ..]) => {
            if call.name() == "to_char" && *first == Date32 {
                arguments[0] = cast(arguments[0].clone(), Timestamp(TimeUnit::Second, None));
            }
            convert_patterns(&mut arguments[1..]);
            if call.name() == "to_char" && matches!(first, Timestamp(_, Some(_))) {
                return Ok(Some(call_function(FORMAT_TIME, arguments)));
            }
        }
        (name, _) if DOUBLE_FUNCTIONS.contains(&name) => {
            arguments =
                arguments.into_iter().map(|argument| convert_type(argument, &Float64, schema)).collect()
        }
        ("round" | "trunc", [Float64, _])
            if let Some(decimal) = origins.convert_fraction(&arguments[0], schema, i8::MAX) =>
        {
            arguments[0] = decimal;
            let rounded = ScalarFunction::new_udf(call.func.clone(), arguments);
            let rounded = narrow_truncation(&rounded, schema).unwrap_or(Expr::ScalarFunction(rounded));
            return Ok(Some(create_named_cast(rounded, Float64, FRACTION_CAST)));
        }
        // A declared decimal keeps its scale, to which a median of it is rounded.
        ("trunc", [DataType::Decimal128(..), ..]) => {
            let is_declared = origins.find_origin(&arguments[0], schema) == Origin::Declared;
            return Ok(narrow_truncation(call, schema).filter(|_| !is_declared));
        }
        ("round", [source, digits]) if source.is_floating() && digits.is_integer() => {
            let operands = [Float64, DataType::Int64].into_iter().zip(arguments);
            let operands = operands.map(|(data_type, operand)| convert_type(operand, &data_type, schema));
            let rounded = call_function(ROUND_FLOAT, operands.collect());
            return Ok(Some(if *source == Float64 { rounded } else { cast(rounded, source.clone()) }));
        }
        // DataFusion would convert the integer to a `DOUBLE`.
        ("trunc", [source, _]) if source.is_integer() => {
            arguments[0] = cast(arguments[0].clone(), WIDE_INTEGER);
            return Ok(Some(cast(call.func.call(arguments), source.clone())));
        }
        ("array_to_string", [DataType::List(item), ..]) if item.data_type().is_primitive() => {
            arguments[0] = cast(arguments[0].clone(), DataType::new_list(DataType::Utf8, true));
        }
        ("round" | "trunc", [DataType::Float32, _]) => {
            arguments[0] = cast(arguments[0].clone(), Float64);
            return Ok(Some(cast(call.func.call(arguments), DataType::Float32)));
        }
        _ => return Ok(None),
    }
    Ok(Some(call.func.call(arguments)))
}

fn get_step_unit(step: &Expr) -> TimeUnit {
    match step.as_literal() {
        Some(ScalarValue::IntervalMonthDayNano(Some(step))) if step.nanoseconds % 1000 != 0 => {
            TimeUnit::Nanosecond
        }
        _ => TimeUnit::Microsecond,
    }
}

/// DataFusion's `trunc` keeps the scale of a decimal, unlike its `round`. Returns `None` for any other call.
fn narrow_truncation(call: &ScalarFunction, schema: &DFSchema) -> Option<Expr> {
    let ("trunc", DataType::Decimal128(precision, scale)) =
        (call.name(), call.args[0].get_type(schema).ok()?)
    else {
        return None;
    };
    let result_scale = match call.args.get(1).map(Expr::as_literal) {
        None => 0,
        Some(Some(ScalarValue::Int64(Some(digit_count)))) => (*digit_count).max(0),
        _ => return None,
    };
    (result_scale < scale.into()).then(|| {
        cast(Expr::ScalarFunction(call.clone()), DataType::Decimal128(precision, result_scale as i8))
    })
}

/// DataFusion would convert the default of `lag` and `lead` to the type of their values.
fn correct_default(call: &WindowFunction, schema: &DFSchema, origins: &Origins) -> Result<Option<Expr>> {
    let mut call = call.clone();
    let is_null = |offset: &Expr| offset.get_type(schema).is_ok_and(|data_type| data_type.is_null());
    if call.params.args.iter().skip(1).any(Expr::any_column_refs)
        || call.params.args.get(1).is_some_and(is_null)
    {
        return plan_err!(
            "the offset and the default of {} must be constants, and the offset not null; use coalesce for a default",
            call.fun.name()
        );
    }
    let [value, _, default] = call.params.args.as_mut_slice() else { return Ok(None) };
    convert_operands_beside_text(&mut [&mut *value, &mut *default], schema, origins, Usage::Alternatives);
    unify_alternatives(vec![value, default], schema, origins)?;
    if let Some(data_type) = type_union_resolution(&[value.get_type(schema)?, default.get_type(schema)?]) {
        *value = value.clone().cast_to(&data_type, schema)?;
        *default = default.clone().cast_to(&data_type, schema)?;
    }
    Ok(Some(call.into()))
}

/// DataFusion adds the offsets of a `RANGE` frame in the type of its key, which can overflow or drop a fraction.
fn widen_range_key(call: &WindowFunction, schema: &DFSchema, origins: &Origins) -> Result<Option<Expr>> {
    use DataType::{Date32, Decimal128, Float32, Float64, Int64, Timestamp, UInt64};
    let mut call = call.clone();
    let frame = &mut call.params.window_frame;
    let has_range_offset = frame.units == WindowFrameUnits::Range && !frame.free_range();
    let ([key], true) = (call.params.order_by.as_mut_slice(), has_range_offset) else { return Ok(None) };
    let mut offset_scale = 0;
    for bound in [&mut frame.start_bound, &mut frame.end_bound] {
        let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else {
            continue;
        };
        let ScalarValue::Utf8(Some(text)) = offset else { continue };
        if text.trim_start().starts_with('-') {
            return plan_err!(
                "the RANGE offset {text} is negative; exchange PRECEDING and FOLLOWING instead"
            );
        }
        let number = text.trim().parse::<f64>().ok();
        // Arrow would read the number as months.
        if number.is_some() && is_instant(&key.expr.get_type(schema)?) {
            return plan_err!(
                "the RANGE offset {text} of a date or a timestamp has no unit; write it as INTERVAL '{text} days' or \
                 with another unit"
            );
        }
        if let Some(number) = number.filter(|_| text.contains(['e', 'E'])) {
            *text = number.to_string();
        }
        let digit_count = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        offset_scale = offset_scale.max(i8::try_from(digit_count).unwrap_or(0));
    }
    if let Some(decimal) = origins.convert_fraction(&key.expr, schema, MAX_INTEGER_SCALE) {
        key.expr = decimal;
    }
    let data_type = match key.expr.get_type(schema)? {
        Decimal128(_, scale) => Decimal128(DECIMAL128_MAX_PRECISION, scale.max(offset_scale)),
        data_type if matches!(data_type, Int64 | UInt64) || data_type.is_integer() && offset_scale > 0 => {
            Decimal128(DECIMAL128_MAX_PRECISION, offset_scale)
        }
        Float32 => Float64,
        Date32 => Timestamp(TimeUnit::Microsecond, None),
        Timestamp(unit, zone) => Timestamp(unit.max(TimeUnit::Microsecond), zone),
        data_type if data_type.is_integer() => Int64,
        _ => return Ok(None),
    };
    key.expr = key.expr.clone().cast_to(&data_type, schema)?;
    Ok(Some(call.into()))
}

/// DataFusion's simplifier would turn some regular expressions into a `LIKE` that matches other text.
fn correct_operator(BinaryExpr { left, op, right }: &BinaryExpr) -> Option<Expr> {
    let (is_negated, ignores_case) = match op {
        Operator::RegexMatch => (false, false),
        Operator::RegexIMatch => (false, true),
        Operator::RegexNotMatch => (true, false),
        Operator::RegexNotIMatch => (true, true),
        _ => return None,
    };
    let arguments = [*left.clone(), *right.clone()].into_iter().chain(ignores_case.then(|| lit("i")));
    let test = call_function("regexp_like", arguments.collect());
    Some(if is_negated { !test } else { test })
}
