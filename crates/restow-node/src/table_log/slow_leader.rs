//! Hands a table's log over to a faster voter, once two of the nodes that read its versions have found this one slow.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_protocol::messages::node::HealthLevel;
use restow_protocol::messages::placement::ProbeNode;
use restow_protocol::messages::table::ReportSlowLeader;
use restow_protocol::{Authenticated, HandlerError};
use restow_types::{GroupId, NodeId};

use super::TableLogService;

/// One reader's report may be due to its own link.
const MIN_REPORTER_COUNT: usize = 2;
const REPORT_LIFETIME: Duration = Duration::from_secs(5);
/// A node hands over no log for this long after it has tried to, or has got it that way. If the successor is slow too,
/// the cause is probably its work as the leader.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct SlowLeaderReports(Mutex<ReportState>);

#[derive(Default)]
struct ReportState {
    report_times: HashMap<NodeId, Instant>,
    handover_time: Option<Instant>,
}

impl SlowLeaderReports {
    fn record_succession(&self, now: Instant) {
        self.0.lock().handover_time = Some(now);
    }

    /// Returns whether the leader should hand over now.
    fn add_report(&self, reporter: NodeId, now: Instant) -> bool {
        let state = &mut *self.0.lock();
        state.report_times.retain(|_, time| now - *time < REPORT_LIFETIME);
        state.report_times.insert(reporter, now);
        let is_due = state.report_times.len() >= MIN_REPORTER_COUNT
            && state.handover_time.is_none_or(|time| now - time >= HANDOVER_INTERVAL);
        if is_due {
            state.handover_time = Some(now);
        }
        is_due
    }
}

impl TableLogService {
    pub(super) async fn report_slow_leader(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<ReportSlowLeader>,
    ) -> Result<(), HandlerError> {
        let ReportSlowLeader { table, successor } = request;
        let replica = self.get_replica(table)?;
        if successor == self.node.id {
            replica.slow_leader_reports.record_succession(Instant::now());
            return Ok(());
        }
        replica.log.check_leadership()?;
        if !caller
            .node
            .is_some_and(|reporter| replica.slow_leader_reports.add_report(reporter, Instant::now()))
        {
            return Ok(());
        }
        let group = GroupId::Table(table);
        let pool = &self.node.pool;
        let report = ReportSlowLeader { table, successor };
        let (condition, _) = tokio::join!(pool.call(successor, &ProbeNode), pool.call(successor, &report));
        let is_healthy = condition.is_ok_and(|condition| {
            condition.health.level == HealthLevel::Healthy && !condition.lagging_groups.contains(&group)
        });
        if is_healthy && replica.log.get_group().transfer_leadership(successor).await.is_ok() {
            tracing::info!("handed {group} over to node {successor}, which answers version reads sooner");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handover_needs_two_recent_reporters_and_is_not_repeated_soon() {
        let reports = SlowLeaderReports::default();
        let start_time = Instant::now();
        let add_report = |(reporter, seconds)| {
            reports.add_report(NodeId(reporter), start_time + Duration::from_secs(seconds))
        };
        let outcomes = [(1, 0), (1, 2), (2, 10), (3, 11), (2, 12), (1, 70), (2, 71)].map(add_report);
        assert_eq!(outcomes, [false, false, false, true, false, false, true]);
        reports.record_succession(start_time + Duration::from_secs(200));
        assert_eq!([(1, 201), (2, 202), (1, 260), (2, 261)].map(add_report), [false, false, false, true]);
    }
}
