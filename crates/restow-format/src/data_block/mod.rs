//! Data blocks: columns split into zones, each chunk decodable with at most its column's dictionary.
//!
//! A block holds the chunks of each column in zone order, then one directory per column with the length,
//! checksum and statistics of each chunk, then the footer. Index blocks can use the same layout.
//!
//! A striped block repeats that order of chunks for each stripe of a few zones, so that one read gives all their
//! columns. Only the segments of global indexes have such blocks.

mod column_reader;
mod layout;
mod metadata;
mod reader;
mod stream_writer;
mod validation;
mod writer;
mod zone_statistics;

pub use column_reader::ColumnReader;
pub use layout::StoredColumn;
pub(crate) use layout::{EncodedColumn, Footer, assemble_block};
pub use metadata::DataBlockMetadata;
pub use reader::{DataBlockReader, DecodedZone};
pub use stream_writer::{BlockStreamWriter, StreamOptions};
pub use validation::{BlockOrigin, validate_columnar_block, validate_data_block};
pub use writer::DataBlockWriter;
pub use zone_statistics::ZoneStatistics;

pub const MAX_ZONE_ROWS: usize = 8192;
pub const DEFAULT_ZONE_ROWS: usize = 4096;
/// The limit on one string or binary value.
pub const MAX_VALUE_BYTES: usize = 16 << 20;
/// The limit on the decoded size of one zone. In a zone of one row, only the bytes of strings count.
pub const MAX_ZONE_DECODED_BYTES: usize = 32 << 20;
pub const MAX_BLOCK_DECODED_BYTES: u64 = 512 << 20;
pub const MAX_BLOCK_ROWS: usize = 1 << 22;
pub const MAX_BLOCK_ZONES: usize = 4096;
/// The limit on the decoded size of all the shared dictionaries of a block.
pub const MAX_DICTIONARY_DECODED_BYTES: usize = 16 << 20;
