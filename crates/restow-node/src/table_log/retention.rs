//! The table log leader's part in data retention: it advances the table's clock, and has the directory release
//! the containers that have expired.

use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_protocol::HandlerError;
use restow_protocol::messages::directory::ReleaseContainer;
use restow_state::table::{TableCommand, TableState};
use restow_types::{ContainerKey, Result, TableId};

use crate::Node;
use crate::replicas::replicated::Replicated;

/// A container expires at most two intervals late, and a change of leader loses at most one.
const CLOCK_INTERVALS_PER_RETENTION: u64 = 20;
const MIN_CLOCK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CLOCK_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);

fn get_clock_interval(node: &Node, state: &TableState) -> Duration {
    let retention_ms = state
        .get_snapshot()
        .options
        .retention_ms
        .filter(|_| state.has_sealed_container())
        .unwrap_or(u64::MAX);
    let purge_delay_ms = if state.has_planned_purge() { node.get_purge_delay_ms() } else { u64::MAX };
    Duration::from_millis(retention_ms.min(purge_delay_ms) / CLOCK_INTERVALS_PER_RETENTION)
        .clamp(MIN_CLOCK_INTERVAL, MAX_CLOCK_INTERVAL)
}

/// Runs on every replica of the table's log until it is removed.
pub async fn apply_retention(
    node: Arc<Node>,
    table: TableId,
    log: Arc<Replicated<TableState>>,
) -> Result<()> {
    tokio::try_join!(
        advance_clock(&node, &log),
        super::purges::schedule_purges(&node, &log),
        release_containers(&node, table, &log)
    )
    .map(drop)
}

/// The clock also runs without a retention, so that one that is set later applies to the existing containers.
async fn advance_clock(node: &Node, log: &Replicated<TableState>) -> Result<()> {
    loop {
        log.wait_until(|state| state.get_running_clock_ms().is_some()).await?;
        let (clock_ms, interval) =
            log.read_applied(|state| (state.get_running_clock_ms(), get_clock_interval(node, state)));
        let (Some(start_ms), start_time) = (clock_ms, Instant::now()) else { continue };
        let change = log.wait_until(|state| {
            state.get_running_clock_ms() != clock_ms || get_clock_interval(node, state) != interval
        });
        tokio::time::timeout(interval, change).await.unwrap_or(Ok(()))?;
        if log.read_applied(TableState::get_running_clock_ms) == clock_ms {
            // On a follower, the rejected proposal wakes the group, which replaces a dead leader.
            let elapsed_ms = start_time.elapsed().as_millis() as u64;
            let _ = log.propose(&TableCommand::AdvanceClock { start_ms, elapsed_ms }).await;
        }
    }
}

async fn release_containers(node: &Node, table: TableId, log: &Replicated<TableState>) -> Result<()> {
    let find_container = |state: &TableState| {
        state.get_unreleased_containers().first().copied().filter(|_| !state.is_dropped())
    };
    loop {
        log.wait_until(|state| find_container(state).is_some()).await?;
        let Some(container) = log.read_applied(find_container) else { continue };
        let release = async {
            log.check_leadership()?;
            node.call_directory(&ReleaseContainer { key: ContainerKey { table, container } }).await?;
            log.propose(&TableCommand::ConfirmRelease { container }).await
        };
        if let Err(error) = release.await {
            if !matches!(error, HandlerError::NotLeader { .. }) {
                tracing::warn!("cannot release container {container} of table {table}; retrying: {error:?}");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
