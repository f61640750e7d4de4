//! Rejects a long aggregate that its share of busy nodes cannot finish before its deadline.
//!
//! Nodes divide their time equally, so without this an overload lets every query start and none finish. The client
//! decides once, from the first pages, because nodes that decided separately would each admit different queries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_protocol::messages::query::LongScanLoad;
use restow_types::{Error, Result};

/// The rest allows for the estimate's error.
const MAX_TIMEOUT_FRACTION: f64 = 0.5;
/// In an overload, more arrivals will follow and the lowest of many estimates are admitted. Fewer scans still use all cores.
const OVERLOAD_TIMEOUT_FRACTION: f64 = 0.25;
/// A scan is never rejected for its own cost, or for that of one competitor.
const MIN_SHARING_SCAN_COUNT: f64 = 3.0;

/// How long after a rejection a client expects more.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(5);

/// What the scans of a client know about an overload.
#[derive(Default)]
pub(super) struct OverloadState {
    /// The time of the latest rejection, and the load that caused it.
    last_rejection: Mutex<Option<(Instant, LongScanLoad)>>,
    /// Each running admitted scan holds a clone.
    admitted_scan: AdmittedScan,
}

/// Counts as a running long scan of its client until it is dropped.
#[derive(Clone, Default)]
pub(super) struct AdmittedScan(Arc<()>);

impl OverloadState {
    pub fn is_overloaded(&self) -> bool {
        self.get_rejection_load().is_some()
    }

    fn get_rejection_load(&self) -> Option<LongScanLoad> {
        self.last_rejection.lock().filter(|(time, _)| time.elapsed() < OVERLOAD_PERIOD).map(|(_, load)| load)
    }

    pub fn register_scan(&self) -> AdmittedScan {
        self.admitted_scan.clone()
    }

    fn count_admitted_scans(&self) -> usize {
        Arc::strong_count(&self.admitted_scan.0) - 1
    }
}

/// The loads in a scan's first pages.
#[derive(Default)]
pub(super) struct WorkAdmission {
    loads: Vec<LongScanLoad>,
    idle_node_count: usize,
    /// Whether `loads` has that of an earlier rejection, which must not prolong its own period.
    has_earlier_load: bool,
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

    /// Returns false if the scan is admitted whatever its work.
    pub fn is_contended(&mut self, overload: &OverloadState) -> bool {
        if self.loads.len() > self.idle_node_count {
            return true;
        }
        // The first pages to return are those of the least loaded nodes, which may be idle even in an overload.
        let load = overload.get_rejection_load().filter(|_| overload.count_admitted_scans() > 0);
        self.loads.extend(load.map(|load| LongScanLoad { connection_page_count: 0, ..load }));
        self.has_earlier_load = load.is_some();
        self.has_earlier_load
    }

    /// Requires that [`Self::is_contended`] has returned true.
    pub fn check_work(&self, work: &ScanWork, timeout: Duration, overload: &OverloadState) -> Result<()> {
        // A node's queue has only the current pages of the client's scans, so it understates their number.
        let (max_fraction, min_own_scan_count) = match overload.is_overloaded() {
            true => (OVERLOAD_TIMEOUT_FRACTION, overload.count_admitted_scans() as f64),
            false => (MAX_TIMEOUT_FRACTION, 0.0),
        };
        let pages_per_node = (work.request_count as f64 / work.node_count as f64).max(1.0);
        let compute_mean = |get_value: &dyn Fn(&LongScanLoad) -> f64| {
            self.loads.iter().map(get_value).sum::<f64>() / self.loads.len() as f64
        };
        let scan_count = compute_mean(&|load| {
            let own_scan_count = f64::from(load.connection_page_count) / pages_per_node;
            f64::from(load.flow_count) * (1.0 + own_scan_count.max(min_own_scan_count))
        });
        let core_count = compute_mean(&|load| f64::from(load.core_count)) * work.node_count as f64;
        let seconds = work.cpu_time.as_secs_f64() * scan_count / core_count;
        if scan_count >= MIN_SHARING_SCAN_COUNT && seconds > timeout.as_secs_f64() * max_fraction {
            if !self.has_earlier_load {
                *overload.last_rejection.lock() = self.loads.first().map(|load| (Instant::now(), *load));
            }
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
            admission.check_work(&work, Duration::from_secs(10), &OverloadState::default()).is_ok()
        };
        assert!(is_admitted(8, 5, 0));
        assert!(!is_admitted(8, 6, 0));
        assert!(is_admitted(1, 6, 0), "a smaller scan");
        assert!(is_admitted(8, 1, 16), "beside 4 scans of the same client");
        assert!(!is_admitted(8, 1, 20), "beside 5 scans of the same client");
        assert!(is_admitted(800, 2, 0), "late by its own cost");
    }

    #[test]
    fn after_a_rejection_an_idle_node_admits_a_scan_only_beside_few_scans_of_its_client() {
        let overload = OverloadState::default();
        let is_admitted = |load| {
            let mut admission = WorkAdmission::default();
            admission.record_load(load);
            let work = ScanWork { cpu_time: Duration::from_secs(1), node_count: 4, request_count: 16 };
            !admission.is_contended(&overload)
                || admission.check_work(&work, Duration::from_secs(10), &overload).is_ok()
        };
        let mut scans = vec![overload.register_scan(); 20];
        assert!(is_admitted(None));
        assert!(!is_admitted(Some(LongScanLoad {
            core_count: 2.0,
            flow_count: 1,
            connection_page_count: 400
        })));
        assert!(!is_admitted(None));
        scans.pop();
        assert!(is_admitted(None));
    }
}
