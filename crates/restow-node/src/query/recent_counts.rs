//! Counts events per key over the last second or two.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const WINDOW: Duration = Duration::from_secs(1);

/// The greater of each count in the current and the previous window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RecentCount {
    pub of_key: usize,
    pub total: usize,
    pub key_count: usize,
}

struct Window<Key> {
    counts: HashMap<Key, usize>,
    total: usize,
}

impl<Key> Default for Window<Key> {
    fn default() -> Self {
        Self { counts: HashMap::new(), total: 0 }
    }
}

/// Holds the start of the current window, that window and the previous one.
pub(super) struct RecentCounts<Key>(Mutex<(Instant, [Window<Key>; 2])>);

impl<Key: Clone + Eq + Hash> RecentCounts<Key> {
    pub fn new() -> Self {
        Self(Mutex::new((Instant::now(), Default::default())))
    }

    pub fn record_events(&self, key: &Key, event_count: usize, now: Instant) -> RecentCount {
        let (window_start, [current, previous]) = &mut *self.0.lock();
        let age = now.saturating_duration_since(*window_start);
        if age >= WINDOW {
            *previous = Some(std::mem::take(current)).filter(|_| age < 2 * WINDOW).unwrap_or_default();
            *window_start = now;
        }
        current.total += event_count;
        let count = current.counts.entry(key.clone()).or_default();
        *count += event_count;
        RecentCount {
            of_key: (*count).max(previous.counts.get(key).copied().unwrap_or(0)),
            total: current.total.max(previous.total),
            key_count: current.counts.len().max(previous.counts.len()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_count_until_a_whole_window_has_passed() {
        let (counts, start) = (RecentCounts::new(), Instant::now());
        let create_count = |of_key, total, key_count| RecentCount { of_key, total, key_count };
        assert_eq!(counts.record_events(&"a", 20, start), create_count(20, 20, 1));
        assert_eq!(counts.record_events(&"b", 1, start), create_count(1, 21, 2));
        assert_eq!(counts.record_events(&"a", 1, start + WINDOW), create_count(20, 21, 2));
        assert_eq!(counts.record_events(&"a", 1, start + 2 * WINDOW), create_count(1, 1, 1));
        assert_eq!(counts.record_events(&"b", 2, start + 4 * WINDOW), create_count(2, 2, 1));
    }
}
