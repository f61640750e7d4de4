//! The main job as a benchmark and as a demo.
//!
//! `workload` generates rows and queries, and knows no system. `systems` holds one driver per system under
//! test. `trial` sends the workload to a system for a period and records a digest of each answer, and `oracle`
//! checks the digests once all timed work is over.

pub mod demo;
mod digest;
mod harness;
pub mod main_job;
mod oracle;
mod report;
mod systems;
mod trial;
mod workload;

/// Writes progress to stderr. Unlike `eprintln!`, it does not panic on a closed pipe.
fn print_progress(line: impl std::fmt::Display) {
    use std::io::Write;
    let _ = writeln!(std::io::stderr(), "{line}");
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
