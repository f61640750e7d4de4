//! The Rust client of Restow. Start with [`Client::connect`].

mod administration;
mod append;
mod catalog;
mod change;
mod client;
mod client_group;
mod forced_recovery;
mod global_index;
mod history;
mod organize;
mod reorganize;
mod replicas;
mod scan;
mod sql;
mod staged_table;
mod statement_commit;
mod status;
mod stored_rows;
mod tokens;
mod transaction;
mod upload;
mod views;

pub use append::{
    AppendOptions, StatedTable, TableCreation, create_block_encoder, create_dropped_retry_error,
    derive_table_schema, format_table_id, needs_retry_hint, parse_table_id,
};
pub use client::{CLUSTER_FILE_VARIABLE, Client, ClientOptions, DEFAULT_CLUSTER_FILE};
pub use client_group::ClientGroup;
pub use global_index::{CopyVerification, GlobalIndexStatus};
pub use history::{CommitDetails, HistoryEntry, ReorganizationEntry};
pub use organize::{
    AdvisorOptions, BackgroundOrganizer, MeasuredGain, OrganizeChangeLog, OrganizeOptions, OrganizeReport,
    OrganizeStep, OrganizeTotals, create_incomplete_pass_error,
};
pub use reorganize::{
    BackupSummary, ContainerOutcome, ContainerSnapshot, ExportedContainer, ImportOutcome, Operation,
    OutputDirectory, PurgeSummary, ReorganizeOptions, ReorganizeReport, get_container_path,
};
pub use restow_advisor::{LayoutMap, MapCell, convert_bounds, convert_key_interval, get_coordinate_scale};
pub use restow_format::DeletedRows;
pub use restow_format::quad_tree::BoundingBox;
pub use restow_protocol::RemoteBlockStore;
pub use restow_protocol::messages::recovery::{GroupLoss, RecoveryReport, RecoveryScope};
pub use restow_protocol::messages::token::TokenInfo;
pub use restow_protocol::{ClusterFile, Permissions, Right, Token};
pub use restow_sql::{
    MAX_QUERY_MEMORY_BYTES, QueryMemory, SharedMemory, SqlOptions, SqlParameter, SqlResult, SqlStatistics,
    StatementDescription, install_scan_functions, is_query, measure_batch, split_statements,
};
pub use restow_types::container::SourceRange;
pub use restow_types::directory::NodeState;
pub use restow_types::table::{
    CHANGE_SOURCE, ContainerEntry, GlobalIndexChange, PublishedVersion, SchemaChange, TableCut, TableOptions,
    TableSnapshot,
};
pub use restow_types::{Error, ErrorCode, ErrorKind, Result};
pub use scan::{
    EXCHANGE_POLICY_VARIABLE, ExchangePolicy, OverflowPolicy, ScanOptions, ScanStream, ScanSummary,
    TableView, count_live_rows,
};
pub use statement_commit::StatementCommit;
pub use status::{DiskSummary, NodeReport, NodeSummary};
pub use transaction::{PinnedVersions, Transaction};
pub use upload::{OpenOutcome, Receipt, ReorganizationRequest, Upload};
