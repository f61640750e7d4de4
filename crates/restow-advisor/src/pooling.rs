//! Lets a container use the queries of the whole table.
//!
//! A container counts as having had at least the table's mean number of queries of each class. The changes that
//! this justifies cost no more in total than the table's queries would have wasted without any change, so the busy
//! containers' savings pay for the others. The examples of other containers also keep a design from fitting only
//! the few queries that one container has seen.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use restow_format::ValueRange;
use restow_rewrite::ContainerView;
use restow_types::{ColumnId, ColumnStatistics, QueryClass, QueryShape, RangeTest, Statistics, Value};

use crate::cost::estimate_row_test_cost;
use crate::workload::{Query, convert_test, is_indexable};

/// A container's own samples stand for at most this share of their class, because they are few and their weights vary.
const MAX_OWN_SHARE: f64 = 0.25;
/// The limit on a class's own samples, and on its examples.
const MAX_CLASS_QUERY_COUNT: usize = 64;
/// The part of the design's weight that follows the current mix of classes, and not that of the last hours.
const RECENT_WEIGHT_SHARE: f64 = 0.5;
/// The limits of the ratio of a class's measured time to the model's.
const COST_FACTORS: (f64, f64) = (0.5, 64.0);
/// The measured time counts as much as the model once it covers this many rows.
const TRUSTED_TIMED_ROWS: f64 = 4e6;
/// Its multiples spread evenly over `0..1`.
pub(crate) const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

/// Returns the queries to design for: the container's `own_queries` and the table's, which stand for the greater of
/// their two counts in each class.
pub(crate) fn pool_queries(
    view: &ContainerView,
    classes: &[QueryClass],
    own_queries: &[Query],
) -> Vec<Query> {
    let mut statistics = Statistics::default();
    view.manifest.iter_data_blocks().for_each(|(_, data)| statistics.merge(&data.statistics));
    let mut own_classes: BTreeMap<_, Vec<&Query>> = BTreeMap::new();
    own_queries
        .iter()
        .for_each(|query| own_classes.entry(query.list_tested_columns()).or_default().push(query));
    let classes: Vec<_> = merge_classes(classes).filter(|class| class.query_count > 0.0).collect();
    let recent_count: f64 = classes.iter().map(|class| class.recent_query_count).sum();
    let recent_scale = classes.iter().map(|class| class.query_count).sum::<f64>() / recent_count;

    let mut pooled = Vec::new();
    for class in classes {
        let own = own_classes.remove(&class.columns).unwrap_or_default();
        let own_count: f64 = own.iter().map(|query| query.count).sum();
        let count = class.query_count.max(own_count);
        let own_share = (own_count / count).min(MAX_OWN_SHARE);
        let matched_rows = class.matches_per_row * view.manifest.row_count as f64 / class.query_count;
        let convert_example = |(index, example): (usize, &Arc<QueryShape>)| {
            let shape = Arc::new(adapt_example(view, &statistics, example, index));
            Query::new(view.schema, shape, 0.0, matched_rows).filter(|query| !query.sets.is_empty())
        };
        let examples = class.examples.iter().enumerate().filter_map(convert_example).collect();
        let own = own.into_iter().cloned().collect();
        let recent_ratio = class.recent_query_count * recent_scale / class.query_count;
        let weight_factor =
            1.0 + RECENT_WEIGHT_SHARE * if recent_ratio.is_finite() { recent_ratio - 1.0 } else { 0.0 };
        for query in
            thin_queries(own, own_share * count).chain(thin_queries(examples, (1.0 - own_share) * count))
        {
            let weight = query.count * weight_factor;
            let test_cost_factor = compute_cost_factor(&class);
            pooled.push(Query { weight, test_cost_factor, matched_rows, ..query });
        }
    }
    for own in own_classes.into_values() {
        let count = own.iter().map(|query| query.count).sum();
        pooled.extend(thin_queries(own.into_iter().cloned().collect(), count));
    }
    pooled
}

/// Returns an even sample of `queries`, each of which stands for the same part of `total_count`.
fn thin_queries(queries: Vec<Query>, total_count: f64) -> impl Iterator<Item = Query> {
    let query_count = queries.len();
    let kept_count = queries.len().min(MAX_CLASS_QUERY_COUNT);
    let count = total_count / kept_count as f64;
    (0..kept_count).map(move |index| Query {
        count,
        weight: count,
        ..queries[index * query_count / kept_count].clone()
    })
}

/// Returns the ratio of the rows that the container's own lookups match to the table's mean, or 1 without any.
pub(crate) fn compute_heat(view: &ContainerView, classes: &[QueryClass], own_queries: &[Query]) -> f64 {
    let lookups = own_queries.iter().filter(|query| is_indexable(&query.shape));
    let own_matches: f64 = lookups.map(|query| query.count * query.matched_rows).sum();
    let lookup_classes =
        classes.iter().filter(|class| class.examples.first().is_some_and(|it| is_indexable(it)));
    let mean_matches =
        lookup_classes.map(|class| class.matches_per_row).sum::<f64>() * view.manifest.row_count as f64;
    if mean_matches > 0.0 { own_matches / mean_matches } else { 1.0 }
}

