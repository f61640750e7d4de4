//! Refuses writes that would fill the disk. Reorganizations are refused first, so that appends go on.

use restow_state::container::{BlockUsage, ContainerState};
use restow_types::{Error, Result};

use super::ContainerReplica;

/// A container can be rewritten this many times within one retention period.
const MAX_RETAINED_TO_LIVE_RATIO: u64 = 8;
/// Below this size, retained blocks never throttle a container.
const MIN_RETAINED_BYTES_LIMIT: u64 = 4 << 30;
/// Each retained block costs memory, and time in every checkpoint.
const MAX_RETAINED_BLOCK_COUNT: u64 = 200_000;

#[derive(Clone, Copy, Debug)]
pub(super) enum WriteKind {
    Append,
    Reorganization,
}

impl WriteKind {
    /// Returns the space that such a write must leave free. Appends leave enough for the Raft log and for
    /// the checkpoints that garbage collection needs.
    fn get_reserved_bytes(self, disk_bytes: u64) -> u64 {
        match self {
            Self::Append => (disk_bytes / 50).min(256 << 20),
            Self::Reorganization => (disk_bytes / 10).min(2 << 30),
        }
    }
}

impl ContainerReplica {
    pub(super) fn check_retained_garbage(&self, state: &ContainerState) -> Result<()> {
        check_usage(state.get_block_usage()).map_err(|error| error.with_context(self.key))
    }

    pub(super) fn check_free_space(&self, kind: WriteKind, byte_count: u64) -> Result<()> {
        let node = &self.shared.node;
        let disk = rustix::fs::statvfs(&node.container_directory).map_err(Error::internal)?;
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        let reserved_bytes = kind.get_reserved_bytes(disk.f_blocks.saturating_mul(disk.f_frsize));
        if free_bytes < reserved_bytes.saturating_add(byte_count) {
            return Err(Error::overloaded(format!(
                "node {} has {free_bytes} bytes of free disk space; this write needs {byte_count} and must leave \
                 {reserved_bytes}; free disk space and retry",
                node.pool.get_node_name(node.id)
            )));
        }
        Ok(())
    }
}

fn check_usage(usage: BlockUsage) -> Result<()> {
    let BlockUsage { live_bytes, retained_bytes, retained_block_count } = usage;
    let byte_limit = live_bytes.saturating_mul(MAX_RETAINED_TO_LIVE_RATIO).max(MIN_RETAINED_BYTES_LIMIT);
    if retained_bytes > byte_limit || retained_block_count > MAX_RETAINED_BLOCK_COUNT {
        return Err(Error::overloaded(format!(
            "{retained_block_count} replaced blocks of {retained_bytes} bytes are retained for running queries, and \
             the limits are {MAX_RETAINED_BLOCK_COUNT} blocks and {byte_limit} bytes; retry after version_retention"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use restow_types::ErrorKind;

    use super::*;

    #[test]
    fn several_full_rewrites_pass_and_unbounded_garbage_is_refused() {
        let check_rewrites = |live_bytes: u64, rewrite_count: u64, retained_block_count| {
            let usage =
                BlockUsage { live_bytes, retained_bytes: live_bytes * rewrite_count, retained_block_count };
            check_usage(usage).map_err(|error| error.kind)
        };
        assert_eq!(check_rewrites(22 << 30, 8, 24_000), Ok(()));
        assert_eq!(check_rewrites(22 << 30, 9, 27_000), Err(ErrorKind::Overloaded));
        assert_eq!(check_rewrites(1 << 20, 1000, 1000), Ok(()));
        assert_eq!(check_rewrites(1 << 10, 1000, 300_000), Err(ErrorKind::Overloaded));
    }
}
