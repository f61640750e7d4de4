//! Tests of data blocks through the public API.

mod consistency;
mod digest;
mod golden;
mod hostile;
mod reading;
mod round_trip;
mod shared_dictionary;
mod statistics;
mod stream;
mod support;
