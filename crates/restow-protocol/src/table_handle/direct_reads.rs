//! Lets a node with few queries ask the voters itself, which saves them the hop to a relay and its pacing.
//!
//! Each node has an equal share of the leader's budget. One whose queries need more reads than that uses none of it,
//! so a busy cluster leaves the voters to the roots. So does a slow leader.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// After a pause, this many reads may follow each other at once.
const BURST_READ_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct DirectReads(Mutex<DirectReadState>);

#[derive(Default)]
struct DirectReadState {
    interval: Duration,
    has_waiting_query: bool,
    /// The time at which the next read for a query keeps the mean interval.
    paced_time: Option<Instant>,
}

impl DirectReads {
    pub fn set_interval(&self, interval: Duration) {
        self.0.lock().interval = interval;
    }

    pub fn record_waiting_query(&self) {
        self.0.lock().has_waiting_query = !restow_types::are_direct_reads_disabled();
    }

    /// Returns whether the read that starts at `now` may ask the voters.
    pub fn claim_read(&self, now: Instant) -> bool {
        let state = &mut *self.0.lock();
        if !std::mem::take(&mut state.has_waiting_query) {
            return false;
        }
        let earliest_time = now.checked_sub(state.interval * (BURST_READ_COUNT - 1)).unwrap_or(now);
        let paced_time = state.paced_time.unwrap_or(earliest_time);
        state.paced_time = Some(paced_time.clamp(earliest_time, now) + state.interval);
        paced_time <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 100 reads, `gap_ms` apart, are direct.
    fn count_direct_reads(gap_ms: u64, has_queries: bool) -> usize {
        let reads = DirectReads::default();
        reads.set_interval(Duration::from_millis(50));
        let start_time = Instant::now();
        let is_direct = |index: &u64| {
            if has_queries {
                reads.record_waiting_query();
            }
            reads.claim_read(start_time + Duration::from_millis(index * gap_ms))
        };
        (0..100).filter(is_direct).count()
    }

    #[test]
    fn only_the_queries_of_a_quiet_node_read_directly() {
        assert_eq!(count_direct_reads(50, true), 100);
        assert_eq!(count_direct_reads(50, false), 0);
        assert_eq!(count_direct_reads(5, true), BURST_READ_COUNT as usize);
    }
}
