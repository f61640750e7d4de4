//! Write streams that follow the load (invariant I6).
//!
//! A container opens only in the command that seals every earlier container whose hash range overlaps its own. The log
//! then has the ids and the source offsets of all their appends, and they can publish no more. So each routing key has
//! one open container at a time, with increasing ids, exactly as in a fixed stream.
//!
//! A **pending** container has an id and replicas, but no range yet, and is in no table version. The next seal opens it,
//! so that appends wait for no placement or election.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use restow_types::{ContainerId, Error, Result};
use serde::{Deserialize, Serialize};

use super::{ContainerEntry, HashRange, MAX_WRITE_STREAMS, TableOptions, TableState};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StreamCommand {
    /// Adds pending containers until there are `pending_count`.
    ReserveContainers { pending_count: u32 },
    /// Makes the stream's next seal open `part_count` streams, which is a power of two. 1 cancels the plan.
    PlanSplit { stream: u32, part_count: u32 },
    /// Seals the container at its published version, if a split of its stream is planned.
    Split { container: ContainerId },
    /// Seals the open containers within the range `stream` at their published versions, and opens one for all of it.
    Merge { stream: u32 },
    /// Seals the pending containers, whose placements a forced recovery of the directory may have lost.
    DiscardPending,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Streams {
    /// They have the table's greatest ids, and open in that order.
    pub pending_containers: VecDeque<Arc<ContainerEntry>>,
    /// The `part_count` of open streams.
    planned_splits: BTreeMap<u32, u32>,
}

impl TableState {
    pub fn get_pending_containers(&self) -> &VecDeque<Arc<ContainerEntry>> {
        &self.streams.pending_containers
    }

    pub fn find_pending_container(&self, id: ContainerId) -> Option<&Arc<ContainerEntry>> {
        self.streams.pending_containers.get(id.0.checked_sub(self.get_next_open_id().0)? as usize)
    }

    /// Returns the id of the next container to open. It and all later ones are in no table version.
    pub fn get_next_open_id(&self) -> ContainerId {
        ContainerId(self.container_count - self.streams.pending_containers.len() as u32)
    }

    pub fn get_planned_splits(&self) -> &BTreeMap<u32, u32> {
        &self.streams.planned_splits
    }

    /// Fails unless `container` has opened. Before that, other containers may still publish the ids of its range.
    pub fn check_opened(&self, container: ContainerId) -> Result<()> {
        if container >= self.get_next_open_id() {
            return Err(Error::unavailable(format!("container {container} is not open yet; retry")));
        }
        Ok(())
    }

    /// One fixed stream can have pending containers, but no splits.
    pub fn check_streams_changeable(&self) -> Result<()> {
        self.check_recovered()?;
        let options = self.snapshot.options;
        let has_spare_ids = self.container_count + 2 * MAX_WRITE_STREAMS < ContainerId::MAX.0;
        let awaits_import = !self.append_ids.pending_imports.is_empty();
        if options.get_initial_stream_count() > 1 || awaits_import || options.is_restoring || !has_spare_ids {
            return Err(Error::invalid_input(format!(
                "the write streams of table {} cannot change",
                self.snapshot.id
            )));
        }
        Ok(())
    }

    pub(super) fn apply_stream_command(&mut self, command: StreamCommand) -> Result<()> {
        self.check_streams_changeable()?;
        match command {
            StreamCommand::ReserveContainers { pending_count } => self.reserve_containers(pending_count),
            StreamCommand::PlanSplit { stream, part_count: 1 } => {
                _ = self.streams.planned_splits.remove(&stream)
            }
            StreamCommand::PlanSplit { stream, part_count } => {
                if self.snapshot.options.has_automatic_streams()
                    && part_count.is_power_of_two()
                    && self.snapshot.iter_open_containers().any(|entry| entry.stream == stream)
                    && part_count <= MAX_WRITE_STREAMS / HashRange(stream).count_peers()
                {
                    self.streams.planned_splits.insert(stream, part_count);
                }
            }
            StreamCommand::Split { container } => {
                let entry = self.snapshot.get_container(container);
                if entry.is_some_and(|entry| self.streams.planned_splits.contains_key(&entry.stream)) {
                    self.seal_container(container);
                }
            }
            StreamCommand::Merge { stream } => {
                // Ranges nest, so two open parts of a range imply that open parts tile it.
                if self.list_open_parts(HashRange(stream)).len() > 1 {
                    self.merge_streams(HashRange(stream));
                }
            }
            StreamCommand::DiscardPending => {
                if !self.streams.pending_containers.is_empty() {
                    self.open_pending_containers();
                    self.merge_streams(HashRange::ALL);
                }
            }
        }
        Ok(())
    }

    pub(super) fn set_automatic_streams(&mut self) -> Result<()> {
        let stream_count = self.snapshot.options.write_streams;
        if stream_count > 1 {
            return Err(Error::invalid_input(format!(
                "write_streams is {stream_count}, and only 1 can become 'auto'; copy the table with CREATE TABLE ... AS"
            )));
        }
        // Only a container's direct successor waits for that import.
        if !self.append_ids.pending_imports.is_empty() {
            return Err(Error::unavailable("the table is still being upgraded; append to it, and retry"));
        }
        self.snapshot.options.write_streams = TableOptions::AUTOMATIC_WRITE_STREAMS;
        Ok(())
    }

    /// Opens the containers that take over the range of `container`, which was just sealed.
    pub(super) fn add_successors(&mut self, container: ContainerId, stream: u32) {
        let part_count = self.streams.planned_splits.remove(&stream).unwrap_or(1);
        // A successor prefers the nodes of its predecessor, which the parts of a split must not share.
        let mut predecessor = Some(container);
        for part in HashRange(stream).iter_parts(part_count) {
            self.add_container(part.0, predecessor.take());
        }
    }

    /// Seals `container`, whose replicas cannot commit, and any successor that was placed on most of the same nodes.
    pub(super) fn seal_stalled_container(&mut self, mut container: ContainerId) -> Result<()> {
        let nodes = self.get_container(container)?.replicas.clone();
        loop {
            let successor = self.get_next_open_id();
            self.seal_container(container);
            let Some(entry) = self.snapshot.get_container(successor) else { return Ok(()) };
            if entry.replicas.iter().filter(|node| nodes.contains(node)).count() <= entry.replicas.len() / 2 {
                return Ok(());
            }
            container = successor;
        }
    }

    /// Gives each pending container all hashes. The caller must seal all but one of the overlapping containers.
    pub(super) fn open_pending_containers(&mut self) {
        self.snapshot.version.0 += u64::from(!self.streams.pending_containers.is_empty());
        self.streams.planned_splits.clear();
        while !self.streams.pending_containers.is_empty() {
            self.add_container(HashRange::ALL.0, None);
        }
    }

    /// Leaves one open container, which has all hashes and the greatest id. A recovered log has lost the ranges.
    pub(super) fn reset_streams(&mut self) {
        let last_id = self.container_count.checked_sub(1).map(ContainerId);
        let open_containers =
            self.snapshot.iter_open_containers().map(|it| (Some(it.definition.id), it.stream));
        if !open_containers.eq([(last_id, HashRange::ALL.0)]) {
            self.merge_streams(HashRange::ALL);
        }
    }

    fn merge_streams(&mut self, range: HashRange) {
        self.snapshot.version.0 += 1;
        for container in self.list_open_parts(range) {
            self.change_container(container, |entry| entry.publication.is_sealed = true);
            self.start_retention_period(container);
        }
        self.streams.planned_splits.retain(|stream, _| !range.contains_range(HashRange(*stream)));
        self.add_container(range.0, None);
    }

    fn list_open_parts(&self, range: HashRange) -> Vec<ContainerId> {
        let parts =
            self.snapshot.iter_open_containers().filter(|it| range.contains_range(HashRange(it.stream)));
        parts.map(|entry| entry.definition.id).collect()
    }

    fn reserve_containers(&mut self, pending_count: u32) {
        // With one stream, containers open in the order of their ids, and can form placement groups.
        let has_one_stream =
            self.streams.planned_splits.is_empty() && self.list_open_parts(HashRange::ALL).len() == 1;
        while self.streams.pending_containers.len() < pending_count.min(MAX_WRITE_STREAMS) as usize {
            let predecessor = has_one_stream.then(|| ContainerId(self.container_count - 1));
            let entry = self.create_container(predecessor);
            self.streams.pending_containers.push_back(Arc::new(entry));
        }
    }
}
