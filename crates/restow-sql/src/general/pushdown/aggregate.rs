//! Translates a grouping into a scan's.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{SortOptions, is_not_null, take};
use arrow::row::{RowConverter, SortField};
use datafusion::logical_expr::expr::{AggregateFunction as Call, NullTreatment};
use datafusion::logical_expr::{Aggregate as AggregateNode, Expr};
use restow_scan::{Aggregate, AggregateFunction, Expression, ScanOutput, SortKey};
use restow_types::{ColumnId, ColumnType, Result};

use super::row_source::RowSource;
use crate::general::aggregates::find_exact_function;
use crate::general::conversion::ExpressionConverter;
use crate::general::provider::ScanProvider;
use crate::scan::parse_aggregate_function;
use crate::scan::restrict_value;

/// Extracts the value from the result of an [`Expression::EncodeRow`].
#[derive(Clone)]
pub(in crate::general) struct RowDecoder(Vec<SortField>);

/// The keys that precede `_row_id` in an order of rows.
#[derive(Clone, Default)]
pub(in crate::general) struct RowOrder {
    pub keys: Vec<SortKey>,
    pub key_types: Vec<ColumnType>,
}

impl RowOrder {
    /// Drops the keys that are equal within each group, as the first keys of a `DISTINCT ON` are. A scan filters the rows by
    /// the first key that remains.
    pub fn remove_group_keys(self, group_keys: &[Expression]) -> Self {
        let keys = self.keys.into_iter().zip(self.key_types);
        let (keys, key_types) = keys.filter(|(key, _)| !group_keys.contains(&key.expression)).unzip();
        Self { keys, key_types }
    }

    /// Returns the expression whose minimum holds the `value` of the first row. `value` breaks ties.
    pub fn encode_value(self, value: Expression, value_type: &ColumnType) -> (Expression, RowDecoder) {
        let create_field = |(key, key_type): (&SortKey, &ColumnType)| {
            let options = SortOptions { descending: key.descending, nulls_first: key.nulls_first };
            SortField::new_with_options(key_type.to_arrow(), options)
        };
        let fields = self
            .keys
            .iter()
            .zip(&self.key_types)
            .map(create_field)
            .chain([SortField::new(value_type.to_arrow())]);
        let decoder = RowDecoder(fields.collect());
        (Expression::EncodeRow { sort_keys: self.keys, value: value.into() }, decoder)
    }
}

impl RowDecoder {
    pub fn decode_values(&self, rows: &ArrayRef) -> Result<ArrayRef> {
        let is_valid = is_not_null(rows)?;
        let converter = RowConverter::new(self.0.clone())?;
        let parser = converter.parser();
        let valid_rows = rows.as_binary::<i32>().iter().flatten().map(|row| parser.parse(row));
        let values = converter.convert_rows(valid_rows)?.swap_remove(self.0.len() - 1);
        if rows.null_count() == 0 {
            return Ok(values);
        }
        let mut indices = 0u32..;
        let indices = is_valid.values().iter().map(|is_valid| is_valid.then(|| indices.next())?);
        Ok(take(&values, &indices.collect::<arrow::array::UInt32Array>(), None)?)
    }
}

pub(in crate::general) fn find_call(expr: &Expr) -> Option<&Call> {
    match expr {
        Expr::Alias(alias) => find_call(&alias.expr),
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    }
}

