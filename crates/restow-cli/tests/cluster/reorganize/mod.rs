//! Reorganizations on a running cluster.

mod commands;
mod fixture;
mod herd;
mod hostile_client;
