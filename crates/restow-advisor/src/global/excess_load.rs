//! Sums for how long a load has exceeded its limit, so that a copy is made only for an excess that has cost as much.
//!
//! Loads vary from one review to the next, and a copy for each peak would keep the disks writing.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Instant;

/// Reading, sending, checking and writing this many bytes, and then reading them with cold caches, takes a core-second.
const COPIED_BYTES_PER_SECOND: f64 = 100e6;
/// Every node and client also receives the changes that add and later remove the copy.
const CHANGE_SECONDS: f64 = 0.1;

/// Returns the core-seconds that a copy of `byte_count` bytes costs.
pub(super) fn estimate_copy_seconds(byte_count: u64) -> f64 {
    CHANGE_SECONDS + byte_count as f64 / COPIED_BYTES_PER_SECOND
}

/// The core-seconds above the limit, less those below it since, for each node or partition.
pub(super) struct ExcessLoads<K> {
    seconds: HashMap<K, f64>,
    update_time: Option<Instant>,
}

impl<K> Default for ExcessLoads<K> {
    fn default() -> Self {
        Self { seconds: HashMap::new(), update_time: None }
    }
}

impl<K: Eq + Hash> ExcessLoads<K> {
    /// `excesses` are in cores, and negative below the limit. Their keys replace the earlier ones.
    pub fn add_loads(&mut self, excesses: impl Iterator<Item = (K, f64)>, now: Instant) {
        // A first review stands for the period over which nodes average their recent loads.
        let elapsed = self
            .update_time
            .replace(now)
            .map_or(super::load::RECENT_SECONDS, |time| (now - time).as_secs_f64());
        let add_excess = |(key, excess): (K, f64)| {
            // An old excess fades, so that it pays for no later copy.
            let earlier = self.seconds.get(&key).copied().unwrap_or(0.0);
            let earlier = if excess > 0.0 { earlier } else { earlier / 2.0 };
            (key, (earlier + excess * elapsed).max(0.0))
        };
        self.seconds = excesses.map(add_excess).collect();
    }

    pub fn count_earned_copies(&self, key: K, byte_count: u64) -> usize {
        let seconds = self.seconds.get(&key).copied().unwrap_or(0.0);
        (seconds / estimate_copy_seconds(byte_count)) as usize
    }

    pub fn charge_copy(&mut self, key: K, byte_count: u64) {
        self.seconds.entry(key).and_modify(|seconds| *seconds -= estimate_copy_seconds(byte_count));
    }
}
