//! Prometheus metrics. One line declares and updates a metric, at the one place that does so:
//!
//! ```text
//! metric!(IntCounterVec, "restow_commits_total", "Commits that this node led", table = name).inc();
//! ```
//!
//! The types are `IntCounterVec`, `IntGaugeVec`, `CounterVec`, `GaugeVec` and `HistogramVec` (in seconds).

use std::collections::BTreeMap;
use std::time::Duration;

use prometheus::core::{Atomic, Collector, GenericCounterVec, GenericGaugeVec};
use prometheus::proto::MetricType;
use prometheus::{HistogramOpts, HistogramVec, Opts};
use restow_protocol::HandlerError;
use restow_protocol::messages::node::MetricSeries;

const DURATION_BUCKETS: [f64; 12] = [1e-4, 3e-4, 1e-3, 3e-3, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0];

/// Returns the series with the given label values, which are `&str`. Without labels, it is the only series.
macro_rules! metric {
    ($type:ident, $name:literal, $help:literal $(, $label:ident = $value:expr)* $(,)?) => {{
        static FAMILY: std::sync::LazyLock<prometheus::$type> = std::sync::LazyLock::new(|| {
            $crate::process::metrics::register_family($name, $help, &[$(stringify!($label)),*])
        });
        FAMILY.with_label_values(&[$($value),*])
    }};
}
pub(crate) use metric;

pub(crate) trait MetricFamily: Collector + Clone + 'static {
    fn create(options: Opts, labels: &[&str]) -> prometheus::Result<Self>;
}

impl<P: Atomic + 'static> MetricFamily for GenericCounterVec<P> {
    fn create(options: Opts, labels: &[&str]) -> prometheus::Result<Self> {
        Self::new(options, labels)
    }
}

impl<P: Atomic + 'static> MetricFamily for GenericGaugeVec<P> {
    fn create(options: Opts, labels: &[&str]) -> prometheus::Result<Self> {
        Self::new(options, labels)
    }
}

impl MetricFamily for HistogramVec {
    fn create(options: Opts, labels: &[&str]) -> prometheus::Result<Self> {
        Self::new(HistogramOpts::from(options).buckets(DURATION_BUCKETS.into()), labels)
    }
}

pub(crate) fn register_family<F: MetricFamily>(name: &str, help: &str, labels: &[&str]) -> F {
    let family =
        F::create(Opts::new(name, help), labels).expect("the metric's name and labels are identifiers");
    if let Err(error) = prometheus::register(Box::new(family.clone())) {
        tracing::error!("metric {name} is declared in two places, and only one is exported: {error}");
    }
    family
}

/// Returns, by method, the number of calls that [`record_call`] has recorded.
pub(crate) fn count_requests() -> BTreeMap<String, u64> {
    let families = prometheus::gather();
    let durations = families.iter().filter(|family| family.get_name() == "restow_request_duration_seconds");
    (durations.flat_map(|family| family.get_metric()))
        .map(|series| {
            (series.get_label()[0].get_value().to_owned(), series.get_histogram().get_sample_count())
        })
        .collect()
}

/// Returns the counters and histograms, by name and label values.
pub(crate) fn collect_series() -> BTreeMap<String, MetricSeries> {
    let mut all_series = BTreeMap::new();
    for family in prometheus::gather() {
        for metric in family.get_metric() {
            let histogram = metric.get_histogram();
            let buckets =
                histogram.get_bucket().iter().map(|it| (it.get_upper_bound(), it.get_cumulative_count()));
            let count = match family.get_field_type() {
                MetricType::COUNTER => metric.get_counter().get_value(),
                MetricType::HISTOGRAM => histogram.get_sample_count() as f64,
                _ => continue,
            };
            let labels = metric.get_label().iter().map(|label| label.get_value());
            let name = Vec::from_iter(std::iter::once(family.get_name()).chain(labels)).join(" ");
            all_series.insert(
                name,
                MetricSeries { count, sum: histogram.get_sample_sum(), buckets: buckets.collect() },
            );
        }
    }
    all_series
}

/// Records a call that ran to its end. A cancelled read is not counted.
pub(crate) fn record_call(method: &'static str, duration: Duration, error: Option<&HandlerError>) {
    metric!(
        HistogramVec,
        "restow_request_duration_seconds",
        "Time in a handler, queues included",
        method = method
    )
    .observe(duration.as_secs_f64());
    let kind = match error {
        None => return,
        Some(HandlerError::NotLeader { .. }) => "NotLeader".to_owned(),
        Some(HandlerError::Failed(error)) => format!("{:?}", error.kind),
    };
    metric!(IntCounterVec, "restow_request_errors_total", "Failed requests", method = method, kind = &kind)
        .inc();
}
