//! Tests of the threaded runtime, the simulation and the model of the witness.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod cluster;
mod history_model;
mod lifecycle;
mod limits;
mod local_incarnation_model;
mod log_store;
mod marker_model;
mod measurements;
mod model_check;
mod quorum_read_model;
mod recovery;
mod recovery_model;
mod replication;
mod simulation;
