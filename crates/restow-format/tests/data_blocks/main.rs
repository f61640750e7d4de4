//! Tests of data blocks through the public API.

mod consistency;
mod round_trip;
mod support;
