//! Prints the progress of the global indexes that the trials' queries cause.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use restow_client::GlobalIndexStatus;
use tokio::time::sleep;

use super::Generator;
use crate::print_progress;

const POLL_INTERVAL: Duration = Duration::from_secs(3);

impl Generator {
    /// Asks the nodes only while an index has no readable partition, so an organized table gets no load from this.
    pub(super) async fn print_index_builds(&self) -> Infallible {
        if !self.is_first() {
            return std::future::pending().await;
        }
        let start = Instant::now();
        let mut was_building = false;
        loop {
            sleep(POLL_INTERVAL).await;
            let Ok(snapshot) = self.client.get_table_snapshot(&self.options.table).await else { continue };
            let mut indexes = snapshot.global_indexes.indexes.iter();
            let is_building = indexes.any(|index| !index.partitions.iter().any(|it| it.is_readable()));
            if std::mem::replace(&mut was_building, is_building) || is_building {
                let time = start.elapsed();
                let statuses = self.client.describe_global_indexes(&snapshot).await;
                let descriptions = Vec::from_iter(statuses.iter().map(describe_index));
                print_progress(format_args!("after {time:.0?}: {}", descriptions.join("; ")));
            }
        }
    }
}

fn describe_index(status: &GlobalIndexStatus) -> String {
    let partitions = status.index.partitions.iter();
    format!(
        "index {} has {} of {} copies built, {} partitions readable, {} MB",
        status.index.id,
        status.copies.iter().flatten().filter(|(_, copy)| copy.is_built).count(),
        partitions.clone().map(|partition| partition.nodes.len()).sum::<usize>(),
        partitions.filter(|partition| partition.is_readable()).count(),
        status.sum_bytes() / 1_000_000
    )
}
