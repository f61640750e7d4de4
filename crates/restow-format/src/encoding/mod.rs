//! The encodings of one column of one zone.
//!
//! Only non-null values are stored. Every type is reduced to 64-bit integers and byte strings:
//!
//! ```text
//! chunk    = validity, then numbers | decimals | strings
//! numbers  = integers, optionally through a float map with patches
//! integers = sequence, optionally indexing a dictionary
//! sequence = frame of reference with patches, optionally of deltas
//! ```
//!
//! **If [`Chunk::decode_all`] succeeds, every other operation succeeds and agrees with it**, whatever the
//! bytes are. So validating an upload needs only the full decode. No operation relies on a property that the
//! parser does not check: arithmetic wraps, dictionary codes are clamped, dictionaries need not be sorted,
//! and a filter compares packed codes only when the header alone proves that decoding is monotonic.
#![allow(unsafe_code)]

mod bit_packing;
mod bitmask;
mod chunk;
mod cursor;
mod decimals;
mod dictionary;
mod floats;
mod frame;
mod fsst;
mod integers;
mod numbers;
mod patches;
mod scatter;
mod sequence;
mod string_list;
mod strings;
mod unpacking;
mod validity;
mod vector_loops;

pub(crate) use bit_packing::read_u64;
pub(crate) use bitmask::{Bitmask, filter_keys, find_overlapping_ranges};
pub(crate) use chunk::ChunkEncoder;
pub use chunk::{Chunk, DictionaryChunk};
pub use vector_loops::{collect_mapped, collect_zipped};

/// The stored values to decode. Nulls are not stored, so these are not row indexes.
#[derive(Clone, Copy)]
enum Selection<'a> {
    All,
    /// Each index is below the value count.
    Indexes(&'a [u32]),
}
