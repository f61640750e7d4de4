//! Tests of the transport and of calls to a leader, against servers in this process.

mod fixtures;
mod handshake;
mod leader;
mod table_handle;
mod transport;
