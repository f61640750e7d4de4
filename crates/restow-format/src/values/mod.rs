//! Values in Arrow arrays: conversion, statistics and set membership, all under invariant I7.

mod array_parts;
mod arrays;
mod conversion;
mod number;
mod statistics;
mod string_sort;
mod value_set;

pub use array_parts::{ArrayPart, select_elements};
pub(crate) use array_parts::{compute_lengths, locate_elements, mark_located_elements};
pub(crate) use arrays::{
    StringBuffers, get_column_type, get_decoded_size, get_slot_size, read_prefix, select_non_null,
};
pub use conversion::{build_array, get_array_value};
pub(crate) use number::{Number, get_value_key, match_column_type};
pub(crate) use statistics::PrefixKey;
pub use statistics::{MAX_BOUND_BYTES, compute_statistics, find_key_bounds, find_min_max};
pub use string_sort::sort_strings;
pub use value_set::{ValueRange, ValueSet};
