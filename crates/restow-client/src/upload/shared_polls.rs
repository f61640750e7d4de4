//! Lets all of a client's appends that wait for one event share one loop that polls for it.
//!
//! Appends wait when nodes are slow. If each polled for itself, the calls would grow with the backlog, and keep them slow.

use std::collections::HashMap;
use std::hash::Hash;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

pub(crate) struct SharedPolls<K>(Mutex<HashMap<K, WeakShared<BoxFuture<'static, ()>>>>);

impl<K> Default for SharedPolls<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash> SharedPolls<K> {
    /// Returns the running loop for `key`, or else `poll_loop`. A loop ends when its last waiter is dropped.
    pub fn join_loop(
        &self,
        key: K,
        poll_loop: impl Future<Output = ()> + Send + 'static,
    ) -> Shared<BoxFuture<'static, ()>> {
        let mut loops = self.0.lock();
        loops.retain(|_, running| running.upgrade().is_some());
        loops.get(&key).and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let running = poll_loop.boxed().shared();
            loops.extend(running.downgrade().map(|running| (key, running)));
            running
        })
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[test]
    fn waiters_of_one_key_share_a_loop_until_all_are_dropped() {
        let polls = SharedPolls::default();
        let first = polls.join_loop(1, pending());
        assert_eq!(polls.join_loop(1, ready(())).now_or_never(), None);
        assert_eq!(polls.join_loop(2, ready(())).now_or_never(), Some(()));
        drop(first);
        assert_eq!(polls.join_loop(1, ready(())).now_or_never(), Some(()));
    }
}
