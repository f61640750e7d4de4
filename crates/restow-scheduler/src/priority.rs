//! Operating system priorities of threads. Only Linux has them; elsewhere all threads are equal.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// That of the network and consensus threads.
    Normal,
    /// A ninth of the weight of `Normal`. journal/overload.md compares other weights and policies.
    Low,
    /// A third of the weight of `Low`.
    Background,
}

impl Priority {
    /// A thread cannot raise its priority again, so this is for threads that do one kind of work.
    pub(crate) fn apply_to_current_thread(self) {
        let niceness = match self {
            Self::Normal => return,
            Self::Low => 10,
            Self::Background => 15,
        };
        // Elsewhere the call would lower the whole process. If it fails, the thread keeps its priority.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(niceness);
        }
    }
}

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns the CPU time that the calling thread has used.
pub fn read_thread_cpu_time() -> Duration {
    cpu_time::ThreadTime::try_now().map_or(Duration::ZERO, |time| time.as_duration())
}
