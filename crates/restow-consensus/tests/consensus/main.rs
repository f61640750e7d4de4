//! Tests of the threaded runtime, with real log stores and an in-memory network.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod cluster;
mod recovery;
mod replication;
