//! What clients and nodes exchange with the directory.

mod assignment;
mod incarnation;
mod incarnation_lists;
mod node;
mod permissions;
mod placement;
mod tables;
mod tokens;
mod topology;
mod view;

pub use assignment::{Announcement, Assignment, AssignmentCursor, AssignmentPage};
pub use incarnation::{
    DirectoryBranch, DirectoryVersions, HistoryDifference, Incarnation, Promise, TableBranch,
};
pub use incarnation_lists::IncarnationLists;
pub use node::{NodeEntry, NodeInfo, NodeLoad, NodeState};
pub use permissions::{Permissions, Right};
pub use placement::{CONTAINER_REPLICA_COUNT, InitialReplica, Placement, ReplicaChange, get_replica_count};
pub use tables::{
    RenameList, RequestId, TableEntry, TableIdList, TableListPrefix, create_duplicate_name_error,
    create_missing_table_error, validate_table_name,
};
pub use tokens::{ROOT_USER, TokenCommand, TokenDelta, TokenEntry, TokenList, TokenVerifier};
pub use topology::{Topology, TopologyNode};
pub use view::{MAX_VIEW_BYTES, ViewDefinition, create_missing_view_error};
