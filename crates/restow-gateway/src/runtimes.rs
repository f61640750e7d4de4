//! The threads of statements.
//!
//! A token has a runtime to itself while it runs statements, so the operating system divides the cores between tokens,
//! and no token's tasks queue behind another's. An idle token has no thread.

use std::sync::Arc;

use parking_lot::Mutex;
use restow_client::{Error, Result};
use restow_scheduler::{Priority, get_core_count};
use tokio::runtime::{Builder, Handle, Runtime};

/// If more tokens run statements at once, they share runtimes.
const MAX_RUNTIME_COUNT: usize = 64;

/// No runtime ends before the pool, since a version read that tokens share keeps the timers of the first that polls it.
#[derive(Default)]
pub(crate) struct RuntimePool {
    /// The reference count of a handle is one more than the number of its leases.
    runtimes: Mutex<Vec<(Runtime, Arc<Handle>)>>,
}

pub(crate) struct RuntimeLease(Arc<Handle>);

impl RuntimePool {
    /// Prefers the first idle runtime, whose threads have run most recently.
    pub fn lease_runtime(&self) -> Result<RuntimeLease> {
        let mut runtimes = self.runtimes.lock();
        let least_used = runtimes.iter().map(|(_, handle)| handle).min_by_key(|it| Arc::strong_count(it));
        let is_full = runtimes.len() == MAX_RUNTIME_COUNT;
        if let Some(handle) = least_used.filter(|handle| is_full || Arc::strong_count(handle) == 1) {
            return Ok(RuntimeLease(handle.clone()));
        }
        // A quarter of the cores stays idle for other tokens. Under a CPU quota, priorities alone would protect nobody.
        let runtime = Builder::new_multi_thread()
            .worker_threads((get_core_count() * 3 / 4).max(1))
            .thread_name("caller")
            .on_thread_start(|| Priority::Low.apply_to_current_thread())
            .enable_all()
            .build()
            .map_err(|error| Error::overloaded(format!("cannot start the threads of a token: {error}")))?;
        let handle = Arc::new(runtime.handle().clone());
        runtimes.push((runtime, handle.clone()));
        Ok(RuntimeLease(handle))
    }
}

impl RuntimeLease {
    pub fn get_handle(&self) -> &Handle {
        &self.0
    }
}

impl Drop for RuntimePool {
    fn drop(&mut self) {
        self.runtimes.get_mut().drain(..).for_each(|(runtime, _)| runtime.shutdown_background());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_runtime_is_reused_only_after_its_lease_has_ended() {
        let pool = RuntimePool::default();
        let first = pool.lease_runtime().unwrap();
        let second = pool.lease_runtime().unwrap();
        let first_id = first.get_handle().id();
        assert_ne!(second.get_handle().id(), first_id);
        drop(first);
        assert_eq!(pool.lease_runtime().unwrap().get_handle().id(), first_id);
    }
}
