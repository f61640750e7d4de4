//! Applies a [`SessionZone`] to the expressions of a plan. Applying it twice changes nothing more.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue, internal_err};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator, ScalarUDF, TryCast, lit};

use super::common_type::{UNIFYING_FUNCTIONS, get_text};
use super::functions::{
    PARSE_TIME, call_function, cast_strictly, convert_from_local_times, convert_to_local_times,
    define_function,
};
use super::wrap_error;
use crate::SessionZone;
use crate::time_zone::is_utc;

/// `ToInstant(value, null)` reads a value without a zone as a local time in the zone of the null's type. Text stays text.
const TO_INSTANT: &str = "ToInstant";
/// `ToSessionTime(value, null)` is the inverse, and removes any zone from text.
const TO_SESSION_TIME: &str = "ToSessionTime";
/// Their results depend on the zone of an argument's type.
const CALENDAR_FUNCTIONS: [&str; 11] = [
    "concat",
    "concat_ws",
    "date_diff",
    "date_part",
    "date_trunc",
    "generate_series",
    "range",
    "to_char",
    "to_date",
    "to_local_time",
    "to_time",
];
/// Their arguments are converted to one type.
const MIXING_FUNCTIONS: [&str; 5] = ["date_bin", "date_diff", "generate_series", "nullif", "range"];
const ZONE_FIELDS: [&str; 10] = ["%z", "%:z", "%#z", "%Z", "%s", "%+", "TZ", "tz", "OF", "of"];

pub(super) fn create_functions() -> [Arc<ScalarUDF>; 2] {
    [
        define_function(
            TO_INSTANT,
            |types| Ok(get_result_type(&types[0], Some(find_zone(&types[1])?.get_name().clone()))),
            |arguments, _| convert_to_instants(&arguments[0], &find_zone(arguments[1].data_type())?),
        ),
        define_function(
            TO_SESSION_TIME,
            |types| Ok(get_result_type(&types[0], None)),
            |arguments, _| convert_to_session_times(&arguments[0], &find_zone(arguments[1].data_type())?),
        ),
    ]
}

fn find_zone(data_type: &DataType) -> Result<SessionZone> {
    let DataType::Timestamp(_, Some(name)) = data_type else {
        return internal_err!("{data_type} has no zone");
    };
    SessionZone::new(name).map_err(wrap_error)
}

fn get_result_type(source: &DataType, zone: Option<Arc<str>>) -> DataType {
    match source {
        DataType::Timestamp(unit, _) => DataType::Timestamp(*unit, zone),
        DataType::Date32 => DataType::Timestamp(TimeUnit::Microsecond, zone),
        _ => DataType::Utf8,
    }
}

fn convert_texts(values: &ArrayRef, zone: &SessionZone, is_target_zoned: bool) -> Result<ArrayRef> {
    let texts = cast(values, &DataType::Utf8)?;
    let converted =
        texts.as_string::<i32>().iter().map(|text| Some(zone.convert_text(text?, is_target_zoned)));
    Ok(Arc::new(converted.collect::<StringArray>()))
}

fn set_zone(values: &ArrayRef, zone: &SessionZone) -> Result<ArrayRef> {
    cast_strictly(values, &get_result_type(values.data_type(), Some(zone.get_name().clone())))
}

fn convert_to_instants(values: &ArrayRef, zone: &SessionZone) -> Result<ArrayRef> {
    match values.data_type().is_string() {
        true => convert_texts(values, zone, true),
        false => convert_from_local_times(&set_zone(values, zone)?),
    }
}

fn convert_to_session_times(values: &ArrayRef, zone: &SessionZone) -> Result<ArrayRef> {
    match values.data_type().is_string() {
        true => convert_texts(values, zone, false),
        false => convert_to_local_times(&set_zone(values, zone)?),
    }
}

/// What precedes a cast.
enum Conversion {
    ToInstant,
    ToSessionTime,
    SetZone,
}

fn choose_conversion(source: &DataType, target: &DataType, zone: &SessionZone) -> Option<Conversion> {
    use DataType::{Date32, Time32, Time64, Timestamp};
    match (source, target) {
        (Timestamp(_, None) | Date32, Timestamp(_, Some(_))) if !zone.is_utc() => Some(Conversion::ToInstant),
        (_, Timestamp(_, Some(_))) if source.is_string() && !zone.is_utc() => Some(Conversion::ToInstant),
        (Timestamp(_, Some(_)), Timestamp(_, None)) if !zone.is_utc() => Some(Conversion::ToSessionTime),
        (_, Timestamp(_, None)) if source.is_string() => Some(Conversion::ToSessionTime),
        (Timestamp(_, Some(own)), _)
            if target.is_string() || matches!(target, Date32 | Time32(_) | Time64(_)) =>
        {
            (own != zone.get_name() && !(is_utc(own) && zone.is_utc())).then_some(Conversion::SetZone)
        }
        _ => None,
    }
}

/// Returns the operand for an ordinary cast of `values` to `target`.
pub(super) fn prepare_values(values: &ArrayRef, target: &DataType, zone: &SessionZone) -> Result<ArrayRef> {
    match choose_conversion(values.data_type(), target, zone) {
        Some(Conversion::ToInstant) => convert_to_instants(values, zone),
        Some(Conversion::ToSessionTime) => convert_to_session_times(values, zone),
        Some(Conversion::SetZone) => set_zone(values, zone),
        None => Ok(values.clone()),
    }
}

