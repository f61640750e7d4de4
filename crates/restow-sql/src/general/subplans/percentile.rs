//! Computes exact percentiles without moving the values to the client.
//!
//! A percentile is a function of the values at two adjacent ranks. Each scan counts the values of a range in buckets,
//! and the bucket with those ranks becomes the next range. The last scan returns the few values that remain.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float64Type, Int64Type, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count::count_all;
use datafusion::functions_aggregate::percentile_cont::percentile_cont_udaf;
use datafusion::logical_expr::expr::AggregateFunction as Call;
use datafusion::logical_expr::{
    Aggregate as AggregateNode, AggregateUDF, Expr, ExprSchemable, LogicalPlan, Projection, lit,
};
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions as physical;
use futures::future::try_join_all;
use restow_format::build_array;
use restow_scan::{
    Aggregate, AggregateFunction, ArithmeticOperator, ComparisonOperator, Expression, LookupColumn,
    LookupKeys, NumericFunction,
};
use restow_types::{ColumnType, Value};

use super::{MAX_FEW_GROUPS, SubplanRunner};
use crate::general::lookup::{ValueList, create_lookup_call, create_lookup_keys};
use crate::general::percentile_cont::PERCENTILE_CONT;
use crate::general::provider::ScanProvider;
use crate::general::pushdown::{RowSource, convert_argument, find_call, push_node};
use crate::general::wrap_error;

/// With more groups, the buckets of the pages would be about as large as the values.
const MAX_GROUP_COUNT: usize = 20_000;
/// The buckets of one page, over all groups and percentiles.
const TOTAL_BUCKET_COUNT: usize = 1024;
const MIN_BUCKET_COUNT: usize = 8;
/// The last scan returns the values themselves, once there are at most this many for each bucket. The pages of another
/// scan would repeat each bucket about as often.
const MAX_FETCHED_VALUES_PER_BUCKET: usize = 24;
/// Values that differ in magnitude by a great factor narrow slowly. After this many scans, the rest are fetched.
const MAX_SCAN_COUNT: usize = 12;

struct Percentile {
    argument: Expression,
    column_type: ColumnType,
    fraction: f64,
    is_descending: bool,
    /// Interpolates between two values.
    function: Arc<AggregateUDF>,
}

/// Values that are adjacent in the sort order.
#[derive(Clone)]
struct Bucket {
    min: Value,
    max: Value,
    count: u64,
}

/// The search for one percentile of one group.
enum Search {
    /// The values at the two ranks, or `None` for a group without values.
    Done(Option<[Value; 2]>),
    /// The ranks are counted from the start of the bucket.
    Within(Bucket, [u64; 2]),
}

impl Search {
    /// `buckets` are sorted, and have more than `ranks[1]` values.
    fn narrow_range(buckets: impl IntoIterator<Item = Bucket>, mut ranks: [u64; 2]) -> Option<Self> {
        let mut buckets = buckets.into_iter();
        loop {
            let bucket = buckets.next()?;
            if ranks[0] >= bucket.count {
                ranks = ranks.map(|rank| rank - bucket.count);
            } else if ranks[1] >= bucket.count {
                return Some(Self::Done(Some([bucket.max, buckets.next()?.min])));
            } else if bucket.min == bucket.max {
                return Some(Self::Done(Some([bucket.min, bucket.max])));
            } else {
                return Some(Self::Within(bucket, ranks));
            }
        }
    }

    fn get_bucket(&self) -> Option<&Bucket> {
        if let Self::Within(bucket, _) = self { Some(bucket) } else { None }
    }
}

impl Percentile {
    fn from_call(source: &RowSource, call: &Call, result_type: &DataType) -> Option<Self> {
        let fraction = match (call.func.name(), &call.params.args[..]) {
            _ if call.params.distinct => return None,
            ("median", [_]) => 0.5,
            ("percentile_cont", [_, Expr::Literal(ScalarValue::Float64(fraction), _), ..]) => (*fraction)?,
            _ => return None,
        };
        let is_descending = call.func.supports_within_group_clause()
            && call.params.order_by.first().is_some_and(|key| !key.asc);
        let (argument, column_type) = convert_argument(&source.converter, call)?;
        let data_type = column_type.to_arrow();
        let is_supported = (0.0..=1.0).contains(&fraction)
            && data_type == *result_type
            && (data_type.is_floating() || data_type.is_decimal());
        let function = if call.func == *PERCENTILE_CONT { call.func.clone() } else { percentile_cont_udaf() };
        is_supported.then_some(Self { argument, column_type, fraction, is_descending, function })
    }

