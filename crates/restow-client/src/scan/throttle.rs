//! Keeps a client from adding to an overload: a budget for retries, and a limit on its concurrent queries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use restow_types::{Error, Result};

use crate::Client;

/// Lets a lone query retry for a few seconds.
const MAX_RETRY_TOKENS: f64 = 64.0;
/// Each answered page earns this share of a retry, and raises the query limit by as much. In a lasting overload,
/// nodes thus refuse about one request for every ten that they answer.
const GAIN_PER_PAGE: f64 = 0.05;
/// The limit ends this long after the last query that was given up or late.
const LIMIT_PERIOD: Duration = Duration::from_secs(1);
/// With fewer running queries, a slow one is no sign that the client runs too many.
const MIN_CONGESTED_QUERY_COUNT: u32 = 64;
/// Queries pile up while a failed node is replaced, and then reach the others at once. That backlog ends by itself,
/// so for this long its refusals only delay the queries.
const FAILOVER_PERIOD: Duration = Duration::from_secs(3);

struct State {
    /// When a node last missed a ping, or lost its connection during a read.
    node_failure_time: Option<Instant>,
    retry_tokens: f64,
    query_count: u32,
    /// The limit on `query_count`, and when it ends.
    limit: Option<(f64, Instant)>,
}

pub(super) struct Throttle(Mutex<State>);

/// Counts as one running query of its client.
pub(crate) struct QueryPermit {
    throttle: Arc<Throttle>,
    /// Halfway to the query's deadline. This detects the queues that no node sees, such as the client's own.
    late_time: Option<Instant>,
}

impl Throttle {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            node_failure_time: None,
            retry_tokens: MAX_RETRY_TOKENS,
            query_count: 0,
            limit: None,
        })))
    }

    pub fn record_page(&self) {
        let mut state = self.0.lock();
        state.retry_tokens = (state.retry_tokens + GAIN_PER_PAGE).min(MAX_RETRY_TOKENS);
        state.limit.iter_mut().for_each(|(limit, _)| *limit += GAIN_PER_PAGE);
    }

    pub fn record_node_failure(&self, now: Instant) {
        self.0.lock().node_failure_time = Some(now);
    }

    /// Returns whether a refused query may be sent again. If not, the client runs more than the nodes accept.
    pub fn try_spend_retry(&self, now: Instant) -> bool {
        let mut state = self.0.lock();
        if state.node_failure_time.is_some_and(|time| now < time + FAILOVER_PERIOD) {
            return true;
        }
        if state.retry_tokens >= 1.0 {
            state.retry_tokens -= 1.0;
            return true;
        }
        state.lower_limit(now);
        false
    }

    fn admit_query(self: &Arc<Self>, now: Instant, deadline: Option<Instant>) -> Result<QueryPermit> {
        let mut state = self.0.lock();
        let query_count = state.query_count;
        if f64::from(query_count) >= state.get_limit(now) {
            drop(state);
            return Err(Error::overloaded(format!(
                "queries are being refused or late, and this client is running {query_count}; retry later"
            )));
        }
        state.query_count += 1;
        let late_time = deadline.map(|deadline| now + deadline.saturating_duration_since(now) / 2);
        Ok(QueryPermit { throttle: self.clone(), late_time })
    }
}

impl State {
    /// Makes the query that is ending give up its slot.
    fn lower_limit(&mut self, now: Instant) {
        let limit = self.get_limit(now).min(f64::from(self.query_count));
        self.limit = Some(((limit - 1.0).max(1.0), now + LIMIT_PERIOD));
    }

    fn get_limit(&self, now: Instant) -> f64 {
        self.limit.filter(|(_, end)| now < *end).map_or(f64::INFINITY, |(limit, _)| limit)
    }
}

impl QueryPermit {
    /// Returns `stream`, which holds the permit until it is dropped.
    pub fn attach_to<S: Stream>(self, stream: S) -> impl Stream<Item = S::Item> {
        stream.inspect(move |_| _ = &self)
    }
}

impl Drop for QueryPermit {
    fn drop(&mut self) {
        let (mut state, now) = (self.throttle.0.lock(), Instant::now());
        if state.query_count >= MIN_CONGESTED_QUERY_COUNT && self.late_time.is_some_and(|time| now >= time) {
            state.lower_limit(now);
        }
        state.query_count -= 1;
    }
}

impl Client {
    /// Refuses a query before it is parsed or sent, if the nodes would most likely refuse it.
    pub(crate) fn admit_query(&self) -> Result<QueryPermit> {
        self.shared.scan_resources.throttle.admit_query(Instant::now(), self.get_deadline())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_are_a_fixed_share_of_answers_once_the_reserve_is_spent() {
        let (throttle, now) = (Throttle::new(), Instant::now());
        let count_retries = || (0..1000).filter(|_| throttle.try_spend_retry(now)).count();
        assert_eq!(count_retries(), MAX_RETRY_TOKENS as usize);
        (0..210).for_each(|_| throttle.record_page());
        assert_eq!(count_retries(), 10);
    }

    #[test]
    fn retries_are_free_only_during_a_failover() {
        let (throttle, now) = (Throttle::new(), Instant::now());
        let count_retries = |time| (0..1000).filter(|_| throttle.try_spend_retry(time)).count();
        throttle.record_node_failure(now);
        assert_eq!(count_retries(now), 1000);
        assert_eq!(count_retries(now + FAILOVER_PERIOD), MAX_RETRY_TOKENS as usize);
    }

    #[test]
    fn a_query_that_is_given_up_limits_the_client_to_the_others_for_a_period() {
        let (throttle, now) = (Throttle::new(), Instant::now());
        let mut permits: Vec<_> = (0..10).map(|_| throttle.admit_query(now, None).unwrap()).collect();
        while throttle.try_spend_retry(now) {}
        permits.pop();
        assert!(throttle.admit_query(now, None).is_err());
        assert!(throttle.admit_query(now + LIMIT_PERIOD, None).is_ok());
        permits.pop();
        assert!(throttle.admit_query(now, None).is_ok());
    }

    #[test]
    fn a_late_query_sets_the_limit_only_among_many() {
        for (other_count, is_limited) in [(1, false), (MIN_CONGESTED_QUERY_COUNT, true)] {
            let (throttle, now) = (Throttle::new(), Instant::now());
            let _permits: Vec<_> = (0..other_count).map(|_| throttle.admit_query(now, None)).collect();
            drop(throttle.admit_query(now, Some(now)));
            assert_eq!(throttle.admit_query(now, None).is_err(), is_limited);
        }
    }
}
