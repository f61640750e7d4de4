use arrow::datatypes::{DataType, Field, Schema};
use restow_state::container::{Commit, CommitId, CommitKind, ContainerDefinition, ContainerState};
use restow_types::{
    BlockContent, BlockDescriptor, BlockId, ColumnId, ContainerId, ContainerVersion, DataBlockInfo,
    IndexBlockInfo, IndexDefinition, Statistics, TableSchema, UploadId,
};

pub const TERM: u64 = 1;

pub fn create_schema() -> TableSchema {
    TableSchema::from_arrow(&Schema::new(vec![Field::new("x", DataType::Int64, true)])).unwrap()
}

pub fn create_container(row_limit: u64) -> ContainerState {
    ContainerState::new(ContainerDefinition { id: ContainerId(0), row_limit, predecessor: None })
}

pub fn get_block_id(sequence: u64, index: u32) -> BlockId {
    BlockId { upload: UploadId { term: TERM, sequence }, index }
}

pub fn describe_data(row_count: u64) -> BlockContent {
    let statistics = Statistics { row_count, columns: Default::default() };
    BlockContent::Data(DataBlockInfo { statistics, row_offset_base: 0, row_offsets: 0..row_count })
}

pub fn describe_index(covered_blocks: &[BlockId]) -> BlockContent {
    let definition = IndexDefinition::Secondary { key: ColumnId(1) };
    BlockContent::Index(IndexBlockInfo { definition, covered_blocks: covered_blocks.to_vec() })
}

pub fn describe_reorganization(base_version: u64, removed_blocks: &[BlockId]) -> CommitKind {
    let base_version = ContainerVersion(base_version);
    CommitKind::Reorganization { base_version, removed_blocks: removed_blocks.to_vec() }
}

/// Creates the commit of upload `sequence`, with an id of its own.
pub fn create_commit(sequence: u64, kind: CommitKind, contents: Vec<BlockContent>) -> Commit {
    let describe = |(content, index)| BlockDescriptor {
        id: get_block_id(sequence, index),
        fingerprint: Default::default(),
        content,
    };
    Commit {
        change: None,
        id: CommitId::for_append("", &sequence.to_string()),
        content_digest: 0,
        upload: UploadId { term: TERM, sequence },
        kind,
        added_blocks: contents.into_iter().zip(0..).map(describe).collect(),
        clock_ms: 0,
        annotation: Default::default(),
    }
}
