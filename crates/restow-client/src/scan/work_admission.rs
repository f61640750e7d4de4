//! Rejects a long aggregate that its share of busy nodes cannot finish before its deadline.
//!
//! Nodes divide their time equally, so without this an overload lets every query start and none finish. The client
//! decides once, from the first pages, because nodes that decided separately would each admit different queries.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_protocol::messages::query::LongScanLoad;
use restow_types::{Error, Result};

/// The rest allows for the estimate's error.
const MAX_TIMEOUT_FRACTION: f64 = 0.5;
/// In an overload, more arrivals will follow and the lowest of many estimates are admitted. Fewer scans still use all cores.
const OVERLOAD_TIMEOUT_FRACTION: f64 = 0.125;
/// A scan is never rejected for its own cost, or for that of one competitor.
const MIN_SHARING_SCAN_COUNT: f64 = 3.0;

/// How long after a rejection a client expects more.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(5);

/// The time at which a client last rejected a scan.
#[derive(Default)]
pub(super) struct LastRejection(Mutex<Option<Instant>>);

impl LastRejection {
    pub fn record_rejection(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|time| time.elapsed() < OVERLOAD_PERIOD)
    }
}

/// The loads in a scan's first pages.
#[derive(Default)]
pub(super) struct WorkAdmission {
    loads: Vec<LongScanLoad>,
    idle_node_count: usize,
}

pub(super) struct ScanWork {
    pub cpu_time: Duration,
    pub node_count: usize,
    pub request_count: usize,
}

impl WorkAdmission {
    pub fn record_load(&mut self, load: Option<LongScanLoad>) {
        self.idle_node_count += usize::from(load.is_none());
        self.loads.extend(load);
    }

    pub fn is_contended(&self) -> bool {
        self.loads.len() > self.idle_node_count
    }

    /// `is_overloaded` tells whether this client has just had a scan rejected.
    pub fn check_work(&self, work: &ScanWork, timeout: Duration, is_overloaded: bool) -> Result<()> {
        let max_fraction = if is_overloaded { OVERLOAD_TIMEOUT_FRACTION } else { MAX_TIMEOUT_FRACTION };
        let pages_per_node = (work.request_count as f64 / work.node_count as f64).max(1.0);
        let compute_mean = |get_value: &dyn Fn(&LongScanLoad) -> f64| {
            self.loads.iter().map(get_value).sum::<f64>() / self.loads.len() as f64
        };
        let scan_count = compute_mean(&|load| {
            f64::from(load.flow_count) * (1.0 + f64::from(load.connection_page_count) / pages_per_node)
        });
        let core_count = compute_mean(&|load| f64::from(load.core_count)) * work.node_count as f64;
        let seconds = work.cpu_time.as_secs_f64() * scan_count / core_count;
        if scan_count >= MIN_SHARING_SCAN_COUNT && seconds > timeout.as_secs_f64() * max_fraction {
            return Err(Error::overloaded(format!(
                "beside {:.0} other long scans the query would take about {seconds:.1} s, and {timeout:.1?} of its timeout \
                 remain; retry later, or raise the timeout",
                scan_count - 1.0
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_is_rejected_only_if_its_competitors_would_make_it_late() {
        let is_admitted = |cpu_seconds, flow_count, connection_page_count| {
            let mut admission = WorkAdmission::default();
            admission.record_load(Some(LongScanLoad { core_count: 2.0, flow_count, connection_page_count }));
            let work =
                ScanWork { cpu_time: Duration::from_secs(cpu_seconds), node_count: 4, request_count: 16 };
            admission.check_work(&work, Duration::from_secs(10), false).is_ok()
        };
        assert!(is_admitted(8, 5, 0));
        assert!(!is_admitted(8, 6, 0));
        assert!(is_admitted(1, 6, 0), "a smaller scan");
        assert!(is_admitted(8, 1, 16), "beside 4 scans of the same client");
        assert!(!is_admitted(8, 1, 20), "beside 5 scans of the same client");
        assert!(is_admitted(800, 2, 0), "late by its own cost");
    }
}