/// Each query is served by one replica, so the counts of the replicas add up.
fn merge_classes(classes: &[QueryClass]) -> impl Iterator<Item = QueryClass> {
    let mut merged: BTreeMap<&[ColumnId], QueryClass> = BTreeMap::new();
    for class in classes {
        let total = merged.entry(&class.columns).or_default();
        total.columns.clone_from(&class.columns);
        total.query_count += class.query_count;
        total.recent_query_count += class.recent_query_count;
        total.matches_per_row += class.matches_per_row;
        total.timed_rows += class.timed_rows;
        total.timed_nanoseconds += class.timed_nanoseconds;
        total.examples.extend_from_slice(&class.examples);
    }
    merged.into_values()
}

fn compute_cost_factor(class: &QueryClass) -> f64 {
    let measured_rows = class.timed_nanoseconds / estimate_row_test_cost(class.columns.len());
    ((measured_rows + TRUSTED_TIMED_ROWS) / (class.timed_rows + TRUSTED_TIMED_ROWS))
        .clamp(COST_FACTORS.0, COST_FACTORS.1)
}

/// Moves each window that misses the container into it, and leaves out any other test that misses it.
fn adapt_example(
    view: &ContainerView,
    statistics: &Statistics,
    example: &QueryShape,
    index: usize,
) -> QueryShape {
    let adapt_test = |(axis, test): (usize, &RangeTest)| {
        let bounds = &*statistics.get_column(test.column)?;
        if convert_test(view.schema, test)?.overlaps_bounds(bounds) {
            return Some(test.clone());
        }
        let position = (index as f64 * GOLDEN_RATIO.powf(1.0 / (1 + axis) as f64)).fract();
        let [range] = &test.ranges[..] else { return None };
        Some(RangeTest { column: test.column, ranges: vec![move_window(range, bounds, position)?] })
    };
    let tests = example.tests.iter().enumerate().filter_map(adapt_test).collect();
    QueryShape { tests, ..example.clone() }
}

/// Returns a range of the same width whose center is at the fraction `position` of `bounds`.
fn move_window(range: &ValueRange, bounds: &ColumnStatistics, position: f64) -> Option<ValueRange> {
    let (Included(start) | Excluded(start), Included(end) | Excluded(end)) = range else { return None };
    let convert_value = |value: &Value| match value {
        Value::Int(value) => Some(*value as f64),
        Value::UInt(value) => Some(*value as f64),
        Value::Decimal(value) => Some(*value as f64),
        Value::Float(value) => Some(*value).filter(|value| value.is_finite()),
        Value::Boolean(_) | Value::Bytes(_) => None,
    };
    let create_value = |number: f64| match start {
        Value::Int(_) => Value::Int(number as i64),
        Value::UInt(_) => Value::UInt(number as u64),
        Value::Decimal(_) => Value::Decimal(number as i128),
        _ => Value::Float(number),
    };
    let (min, max) = (convert_value(bounds.min.as_ref()?)?, convert_value(bounds.max.as_ref()?)?);
    let center = min + position * (max - min);
    let radius = (convert_value(end)? - convert_value(start)?) / 2.0;
    Some((Included(create_value(center - radius)), Included(create_value(center + radius))))
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::Unbounded;

    use super::*;

    #[test]
    fn only_a_bounded_numeric_window_moves_and_it_keeps_its_width() {
        let [min, max] = [1000, 2000].map(|value| Some(Value::Int(value)));
        let bounds = ColumnStatistics { min, max, ..ColumnStatistics::for_nulls(0) };
        let create_window = |start, end| (Included(Value::Int(start)), Included(Value::Int(end)));
        assert_eq!(move_window(&create_window(0, 10), &bounds, 0.25), Some(create_window(1245, 1255)));
        assert_eq!(move_window(&(Unbounded, Included(Value::Int(10))), &bounds, 0.25), None);
        assert_eq!(move_window(&create_window(0, 10), &ColumnStatistics::for_nulls(1), 0.25), None);
    }

    #[test]
    fn measured_time_scales_the_model_once_it_covers_many_rows() {
        let create_class = |timed_rows: f64| QueryClass {
            columns: vec![ColumnId(1)],
            timed_rows,
            timed_nanoseconds: 20.0 * timed_rows * estimate_row_test_cost(1),
            ..QueryClass::default()
        };
        assert_eq!(compute_cost_factor(&create_class(0.0)), 1.0);
        assert!((19.0..20.0).contains(&compute_cost_factor(&create_class(1e9))));
    }
}
