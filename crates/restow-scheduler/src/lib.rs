//! Runs blocking work without letting one kind of work, or one user, delay the others.
//!
//! Each kind of work has its own [`WorkerPool`]. The operating system divides the cores between pools by their
//! [`Priority`], which works on one core too, and between processes that share a machine. Within a pool,
//! `fair_queue` divides the threads between users, and between each user's connections.

mod caller_thread;
mod continuation;
mod fair_queue;
mod load_config;
mod pool;
mod priority;
mod starvation;

pub use caller_thread::{leave_caller_thread, poll_on_caller_thread};
pub use continuation::{is_continuing_job, start_continuable};
pub use fair_queue::{JobCounts, Owner};
pub use load_config::{
    AdmissionConfig, HedgeConfig, LoadConfig, RoutingConfig, ThrottleConfig, WriteBudgetConfig,
};
pub use pool::{Backlog, JobOptions, WorkerPool, set_thread_blocked};
pub use priority::{
    Priority, estimate_thread_cpu_time, get_core_count, read_thread_cpu_time, shorten_time_slice,
};
pub use starvation::StarvationProbe;
