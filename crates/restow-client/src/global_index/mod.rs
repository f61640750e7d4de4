//! Global indexes on the client: routing and running queries through them, changing them, and organizing them.

mod activation;
mod changes;
mod creation;
mod key_search;
mod replacement;
mod review;
mod routes;
mod sample;
mod scan;
mod space;
mod trimming;
mod unversioned_table;
mod verification;

pub use changes::GlobalIndexStatus;
pub(crate) use key_search::list_keys;
pub(crate) use review::IndexReviewer;
pub(crate) use routes::{RouteCache, TableRoutes};
pub(crate) use scan::{CoverageGap, IndexScan, IndexScanOutcome, IndexUse};
pub(crate) use space::limit_container_share;
pub(crate) use unversioned_table::UnversionedTable;
pub use verification::CopyVerification;
