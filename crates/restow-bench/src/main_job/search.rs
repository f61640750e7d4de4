//! Searches for the highest rate that passes: it brackets that rate, and then bisects.

const INITIAL_STEP_FACTOR: f64 = 1.25;
const MIN_RATE: f64 = 1.0;

pub struct RateSearch {
    next_rate: Option<f64>,
    /// Squared after each step in one direction, so that a bad first guess costs few trials.
    step_factor: f64,
    max_gap_factor: f64,
    passing_rate: Option<f64>,
    failing_rate: Option<f64>,
}

impl RateSearch {
    pub fn new(first_rate: f64, precision_percent: u32) -> Self {
        Self {
            next_rate: Some(first_rate.max(MIN_RATE)),
            step_factor: INITIAL_STEP_FACTOR,
            max_gap_factor: 1.0 + f64::from(precision_percent) / 100.0,
            passing_rate: None,
            failing_rate: None,
        }
    }

    /// Returns `None` once the search is over.
    pub fn get_next_rate(&self) -> Option<f64> {
        self.next_rate
    }

    /// Records the outcome of a trial at [`Self::get_next_rate`].
    pub fn record_outcome(&mut self, has_passed: bool) {
        *(if has_passed { &mut self.passing_rate } else { &mut self.failing_rate }) = self.next_rate;
        self.next_rate = match (self.passing_rate, self.failing_rate) {
            (Some(passing), Some(failing)) => {
                (failing > passing * self.max_gap_factor).then(|| (passing * failing).sqrt())
            }
            (Some(passing), None) => Some(passing * self.step_factor),
            (None, Some(failing)) => (failing > MIN_RATE).then(|| (failing / self.step_factor).max(MIN_RATE)),
            (None, None) => None,
        };
        self.step_factor = (self.step_factor * self.step_factor).min(4.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search_capacity(capacity: f64) -> Option<f64> {
        let mut search = RateSearch::new(1000.0, 5);
        for _ in 0..15 {
            let Some(rate) = search.get_next_rate() else { return search.passing_rate };
            search.record_outcome(rate <= capacity);
        }
        panic!("the search for {capacity} did not end");
    }

    #[test]
    fn search_ends_within_its_precision_of_the_capacity() {
        for capacity in [1.0, 37.0, 999.0, 1100.0, 80_000.0] {
            let rate = search_capacity(capacity).unwrap();
            assert!(rate <= capacity && capacity <= rate * 1.05, "{rate} for {capacity}");
        }
        assert_eq!(search_capacity(0.5), None);
    }
}
