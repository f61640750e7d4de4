//! Turns the queries on a container into reorganizations. It has no I/O, clock or randomness of its own.
//!
//! A node feeds a [`WorkloadSummary`] for each container and a [`TableSummary`] for each table. A client gives
//! their contents to an [`Advisor`], which combines them (`pooling`), replays the queries on the
//! current zone bounds (`replay`) and on candidate orders of a sample of rows (`sample`, `orders`), chooses one
//! order and its indexes (`order_profile`, `design`), and recommends them once the scan time that they would have saved exceeds
//! their own cost (`cost`).

mod advice;
mod advisor;
mod cost;
mod design;
mod evaluation;
mod gain;
pub mod global;
mod index_budget;
mod index_options;
mod index_removal;
mod layout_map;
mod order_profile;
mod orders;
mod pooling;
mod replay;
mod review_schedule;
mod sample;
mod scope;
mod summary;
mod table_summary;
mod workload;
mod zone_sample;

pub use advice::{Advice, Reason, Recommendation, SearchOutcome};
pub use advisor::{Advisor, AdvisorOptions, ContainerContext};
pub use gain::{MeasuredGain, measure_gain};
pub use index_budget::{INDEX_BUDGET_MARGIN, IndexSpace};
pub use layout_map::{
    LayoutMap, MapCell, convert_bounds, convert_key_interval, create_layout_map, get_coordinate_scale,
};
pub use review_schedule::{ReviewSchedule, ReviewerKind};
pub use summary::{PageRecord, WorkloadSummary};
pub use table_summary::{TablePageRecord, TableSummary};
