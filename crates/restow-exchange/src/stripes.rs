//! Divides large containers, so that nodes and threads get equal work.

use restow_protocol::messages::query::ScanTask;
use restow_scan::Stripe;

/// A stripe consists of whole blocks, which have about this many rows.
const MIN_STRIPE_ROWS: u64 = 1 << 17;
const MAX_SPLIT_COUNT: u64 = 64;
/// With this many parts for each consumer, their totals differ little.
const PARTS_PER_CONSUMER: u64 = 4;

/// Returns the largest part that lets `consumer_count` nodes or threads share `row_count` rows evenly.
pub(crate) fn compute_part_rows(row_count: u64, consumer_count: usize) -> u64 {
    (row_count / (consumer_count.max(1) as u64 * PARTS_PER_CONSUMER)).max(MIN_STRIPE_ROWS)
}

/// Divides `task`, which has not started and has `row_count` rows, into stripes of about `part_rows`. Returns each with
/// its row count.
pub(crate) fn split_task(
    task: ScanTask,
    row_count: u64,
    part_rows: u64,
) -> impl Iterator<Item = (ScanTask, u64)> {
    let Stripe { index, count } = task.stripe;
    let split_count = (row_count / part_rows).clamp(1, MAX_SPLIT_COUNT) as u32;
    let split_count = if count.checked_mul(split_count).is_some() && index < count { split_count } else { 1 };
    (0..split_count).map(move |part| {
        let stripe = Stripe { index: index + part * count, count: count * split_count };
        (ScanTask { stripe, ..task }, row_count / u64::from(split_count))
    })
}