fn create_conversion(name: &str, operand: Expr, zone: &SessionZone) -> Expr {
    call_function(name, vec![operand, lit(ScalarValue::TimestampSecond(None, Some(zone.get_name().clone())))])
}

/// Like [`prepare_values`].
fn prepare_operand(operand: &mut Expr, target: &DataType, schema: &DFSchema, zone: &SessionZone) {
    let Ok(source) = operand.get_type(schema) else { return };
    let Some(conversion) = choose_conversion(&source, target, zone) else { return };
    // Later stages look for literals.
    if let Some(text) = get_text(operand) {
        let converted = zone.convert_text(text, matches!(conversion, Conversion::ToInstant));
        if converted != text {
            *operand = lit(converted.into_owned());
        }
        return;
    }
    let value = std::mem::take(operand);
    *operand = match conversion {
        Conversion::ToInstant => create_conversion(TO_INSTANT, value, zone),
        Conversion::ToSessionTime => create_conversion(TO_SESSION_TIME, value, zone),
        Conversion::SetZone => {
            Expr::Cast(Cast::new(value.into(), get_result_type(&source, Some(zone.get_name().clone()))))
        }
    };
}

/// Prepares operands that are converted to one type. `keeps_columns` converts the constants in place of a column
/// without a zone, so that its bounds still prune.
fn prepare_mixed_operands(
    operands: Vec<&mut Expr>,
    keeps_columns: bool,
    schema: &DFSchema,
    zone: &SessionZone,
) {
    let mut target = None;
    let mut has_zoned_column = false;
    let mut local_column_type = None;
    for operand in &operands {
        let Ok(data_type) = operand.get_type(schema) else { return };
        match &data_type {
            DataType::Timestamp(_, Some(_)) => {
                has_zoned_column |= operand.any_column_refs() || operand.contains_outer();
                target = Some(data_type);
            }
            DataType::Timestamp(_, None) | DataType::Date32 => {
                if matches!(operand, Expr::Column(_)) {
                    local_column_type = Some(get_result_type(&data_type, None));
                }
                target = target.or(Some(data_type));
            }
            _ => {}
        }
    }
    let is_zoned = matches!(target, Some(DataType::Timestamp(_, Some(_))));
    let local_type = local_column_type.filter(|_| keeps_columns && is_zoned && !has_zoned_column);
    if let Some(target) = local_type.or(target) {
        operands.into_iter().for_each(|operand| prepare_operand(operand, &target, schema, zone));
    }
}

/// The operands of `expr` have their final types.
pub(super) fn prepare_expression(mut expr: Expr, schema: &DFSchema, zone: &SessionZone) -> Expr {
    let use_calendar = |operand: &mut Expr| prepare_operand(operand, &DataType::Date32, schema, zone);
    match &mut expr {
        Expr::Cast(Cast { expr: operand, field }) | Expr::TryCast(TryCast { expr: operand, field }) => {
            prepare_operand(operand, field.data_type(), schema, zone)
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            let is_interval = |operand: &Expr| matches!(operand.get_type(schema), Ok(DataType::Interval(_)));
            if *op == Operator::StringConcat || is_interval(left) || is_interval(right) {
                use_calendar(left);
                use_calendar(right);
            } else {
                prepare_mixed_operands(vec![left, right], *op != Operator::Minus, schema, zone);
            }
        }
        Expr::InList(test) => prepare_mixed_operands(
            [&mut *test.expr].into_iter().chain(&mut test.list).collect(),
            true,
            schema,
            zone,
        ),
        Expr::Case(case) => {
            let (tests, mut results): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(test, result)| (&mut **test, &mut **result)).unzip();
            results.extend(case.else_expr.as_deref_mut());
            prepare_mixed_operands(results, false, schema, zone);
            prepare_mixed_operands(
                case.expr.as_deref_mut().into_iter().chain(tests).collect(),
                false,
                schema,
                zone,
            );
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "current_date" | "current_time") => {
            let Ok(data_type) = expr.get_type(schema) else { return expr };
            let now = Expr::Cast(Cast::new(call_function("now", Vec::new()).into(), data_type));
            return prepare_expression(now, schema, zone);
        }
        Expr::ScalarFunction(call) => {
            if MIXING_FUNCTIONS.contains(&call.name()) || UNIFYING_FUNCTIONS.contains(&call.name()) {
                prepare_mixed_operands(call.args.iter_mut().collect(), false, schema, zone);
            }
            if CALENDAR_FUNCTIONS.contains(&call.name()) {
                call.args.iter_mut().for_each(use_calendar);
            }
        }
        _ => {}
    }
    expr
}

/// Returns whether `expr` is `to_timestamp(text, pattern)`, and the pattern has no zone.
pub(super) fn parses_local_time(expr: &Expr) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let is_local = |pattern: &str| !ZONE_FIELDS.iter().any(|field| pattern.contains(field));
    call.name() == "to_timestamp"
        && matches!(&call.args[..], [_, pattern] if get_text(pattern).is_some_and(is_local))
}

/// Takes the corrected form of a call for which [`parses_local_time`] is true.
pub(super) fn convert_parsed_time(expr: Expr, zone: &SessionZone) -> Expr {
    match &expr {
        Expr::ScalarFunction(call) if call.name() == PARSE_TIME && !zone.is_utc() => {
            create_conversion(TO_INSTANT, expr, zone)
        }
        _ => expr,
    }
}
