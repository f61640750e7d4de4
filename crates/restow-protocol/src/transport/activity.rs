//! A flag that lets the timer of an idle connection sleep.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::Notify;

#[derive(Default)]
pub struct ActivityFlag {
    is_set: AtomicBool,
    was_set: Notify,
}

impl ActivityFlag {
    pub fn set(&self) {
        if !self.is_set.swap(true, Ordering::Relaxed) {
            self.was_set.notify_one();
        }
    }

    pub fn is_set(&self) -> bool {
        self.is_set.load(Ordering::Relaxed)
    }

    /// Clears the flag, and returns whether it was set.
    pub fn take(&self) -> bool {
        self.is_set.swap(false, Ordering::Relaxed)
    }

    /// Waits until the flag has been set since the previous call returned, even if it is clear again.
    pub async fn wait_for_activity(&self) {
        self.was_set.notified().await;
    }
}
