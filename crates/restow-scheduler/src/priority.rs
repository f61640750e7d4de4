//! Operating system priorities of threads. Only Linux has them; elsewhere all threads are equal.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Less than the kernel's default on any machine, which is at least 0.7 ms.
const SHORT_TIME_SLICE: Duration = Duration::from_micros(300);
const MAX_CPU_TIME_AGE: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// That of the network and consensus threads.
    Normal,
    /// A third of the weight of `Normal`.
    BelowNormal,
    /// A ninth of the weight of `Normal`. journal/overload.md compares other weights and policies.
    Low,
    /// A third of the weight of `Low`.
    Background,
    /// A twelfth of the weight of `Background`. Any other thread that wakes takes its core at once.
    Idle,
}

impl Priority {
    /// A thread cannot raise its priority again, so this is for threads that do one kind of work.
    pub fn apply_to_current_thread(self) {
        let niceness = match self {
            Self::Normal => return,
            Self::BelowNormal => 5,
            Self::Low => 10,
            Self::Background => 15,
            Self::Idle => 19,
        };
        // Elsewhere the call would lower the whole process. If it fails, the thread keeps its priority.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(niceness);
        }
        set_scheduling(None, self == Self::Idle);
    }
}

/// Lets the calling thread, and those that it starts at [`Priority::Normal`], preempt others as soon as they wake.
///
/// A nice value only divides the time. Whatever it is, a thread that wakes waits up to 3 ms for the running one to
/// finish its slice, and an append wakes dozens. This needs Linux 6.12, and no privilege.
pub fn shorten_time_slice() {
    set_scheduling(Some(SHORT_TIME_SLICE), false);
}

/// Without `slice`, it is the kernel's default. After a failure the thread keeps its slice and its policy.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set_scheduling(slice: Option<Duration>, is_idle: bool) {
    let Ok(niceness) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: if is_idle { libc::SCHED_IDLE as u32 } else { 0 },
        sched_flags: if is_idle { 0 } else { libc::SCHED_FLAG_KEEP_POLICY as u64 },
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: slice.map_or(0, |slice| slice.as_nanos() as u64),
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `size` bytes of `attributes`, which outlives the call. libc has no wrapper for it.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn set_scheduling(_slice: Option<Duration>, _is_idle: bool) {}

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

thread_local! {
    static LATEST_CPU_TIME: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// Returns the CPU time that the calling thread has used. It is a system call.
pub fn read_thread_cpu_time() -> Duration {
    let cpu_time = cpu_time::ThreadTime::try_now().map_or(Duration::ZERO, |time| time.as_duration());
    LATEST_CPU_TIME.set(Some((Instant::now(), cpu_time)));
    cpu_time
}

/// Like [`read_thread_cpu_time`], but makes no system call shortly after one. It is at most that much too high.
pub fn estimate_thread_cpu_time() -> Duration {
    let latest = LATEST_CPU_TIME.get().map(|(instant, cpu_time)| (instant.elapsed(), cpu_time));
    latest.filter(|(age, _)| *age < MAX_CPU_TIME_AGE).map_or_else(read_thread_cpu_time, |(age, it)| it + age)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_time_slice_leaves_the_nice_value_of_its_priority() {
        let read_niceness = || rustix::process::getpriority_process(None).unwrap();
        let read_values = move || {
            let initial = read_niceness();
            shorten_time_slice();
            let shortened = read_niceness();
            Priority::Low.apply_to_current_thread();
            (initial, shortened, read_niceness())
        };
        let (initial, shortened, lowered) = std::thread::spawn(read_values).join().unwrap();
        assert_eq!((shortened, lowered), (initial, (initial + 10).min(19)));
    }
}
