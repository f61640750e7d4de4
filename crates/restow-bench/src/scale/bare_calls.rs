//! The limit: the rate of bare calls from all generators to the nodes' machines.

use std::fmt;
use std::time::Duration;

use restow_types::Result;
use serde::Serialize;

use super::Generator;
use super::distribution::Distribution;
use super::phase::Phase;
use crate::report::Summary;

/// Their rate settles within a second, however long the trials are.
const MAX_DURATION: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize)]
pub struct BareCalls {
    concurrency: usize,
    response_bytes: u32,
    pub rate: f64,
    pub latencies: Summary,
    phase: Phase,
}

impl Generator {
    pub(super) async fn measure_bare_calls(&self, concurrency: usize) -> Result<BareCalls> {
        let options = &self.options;
        let step = format!("bare-calls-{concurrency}");
        let response_bytes = options.bare_call_bytes;
        let measure = async || {
            self.agents
                .measure_calls(
                    options.get_share(concurrency),
                    response_bytes,
                    options.duration.min(MAX_DURATION),
                )
                .await
        };
        let (own, phase) = self.run_phase(&step, measure).await?;
        let mut rate = 0.0;
        let mut latencies = Distribution::default();
        for share in self.exchange.gather(&format!("{step}/result"), &own).await? {
            rate += share.0;
            latencies.merge(&share.1);
        }
        Ok(BareCalls { concurrency, response_bytes, rate, latencies: latencies.summarize(), phase })
    }
}

impl fmt::Display for BareCalls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { concurrency, response_bytes, rate, phase, .. } = self;
        let Summary { p50_ms, p99_ms, miss_count, .. } = self.latencies;
        write!(
            formatter,
            "{concurrency} concurrent bare calls of {response_bytes} bytes: {rate:.0}/s, p50 {p50_ms:.1} ms, p99 \
             {p99_ms:.1} ms, {miss_count} timed out\n{phase}"
        )
    }
}
