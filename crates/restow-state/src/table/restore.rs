//! The steps by which a restore gives a new table the container ids, and so the `_row_id`s, of its backup.
//!
//! Between them, a client appends each container's rows to it. A seal then adds no successor.

use std::collections::BTreeSet;

use restow_types::{ContainerId, Error, Result};

use super::{RestoreStep, TableOptions, TableState};

const MAX_RESTORED_CONTAINERS: usize = 100_000;

impl TableState {
    pub(super) fn apply_restore_step(&mut self, step: RestoreStep) -> Result<()> {
        let stream_count = self.snapshot.options.get_initial_stream_count();
        match step {
            RestoreStep::AddContainers(_) | RestoreStep::SetSourceOffsets(_)
                if !self.snapshot.options.is_restoring =>
            {
                return Err(Error::invalid_input(format!(
                    "table {} is not being restored",
                    self.snapshot.id
                )));
            }
            RestoreStep::AddContainers(containers) if self.container_count == 0 => {
                let placed_count = containers.iter().filter(|container| !container.is_expired).count();
                if placed_count > MAX_RESTORED_CONTAINERS
                    || containers.len() > ContainerId::MAX.0 as usize
                    || containers.iter().any(|container| container.stream >= stream_count)
                {
                    return Err(Error::invalid_input(format!(
                        "the backup has {placed_count} containers; it needs at most {MAX_RESTORED_CONTAINERS}, \
                         each in one of its {stream_count} write streams"
                    )));
                }
                self.snapshot.version.0 += 1;
                for (container, id) in containers.into_iter().zip(0..) {
                    self.add_container(container.stream, None);
                    if container.is_expired {
                        self.expire_container(ContainerId(id));
                    }
                }
            }
            RestoreStep::SetSourceOffsets(ends) => self.source_offsets.restore_ends(ends),
            RestoreStep::Finish if self.snapshot.options.is_restoring => {
                // The open container of a backup can be larger than the limit that it was restored with.
                let is_automatic =
                    self.snapshot.options.container_rows == TableOptions::AUTOMATIC_CONTAINER_ROWS;
                let mut sealed_containers = Vec::new();
                for stream in 0..stream_count {
                    match self.snapshot.containers.iter().rfind(|entry| entry.stream == stream) {
                        Some(last) if !last.publication.is_sealed => {}
                        Some(last) if is_automatic => sealed_containers.push((stream, last.definition.id)),
                        _ => {
                            return Err(Error::invalid_input(format!(
                                "write stream {stream} has no open container"
                            )));
                        }
                    }
                }
                // A container that was sealed early has fewer rows than its limit.
                let mut later_streams = BTreeSet::new();
                for entry in self.snapshot.containers.clone().iter().rev() {
                    if !later_streams.insert(entry.stream) {
                        self.seal_container(entry.definition.id);
                    }
                }
                self.snapshot.version.0 += 1;
                self.snapshot.options.is_restoring = false;
                for (stream, predecessor) in sealed_containers {
                    self.add_container(stream, Some(predecessor));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
