//! Tests of the transport and the leader helper, against servers in this process.

mod fixtures;
mod handshake;
mod leader;
mod table_handle;
mod transport;
