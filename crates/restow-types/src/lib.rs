//! Ids, errors, schemas, values and block descriptors shared by every Restow crate.

mod added_fields;
mod block;
mod codec;
mod column_statistics_list;
pub mod container;
pub mod directory;
mod error;
mod global_index;
mod global_index_delta;
mod global_index_load;
mod ids;
mod logical_type;
mod manifest;
mod read_view;
mod record;
mod row_id_set;
mod scan_page;
mod schema;
mod statistics;
pub mod table;
mod test_hooks;
mod time_zone;
mod value;
mod voter_log;
mod witness;
mod workload;

pub use added_fields::{deserialize_since_v4, read_as_version};
pub use block::{
    BlockContent, BlockDescriptor, BlockFingerprint, ContentHash, DataBlockInfo, IndexBlockInfo,
    IndexDefinition, IndexPartInfo,
};
pub use codec::{deserialize, measure_serialized, serialize, serialize_in_parts};
pub use column_statistics_list::ColumnStatisticsList;
pub use error::{Error, ErrorCode, ErrorKind, Result};
pub use global_index::{
    GlobalIndex, GlobalIndexDefinition, GlobalIndexes, IndexChangeKind, IndexChangeRecord, KeyAxis, KeyCell,
    KeyInterval, KeyRegion, Partition, PartitionState, PrimaryOnlyRows, SegmentHeader, SplitPoint,
};
pub use global_index_delta::GlobalIndexesDelta;
pub use global_index_load::{CopyReport, FanOutClass, NodeIndexReport, PartitionSample, PartitionSize};
pub use ids::{
    BlockId, ColumnId, ContainerId, ContainerKey, ContainerVersion, GlobalIndexId, GroupId, Lineage,
    MAX_CONTAINER_ROWS, NodeId, PartitionId, TableId, TableVersion, TokenId, UploadId,
};
pub use logical_type::{LogicalType, find_list_item, is_json_field};
pub use manifest::{Manifest, StoredSize};
pub use read_view::ReadView;
pub use record::{
    Record, STORAGE_FORMAT_VERSION, check_record_version, deserialize_record, serialize_record,
};
pub use row_id_set::RowIdSet;
pub use scan_page::{OperatorMetrics, PageOptions, ScanCursor, ScanStatistics, Stripe, TopKBound};
pub use schema::{
    Column, ColumnType, MAX_COLUMN_COUNT, MAX_COLUMN_NAME_BYTES, ROW_ID_COLUMN_NAME, TableSchema, TimeUnit,
    get_nanoseconds_per_unit,
};
pub use statistics::{ColumnStatistics, Statistics};
pub use test_hooks::{
    DISK_FAULT_VARIABLE, DiskFault, INCARNATION_CRASH_VARIABLE, InjectedBug, NO_DIRECT_READS_VARIABLE,
    are_direct_reads_disabled, check_test_hooks, is_incarnation_crash_enabled,
};
pub use time_zone::{normalize_zone_name, parse_time_zone};
pub use value::{Value, get_f32_order_key, get_f64_order_key, get_prefix_order_key};
pub use voter_log::VoterLog;
pub use witness::{LogPosition, WitnessRecord, get_epoch, get_next_epoch_term};
pub use workload::{
    KdTreeLayout, MAX_KD_TREE_COLUMNS, MAX_LAYOUT_BYTES, QueryClass, QuerySample, QueryShape, RangeTest,
    ReviewResult, ReviewTrigger, TableLayout, TopKShape, WeightedPredicate, Workload,
};