pub(super) fn absorb_aggregate(node: &AggregateNode) -> Option<ScanProvider> {
    let (source, unnest) = match RowSource::from_plan(&node.input) {
        Some(source) => (source, None),
        None => RowSource::from_unnested_plan(&node.input)
            .map(|(source, unnest)| (source, Some(unnest.into())))?,
    };
    let converter = &source.converter;
    let mut provider = source.provider.clone();
    provider.scan.input_order = source.order.keys.clone();
    let group_keys: Vec<_> =
        node.group_expr.iter().map(|key| converter.convert_expression(key)).collect::<Option<_>>()?;
    let mut aggregates = Vec::new();
    for expr in &node.aggr_expr {
        let (aggregate, decoder) = convert_aggregate(&source, find_call(expr)?, &group_keys)?;
        provider.row_decoders.extend(decoder.map(|decoder| (group_keys.len() + aggregates.len(), decoder)));
        aggregates.push(aggregate);
    }
    provider.scan.output = ScanOutput::Aggregates { group_keys, aggregates, limit: None, unnest };
    // If the order of the groups matters, the scan gets one more aggregate, whose keys count toward its limits.
    let mut ordered_scan = provider.scan.clone();
    if let ScanOutput::Aggregates { aggregates, .. } = &mut ordered_scan.output
        && !provider.scan.input_order.is_empty()
    {
        aggregates.push(provider.scan.create_first_row_aggregate().0);
    }
    ordered_scan.is_supported().then_some(provider)
}

/// Returns the first argument of `call` and its type. It is null in the rows that the call's `FILTER` rejects.
pub(in crate::general) fn convert_argument(
    converter: &ExpressionConverter,
    call: &Call,
) -> Option<(Expression, ColumnType)> {
    let argument = call.params.args.first()?;
    let column_type = converter.get_column_type(argument)?;
    let value = apply_filter(converter, call, converter.convert_expression(argument)?, &column_type)?;
    Some((value, column_type))
}

fn apply_filter(
    converter: &ExpressionConverter,
    call: &Call,
    value: Expression,
    column_type: &ColumnType,
) -> Option<Expression> {
    Some(match &call.params.filter {
        Some(filter) => restrict_value(value, column_type.clone(), converter.convert_expression(filter)?),
        None => value,
    })
}

fn convert_aggregate(
    source: &RowSource,
    call: &Call,
    group_keys: &[Expression],
) -> Option<(Aggregate, Option<RowDecoder>)> {
    let [argument] = &call.params.args[..] else { return None };
    let function = match (call.func.name(), call.params.distinct) {
        ("first_value" | "last_value", false) => return convert_first_value(source, call, group_keys),
        ("count", true) => AggregateFunction::CountDistinct,
        ("min" | "bool_and", _) => AggregateFunction::Min,
        ("max" | "bool_or", _) => AggregateFunction::Max,
        (name, false) => find_exact_function(&call.func).or_else(|| parse_aggregate_function(name))?,
        (_, true) => return None,
    };
    let counts_rows = function == AggregateFunction::Count
        && call.params.filter.is_none()
        && argument.as_literal().is_some_and(|value| !value.is_null());
    let argument = match argument {
        _ if counts_rows => None,
        // An array is null where its stored value is.
        Expr::Column(column) if function == AggregateFunction::Count && call.params.filter.is_none() => {
            Some(source.converter.find_stored_value(column)?.clone())
        }
        _ => Some(convert_argument(&source.converter, call)?.0),
    };
    Some((Aggregate { function, argument }, None))
}

fn convert_first_value(
    source: &RowSource,
    call: &Call,
    group_keys: &[Expression],
) -> Option<(Aggregate, Option<RowDecoder>)> {
    let converter = &source.converter;
    let argument = call.params.args.first()?;
    let value = converter.convert_expression(argument)?;
    let mut order = source.convert_order(&call.params.order_by)?.remove_group_keys(group_keys);
    order.keys.push(SortKey {
        expression: Expression::Column(ColumnId::ROW_ID),
        descending: false,
        nulls_first: false,
    });
    order.key_types.push(ColumnType::Int64);
    if call.func.name() == "last_value" {
        for key in &mut order.keys {
            key.descending = !key.descending;
            key.nulls_first = !key.nulls_first;
        }
    }
    let (mut row, decoder) = order.encode_value(value.clone(), &converter.get_column_type(argument)?);
    if call.params.null_treatment == Some(NullTreatment::IgnoreNulls) {
        row = restrict_value(row, ColumnType::Binary, !Expression::IsNull(value.into()));
    }
    let argument = Some(apply_filter(converter, call, row, &ColumnType::Binary)?);
    Some((Aggregate { function: AggregateFunction::Min, argument }, Some(decoder)))
}
