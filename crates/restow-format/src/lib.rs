//! Container files, data blocks, encodings, index blocks and the row digest.
//!
//! Readers report bytes that fail a check as `Corruption`. Validators, whose input is an upload, report
//! them as `InvalidInput`.

mod cache;
mod chunk_cache;
mod container_file;
mod data_block;
mod deletions;
mod encoding;
mod envelope;
pub mod forgery;
mod index;
pub mod quad_tree;
mod row_digest;
mod source;
mod values;

pub use cache::BlockCache;
pub use container_file::{
    ContainerFile, RunningReads, StoredBlock, lower_thread_read_priority, raise_open_file_limit,
    read_thread_disk_time, set_disk_wait_listener,
};
pub use data_block::*;
pub use deletions::{
    DeletedRows, MAX_DELETION_BLOCK_ROWS, RowIdBitmap, decode_deletion_block, encode_deletion_blocks,
    list_last_row_ids,
};
pub use encoding::{
    Bitmask, Chunk, ChunkEncoder, ChunkView, ColumnBuilder, DictionaryChunk, WireEncoding, collect_mapped,
    collect_zipped, convert_to_strings, prefetch_value, read_wire_array, write_signed, write_unsigned,
    write_wire_array,
};
pub use envelope::{
    BlockBuilder, BlockKind, EncodedBlock, FORMAT_VERSION, MAX_BLOCK_BYTES, Section, check_section_layout,
    read_footer, read_sections,
};
pub use index::{
    CoveredBlock, EntryLayout, IndexHeader, KeyFilter, KeyHash, SOURCE_BLOCK_COLUMN, SOURCE_ROW_COLUMN,
    SOURCE_ZONE_COLUMN, StoredEntries, build_index_block, check_entry_digests, digest_stored_entries,
    get_index_key, get_stored_key, hash_members, normalize_index_definition, validate_index_block,
};
pub use row_digest::{RowDigest, RowHasher};
pub use source::{BlockSource, BlockStore, MemoryBlockStore, ResidentBlockStore, read_verified_ranges};
pub use values::{
    ArrayPart, MAX_BOUND_BYTES, ValueRange, ValueSet, build_array, compute_statistics, find_key_bounds,
    find_min_max, get_array_value, select_elements, sort_strings,
};
