//! Sends a late page to other replicas too, for a node that answers pings but not scans, as with a stalled disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use restow_protocol::Hedge;
use restow_scan::PageOptions;
use restow_types::{NodeId, Result};

use super::page::{PageReader, PageRequest, ReceivedPage, Route};

/// A hedge asks as many nodes as the page's containers have other replicas, so in an overload the hedges of a wide scan
/// would multiply its requests. A page is hedged only if at most this many of its scan are running, or once this many
/// times the running ones have overtaken it.
const STRAGGLER_FACTOR: u64 = 8;
/// That allows for many nodes that stall at once.
const MAX_STRAGGLER_WAIT: Duration = Duration::from_secs(4);
const INDEX_FALLBACK_DELAY: Duration = Duration::from_secs(1);

/// The pages of one scan that have been requested from nodes, and those of them that have ended.
#[derive(Default)]
pub(super) struct PageCounts {
    started: AtomicU64,
    ended: AtomicU64,
}

impl PageCounts {
    /// Returns whether a page that was sent at `send_time`, when `ended_count` had ended, lags behind the scan's others.
    fn is_straggling(&self, ended_count: u64, send_time: Instant) -> bool {
        let latest_count = self.ended.load(Ordering::Relaxed);
        let running_count = self.started.load(Ordering::Relaxed).saturating_sub(latest_count);
        running_count <= STRAGGLER_FACTOR
            || latest_count - ended_count >= STRAGGLER_FACTOR * running_count
            || send_time.elapsed() >= MAX_STRAGGLER_WAIT
    }
}

impl PageReader {
    /// Returns the first complete answer. Each task of a hedge has the same cursor, so either answer will do.
    pub async fn read_page_with_hedge(
        self: Arc<Self>,
        request: &PageRequest,
        options: PageOptions,
        service_time: Duration,
    ) -> Result<ReceivedPage> {
        if self.is_local || matches!(request.route, Route::Fallback { .. }) {
            return self.read_page(request, options, service_time).await;
        }
        let pool = self.client.get_pool();
        let send_time = Instant::now();
        let page_delay = pool.get_load_config().hedge.page_delay;
        let counts = &self.page_counts;
        counts.started.fetch_add(1, Ordering::Relaxed);
        let ended_count = counts.ended.load(Ordering::Relaxed);
        let hedge = async {
            // Such a scan stands in for a global index, and is expected to wait behind the others.
            if self.fan_out.get() == Some(&0) {
                tokio::time::sleep(INDEX_FALLBACK_DELAY).await;
            }
            loop {
                while !counts.is_straggling(ended_count, send_time) {
                    tokio::time::sleep(page_delay).await;
                }
                pool.wait_for_hedge(Hedge::WithinBudget(page_delay), request.node, send_time).await;
                // The first pages of a scan pass the earlier test, before its other pages have started.
                if !counts.is_straggling(ended_count, send_time) {
                    continue;
                }
                if let Some(page) = Box::pin(self.hedge_page(request, &options, service_time)).await {
                    pool.report_late_node(request.node, send_time.elapsed());
                    return page;
                }
            }
        };
        let page = tokio::select! {
            biased;
            page = self.clone().read_page(request, options.clone(), service_time) => {
                pool.get_loads().record_duration(send_time.elapsed(), Instant::now());
                page
            }
            page = hedge => Ok(page),
        };
        counts.ended.fetch_add(1, Ordering::Relaxed);
        page
    }

    async fn hedge_page(
        self: &Arc<Self>,
        request: &PageRequest,
        options: &PageOptions,
        service_time: Duration,
    ) -> Option<ReceivedPage> {
        let assignments = self.assign_other_replicas(request)?;
        let options =
            PageOptions { max_bytes: options.max_bytes / assignments.len() as u64, ..options.clone() };
        let read_part = async |(node, indexes): &(NodeId, Vec<usize>)| {
            let part = PageRequest {
                node: *node,
                route: Route::Hedge,
                tasks: indexes.iter().map(|index| request.tasks[*index]).collect(),
                retry: Default::default(),
                delay: Duration::ZERO,
            };
            self.clone().read_page(&part, options.clone(), service_time).await
        };
        let parts = try_join_all(assignments.iter().map(read_part).collect::<Vec<_>>()).await.ok()?;

        let mut page = ReceivedPage { is_hedged: true, ..ReceivedPage::default() };
        page.response.outcomes.resize(request.tasks.len(), Ok(None));
        for ((_, indexes), part) in assignments.iter().zip(parts) {
            for (index, outcome) in indexes.iter().zip(part.response.outcomes) {
                page.response.outcomes[*index] = Ok(outcome.ok()?);
            }
            page.response.statistics += part.response.statistics;
            page.response.service_time += part.response.service_time;
            page.batches.extend(part.batches);
            page.byte_count += part.byte_count;
        }
        Some(page)
    }

    /// Returns few nodes that together hold every task, each with the indexes of its tasks.
    fn assign_other_replicas(&self, request: &PageRequest) -> Option<Vec<(NodeId, Vec<usize>)>> {
        let mut assignments: Vec<(NodeId, Vec<usize>)> = Vec::new();
        for (index, task) in request.tasks.iter().enumerate() {
            let key = self.view.get_snapshot().get_container_key(task.manifest.container);
            let mut replicas = self.client.list_latest_replicas(key, &self.view.get_entry(task).replicas);
            replicas.retain(|node| *node != request.node);
            match assignments.iter_mut().find(|(node, _)| replicas.contains(node)) {
                Some((_, indexes)) => indexes.push(index),
                None => {
                    assignments.push((self.client.choose_replica(&replicas, &request.retry)?, vec![index]))
                }
            }
        }
        Some(assignments).filter(|assignments| !assignments.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_of_a_wide_scan_is_a_straggler_only_once_the_others_have_overtaken_it() {
        let is_straggling = |started_count: u64, ended_count: u64, duration| {
            let counts = PageCounts { started: started_count.into(), ended: ended_count.into() };
            counts.is_straggling(0, Instant::now() - duration)
        };
        assert!(is_straggling(8, 0, Duration::ZERO), "a narrow scan");
        assert!(!is_straggling(120, 100, Duration::ZERO));
        assert!(is_straggling(120, 107, Duration::ZERO));
        assert!(is_straggling(1080, 960, Duration::ZERO), "after 8 rounds of the other pages");
        assert!(is_straggling(120, 0, MAX_STRAGGLER_WAIT));
    }
}