    /// Returns the position of the percentile among `count` sorted values.
    fn locate_value(&self, count: u64) -> f64 {
        (if self.is_descending { 1.0 - self.fraction } else { self.fraction }) * (count - 1) as f64
    }

    fn create_bucket_aggregates(&self) -> Vec<Aggregate> {
        let functions = [AggregateFunction::Min, AggregateFunction::Max, AggregateFunction::Count];
        functions.map(|function| Aggregate { function, argument: Some(self.argument.clone()) }).into()
    }

    fn build_array<'a>(&self, values: impl IntoIterator<Item = Option<&'a Value>>) -> Result<ArrayRef> {
        build_array(&self.column_type, values).map_err(wrap_error)
    }

    /// Uses the aggregate's own interpolation, so that the result is the one that the client would compute.
    fn interpolate_values(&self, values: &[Value; 2], count: u64) -> Result<ScalarValue> {
        let schema = Arc::new(Schema::new(vec![Field::new("value", self.column_type.to_arrow(), true)]));
        let fraction = ScalarValue::from(self.locate_value(count).fract());
        let arguments = vec![physical::col("value", &schema)?, physical::lit(fraction.clone())];
        let call = AggregateExprBuilder::new(self.function.clone(), arguments)
            .schema(schema)
            .alias("percentile")
            .build()?;
        let mut accumulator = call.create_accumulator()?;
        accumulator
            .update_batch(&[self.build_array(values.iter().map(Some))?, fraction.to_array_of_size(2)?])?;
        accumulator.evaluate()
    }
}

/// Returns the bucket of each row of `batch`, whose three columns from `start` are the bucket aggregates.
fn read_buckets(batch: &RecordBatch, start: usize) -> Option<Vec<Option<Bucket>>> {
    let mins = ValueList::from_array(batch.column(start))?.values;
    let maxes = ValueList::from_array(batch.column(start + 1))?.values;
    let counts = batch.column(start + 2).as_primitive::<Int64Type>().values();
    let rows = mins.into_iter().zip(maxes).zip(counts);
    Some(
        rows.map(|((min, max), count)| Some(Bucket { min: min?, max: max?, count: *count as u64 })).collect(),
    )
}

/// The groups of a scan, for which the percentiles are searched.
struct Groups<'a> {
    provider: &'a ScanProvider,
    inputs: &'a [Expression],
    keys: Arc<LookupKeys>,
    bucket_count: usize,
}

impl Groups<'_> {
    /// Returns the element of `values` for the group of a row.
    fn look_up(&self, column_type: &ColumnType, mut values: Vec<Option<Value>>) -> Result<Expression> {
        let column_type = column_type.clone();
        if self.inputs.is_empty() {
            return Ok(Expression::Literal { value: values.swap_remove(0), column_type });
        }
        let values = LookupColumn::new(&ValueList { column_type, values }.to_array()?).map_err(wrap_error)?;
        Ok(Expression::Lookup {
            inputs: self.inputs.to_vec(),
            keys: self.keys.clone(),
            values: values.into(),
        })
    }

    /// Returns a number that does not decrease with the argument, and takes about `bucket_count` values in each range.
    fn create_bucket_key(&self, percentile: &Percentile, ranges: &[Option<&Bucket>]) -> Result<Expression> {
        let convert_bounds = |get_bound: fn(&Bucket) -> &Value| {
            Result::<_>::Ok(cast(
                &percentile.build_array(ranges.iter().map(|range| range.map(get_bound)))?,
                &DataType::Float64,
            )?)
        };
        let mins = convert_bounds(|range| &range.min)?;
        let maxes = convert_bounds(|range| &range.max)?;
        let compute_width = |(min, max): (Option<f64>, Option<f64>)| {
            // Dividing by the largest float sets the infinite values apart from the others.
            let width = max? / self.bucket_count as f64 - min? / self.bucket_count as f64;
            Some(Value::Float(if width.is_finite() { width.max(f64::MIN_POSITIVE) } else { f64::MAX }))
        };
        let widths = mins
            .as_primitive::<Float64Type>()
            .iter()
            .zip(maxes.as_primitive::<Float64Type>())
            .map(compute_width);
        let left =
            Expression::Cast { input: percentile.argument.clone().into(), column_type: ColumnType::Float64 }
                .into();
        let right = self.look_up(&ColumnType::Float64, widths.collect())?.into();
        let quotient = Expression::Arithmetic { operator: ArithmeticOperator::Divide, left, right };
        Ok(Expression::Function { function: NumericFunction::Floor, input: quotient.into() })
    }
}

