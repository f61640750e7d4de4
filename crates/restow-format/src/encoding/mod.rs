//! The encodings of one column of one zone.
//!
//! Null rows have no stored value, unless they are few. Every type is reduced to 64-bit integers and byte strings:
//!
//! ```text
//! chunk    = validity, then numbers | decimals | strings | arrays | sequence indexing the column's shared dictionary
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

mod arrays;
#[cfg(target_arch = "x86_64")]
mod avx2_kernels;
mod bit_packing;
mod bitmask;
mod chunk;
mod column_builder;
mod cursor;
mod decimals;
mod dictionary;
mod floats;
mod frame;
mod fsst;
mod indexed_dictionary;
mod integers;
mod member_filter;
mod numbers;
mod patches;
mod runs;
mod scatter;
mod sequence;
mod shared_dictionary;
mod string_list;
mod strings;
mod validity;
mod vector_loops;
mod wire;
#[cfg(target_arch = "x86_64")]
mod x86_kernels;

pub(crate) use bit_packing::read_u64;
pub use bitmask::Bitmask;
pub(crate) use bitmask::{filter_keys, find_overlapping_ranges};
pub use chunk::ChunkEncoder;
pub use chunk::{Chunk, ChunkView, DictionaryChunk};
pub use column_builder::{ColumnBuilder, convert_to_strings};
pub use cursor::{write_signed, write_unsigned};
pub(crate) use dictionary::EntryFilter;
pub(crate) use indexed_dictionary::IndexedDictionary;
pub(crate) use member_filter::{MemberFilter, fold_string};
pub use shared_dictionary::EncodedDictionary;
pub(crate) use shared_dictionary::{decode_shared_dictionary, share_dictionary};
pub use vector_loops::{collect_mapped, collect_zipped, prefetch_value};
pub(crate) use vector_loops::{prefetch_address, prefetch_start};
pub use wire::{WireEncoding, read_wire_array, write_wire_array};

/// The rows of a chunk to decode, or its stored values. The two differ if null rows have no stored value.
#[derive(Clone, Copy)]
enum Selection<'a> {
    All,
    /// Has one bit for each.
    Mask(&'a Bitmask),
    /// Each index is below their number.
    Indexes(&'a [u32]),
}

impl Selection<'_> {
    fn count_selected(self, total_count: usize) -> usize {
        match self {
            Self::All => total_count,
            Self::Mask(mask) => mask.count_set_bits(),
            Self::Indexes(indexes) => indexes.len(),
        }
    }
}
