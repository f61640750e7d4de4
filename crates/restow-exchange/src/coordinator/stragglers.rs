//! Decides when the units of a slow task also run on other nodes.

use std::time::Duration;

/// A task is slow once it has taken this many times as long as the finished ones predict.
const SLOWDOWN_FACTOR: f64 = 2.0;
/// A shorter delay can be that of a busy core, and repeating the task would not be faster.
const MIN_EXTRA_DURATION: Duration = Duration::from_millis(300);

/// Returns the time after the start of its stage at which a task of `weight` is slow, or `None` until most tasks have
/// finished. `finished` has their durations and weights, in the order in which they ended.
pub(super) fn compute_backup_delay(
    finished: &[(Duration, u64)],
    running_count: usize,
    weight: u64,
) -> Option<Duration> {
    if finished.len() <= running_count {
        return None;
    }
    let (median_duration, _) = finished[finished.len() / 2];
    let mean_weight = finished.iter().map(|(_, weight)| weight).sum::<u64>() / finished.len() as u64;
    let relative_weight = (weight as f64 / mean_weight.max(1) as f64).max(1.0);
    let seconds = median_duration.as_secs_f64() * relative_weight * SLOWDOWN_FACTOR;
    Duration::try_from_secs_f64(seconds).ok()?.checked_add(MIN_EXTRA_DURATION)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_is_slow_only_relative_to_most_others_and_to_its_weight() {
        let finished = [1, 2, 9].map(|seconds| (Duration::from_secs(seconds), 10));
        let compute_delay_ms = |running_count, weight| {
            compute_backup_delay(&finished, running_count, weight).map(|it| it.as_millis())
        };
        assert_eq!(compute_delay_ms(3, 10), None);
        assert_eq!(compute_delay_ms(2, 10), Some(4300));
        assert_eq!(compute_delay_ms(2, 1), Some(4300));
        assert_eq!(compute_delay_ms(1, 50), Some(20_300), "a frequent key");
    }
}
