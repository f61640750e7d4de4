//! The rows of a global index. Everything here is synchronous, and nothing uses the network.
//!
//! `keys` maps values to key space, and `extraction` selects the rows of some cells from blocks. A node keeps
//! them in a [`PartitionStore`]: a few immutable [`Segment`]s, each of which holds all the cell's rows within a
//! set of row ids, and a small unsorted tail. `buffering` decides when new rows are encoded and written, and `adoption`
//! lets a copy take that work from another.

mod adoption;
mod block_decoder;
mod block_summary;
mod block_tree;
mod buffering;
mod extraction;
mod hung_writes;
mod keys;
mod layout;
mod merge;
mod ordered_merge;
mod routing;
mod segment;
mod segment_writer;
mod splitter;
mod store;
mod tail;
mod time_order;

pub use block_summary::LookupKey;
pub use extraction::{RowExtractor, SourceBlock};
pub use hung_writes::has_hung_write;
pub use keys::{compute_keys, compute_region, compute_value_key, may_overlap_cell};
pub use layout::IndexLayout;
pub use segment::{PartitionFingerprint, Segment, SegmentBlocks};
pub use segment_writer::{PreparedSegment, SegmentWriter};
pub use splitter::{BlockSplitter, PartitionBatch};
pub use store::{PartitionContents, PartitionStore};
pub use tail::RowSlice;
