//! The main job: the highest rate of exactly answered interactive queries within a latency limit, while
//! appends, reorganizations and whole-table scans run.

pub mod comparison;
mod options;
mod report;
mod search;
mod subject;

use restow_types::Result;

use crate::get_core_count;
pub use options::{Layout, Options, SystemName};
use report::Headline;
pub use report::Report;
pub(crate) use subject::Subject;

/// Runs the benchmark. A wrong answer is in the report, and is not an error.
pub async fn run_benchmark(options: Options) -> Result<Report> {
    let subject = Subject::start(options).await?;
    let load = subject.load_rows().await?;
    let layout = subject.create_layout().await?;
    let learning = subject.learn_layout().await?;
    subject.run_queries_alone("warm-up").await?;
    let queries_alone = subject.run_queries_alone("queries alone").await?;
    let appends_alone = subject.run_appends_alone().await?;
    let (saturated, trials) = subject.run_under_load().await?;
    Ok(Report {
        headline: Headline::new(&trials, &appends_alone, subject.options.latency_limit),
        options: subject.options.clone(),
        core_count: get_core_count(),
        background: subject.get_background_load(),
        load,
        layout,
        learning,
        queries_alone,
        appends_alone,
        saturated,
        trials,
        peak_node_memory_bytes: subject.read_peak_memory().await,
        verification: subject.verify_answers().await?,
        storage: subject.read_storage_usage().await?,
    })
}