impl SubplanRunner<'_> {
    /// Replaces the percentiles of `node` by their values, if the scan can compute its other aggregates.
    pub(super) async fn compute_percentiles(&self, node: &AggregateNode) -> Result<Option<LogicalPlan>> {
        let convert_calls = |source: RowSource| {
            let convert_call = |expr: &Expr| {
                Percentile::from_call(&source, find_call(expr)?, &expr.get_type(node.input.schema()).ok()?)
            };
            let percentiles: Vec<_> = node.aggr_expr.iter().map(convert_call).collect();
            percentiles.iter().flatten().next()?;
            let others =
                node.aggr_expr.iter().zip(&percentiles).filter(|(_, percentile)| percentile.is_none());
            let others =
                others.map(|(expr, _)| expr.clone()).chain([count_all().alias("RowCount")]).collect();
            let rest = AggregateNode::try_new(node.input.clone(), node.group_expr.clone(), others).ok()?;
            let keys: Vec<_> = node
                .group_expr
                .iter()
                .map(|key| source.converter.convert_expression(key))
                .collect::<Option<_>>()?;
            Some((source.provider.clone(), keys, percentiles, push_node(&LogicalPlan::Aggregate(rest))?))
        };
        let Some((provider, inputs, percentiles, rest)) =
            RowSource::from_plan(&node.input).and_then(convert_calls)
        else {
            return Ok(None);
        };
        let aggregates =
            percentiles.iter().flatten().flat_map(Percentile::create_bucket_aggregates).collect();
        // Many groups keep all nodes busy, so one exchange of their values costs less than the scans of a search.
        let max_group_count =
            if self.log.exchange_options.is_some() { MAX_FEW_GROUPS } else { MAX_GROUP_COUNT };
        let Some(totals) =
            self.collect_groups(&provider, Vec::new(), inputs.clone(), aggregates, max_group_count).await?
        else {
            return Ok(None);
        };
        let Some(keys) = create_lookup_keys(&totals.columns()[..inputs.len()]) else {
            return Ok(None);
        };
        let search_count = totals.num_rows() * percentiles.iter().flatten().count();
        let bucket_count = MIN_BUCKET_COUNT.max(TOTAL_BUCKET_COUNT / search_count);
        let groups = Groups { provider: &provider, inputs: &inputs, keys, bucket_count };
        let searches = percentiles.iter().flatten().enumerate().map(|(index, percentile)| {
            let (runner, groups) = (self.create_branch(), &groups);
            let totals = read_buckets(&totals, inputs.len() + 3 * index);
            async move { runner.search_percentile(groups, percentile, totals).await }
        });
        let mut results = try_join_all(Vec::from_iter(searches)).await?.into_iter();

        let mut exprs: Vec<_> = node.schema.columns().into_iter().map(Expr::Column).collect();
        let (key_columns, aggregate_columns) = exprs.split_at_mut(inputs.len());
        for (column, _) in
            aggregate_columns.iter_mut().zip(&percentiles).filter(|(_, percentile)| percentile.is_some())
        {
            let value = match results.next().flatten() {
                Some(values) if inputs.is_empty() => Some(lit(ScalarValue::try_from_array(&values, 0)?)),
                values => values
                    .and_then(|values| create_lookup_call(key_columns.to_vec(), &groups.keys, &values, true)),
            };
            let Some(value) = value else { return Ok(None) };
            let (qualifier, name) = column.qualified_name();
            *column = value.alias_qualified(qualifier, name);
        }
        Ok(Some(LogicalPlan::Projection(Projection::try_new(exprs, Arc::new(rest))?)))
    }

    /// Returns the percentile of each group. `totals` has the bucket of all the values of each group.
    async fn search_percentile(
        &self,
        groups: &Groups<'_>,
        percentile: &Percentile,
        totals: Option<Vec<Option<Bucket>>>,
    ) -> Result<Option<ArrayRef>> {
        let start_search = |total: &Option<Bucket>| {
            let Some(total) = total else { return Some(Search::Done(None)) };
            let position = percentile.locate_value(total.count);
            Search::narrow_range([total.clone()], [position.floor() as u64, position.ceil() as u64])
        };
        let Some(totals) = totals else { return Ok(None) };
        let Some(mut searches) = totals.iter().map(start_search).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        for scan_index in 1..=MAX_SCAN_COUNT {
            if searches.iter().any(|search| search.get_bucket().is_some())
                && self
                    .narrow_searches(groups, percentile, &mut searches, scan_index == MAX_SCAN_COUNT)
                    .await?
                    .is_none()
            {
                return Ok(None);
            }
        }
        let finish_search = |(search, total): (&Search, &Option<Bucket>)| match (search, total) {
            (Search::Done(Some(values)), Some(total)) => percentile.interpolate_values(values, total.count),
            _ => ScalarValue::try_from(percentile.column_type.to_arrow()),
        };
        let values: Vec<_> = searches.iter().zip(&totals).map(finish_search).collect::<Result<_>>()?;
        ScalarValue::iter_to_array(values).map(Some)
    }

    /// Runs one scan. With `is_last`, or if few values remain, it finishes every search.
    async fn narrow_searches(
        &self,
        groups: &Groups<'_>,
        percentile: &Percentile,
        searches: &mut [Search],
        is_last: bool,
    ) -> Result<Option<()>> {
        let ranges: Vec<_> = searches.iter().map(Search::get_bucket).collect();
        let compare_with_bound = |operator, get_bound: fn(&Bucket) -> &Value| {
            let bounds = ranges.iter().map(|range| range.map(get_bound).cloned()).collect();
            let right = groups.look_up(&percentile.column_type, bounds)?.into();
            Result::<_>::Ok(Expression::Compare { operator, left: percentile.argument.clone().into(), right })
        };
        let mut filters = vec![
            compare_with_bound(ComparisonOperator::GreaterOrEqual, |range| &range.min)?,
            compare_with_bound(ComparisonOperator::LessOrEqual, |range| &range.max)?,
        ];
        // The hull of the ranges is tested on encoded chunks, and prunes.
        let hull = [
            (ComparisonOperator::GreaterOrEqual, ranges.iter().flatten().map(|range| &range.min).min()),
            (ComparisonOperator::LessOrEqual, ranges.iter().flatten().map(|range| &range.max).max()),
        ];
        filters.splice(
            ..0,
            hull.map(|(operator, bound)| {
                let right = Expression::Literal {
                    value: bound.cloned(),
                    column_type: percentile.column_type.clone(),
                }
                .into();
                Expression::Compare { operator, left: percentile.argument.clone().into(), right }
            }),
        );
        let remaining_count: u64 = ranges.iter().flatten().map(|range| range.count).sum();
        let bucket_key = match is_last
            || remaining_count <= (ranges.len() * groups.bucket_count * MAX_FETCHED_VALUES_PER_BUCKET) as u64
        {
            true => percentile.argument.clone(),
            false => groups.create_bucket_key(percentile, &ranges)?,
        };
        let indices = (0..searches.len()).map(|index| Some(Value::Int(index as i64))).collect();
        let keys = vec![groups.look_up(&ColumnType::Int32, indices)?, bucket_key];
        let batch = self
            .collect_groups(groups.provider, filters, keys, percentile.create_bucket_aggregates(), usize::MAX)
            .await?;
        let update_searches = |batch: RecordBatch| {
            let mut buckets_by_group = vec![Vec::new(); searches.len()];
            let indices = batch.column(0).as_primitive::<arrow::datatypes::Int32Type>().values();
            for (index, bucket) in indices.iter().zip(read_buckets(&batch, 2)?) {
                buckets_by_group.get_mut(*index as usize)?.extend(bucket);
            }
            for (search, mut buckets) in searches.iter_mut().zip(buckets_by_group) {
                if let Search::Within(_, ranks) = search {
                    buckets.sort_unstable_by(|left: &Bucket, right| left.min.cmp(&right.min));
                    *search = Search::narrow_range(buckets, *ranks)?;
                }
            }
            Some(())
        };
        Ok(batch.and_then(update_searches))
    }
}
