//! What clients and nodes exchange with a table log.

mod changes;
mod container_list;
mod deletions;
mod history;
mod outline;
mod recent_appends;
mod segment;
mod snapshot;
mod streams;

pub use changes::{
    GlobalIndexChange, MAX_GLOBAL_INDEX_CHANGES, MAX_GLOBAL_INDEX_COUNT, PartitionTreeNode, RestoreStep,
    RestoredContainer, SchemaChange, WitnessUpdate,
};
pub use container_list::ContainerList;
pub use deletions::{CHANGE_SOURCE, DeletionPosition, DeletionSummary, DeletionView, Purge};
pub use history::{ContainerFork, ContainerPosition, PublishedVersion, TableCut};
pub use outline::{TableOutline, VersionSummary};
pub use recent_appends::{AppendedBlock, AppendedRows, PublishedAppend, RecentAppends};
pub use segment::{ChunkLocation, Segment};
pub use snapshot::{
    Ancestor, ContainerEntry, MAX_WRITE_STREAMS, MIN_AUTOMATIC_ROWS, Publication, TableDelta, TableOptions,
    TableSnapshot, create_changed_table_error, create_dropped_table_error, create_expired_container_error,
};
pub use streams::{HashRange, hash_routing_key};
