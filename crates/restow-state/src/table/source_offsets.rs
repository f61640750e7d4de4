//! How far the table holds each source. Containers decide which appends commit; this follows their publications.

use std::collections::BTreeMap;
use std::ops::Range;

use restow_types::{ContainerId, ContainerVersion, Error, Result};
use serde::{Deserialize, Serialize};

use super::{CHANGE_SOURCE, TableState};
use crate::container::{MAX_SOURCE_COUNT, SourceAppend};

/// For each source, its offsets in its latest container. A recovery keeps those of every container that it adopts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct SourceOffsets(BTreeMap<String, BTreeMap<ContainerId, ContainerOffsets>>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ContainerOffsets {
    offsets: Range<u64>,
    /// See [`SourceAppend::begins_source`].
    begins_source: bool,
}

impl SourceOffsets {
    /// Returns each source to where `container` began it, so that the rows that it has lost are read again.
    pub fn withdraw_container(&mut self, container: ContainerId) {
        for record in self.0.values_mut().filter_map(|ranges| ranges.get_mut(&container)) {
            record.offsets.end = record.offsets.start;
        }
    }

    pub fn restore_ends(&mut self, ends: BTreeMap<String, u64>) {
        for (source, end) in ends {
            let record = ContainerOffsets { offsets: end..end, begins_source: false };
            self.0.insert(source, [(ContainerId(0), record)].into());
        }
    }
}

impl TableState {
    pub fn list_source_ends(&self) -> BTreeMap<String, u64> {
        let sources = self.source_offsets.0.keys().filter(|source| *source != CHANGE_SOURCE);
        sources.filter_map(|source| Some((source.clone(), self.find_source_end(source)?))).collect()
    }

    /// Returns the published end of `source`, for an append to `container`.
    pub fn check_source(&self, container: ContainerId, source: &str) -> Result<Option<u64>> {
        if !self.snapshot.options.create_stream_filter(source)(self.get_container(container)?.stream) {
            return Err(Error::invalid_input(format!(
                "container {container} does not take source {source:?}; use the source as the routing key"
            )));
        }
        let end = self.find_source_end(source);
        if end.is_none() && self.source_offsets.0.len() >= MAX_SOURCE_COUNT {
            return Err(Error::invalid_input(format!(
                "source {source:?} is new, and the table has {MAX_SOURCE_COUNT} sources, which is the limit"
            )));
        }
        Ok(end)
    }

    /// Returns the version of the first of `appends` to `container` whose offsets a later container holds too, or
    /// whose source a later container has begun. A lost entry had sealed the container before that version.
    pub fn find_repeated_offsets<'a>(
        &self,
        container: ContainerId,
        mut appends: impl Iterator<Item = &'a SourceAppend>,
    ) -> Option<ContainerVersion> {
        let is_repeated = |SourceAppend { range, .. }: &&SourceAppend| {
            let mut ranges = self.source_offsets.0.get(&range.source).into_iter().flatten();
            ranges
                .any(|(id, it)| *id > container && (it.begins_source || it.offsets.start < range.offsets.end))
        };
        appends.find(is_repeated).map(|append| append.version)
    }

    pub(super) fn record_source_appends(&mut self, container: ContainerId, appends: Vec<SourceAppend>) {
        for SourceAppend { range, begins_source, .. } in appends {
            let ranges = self.source_offsets.0.entry(range.source).or_default();
            let first_record = ContainerOffsets { offsets: range.offsets.clone(), begins_source };
            let offsets = &mut ranges.entry(container).or_insert(first_record).offsets;
            offsets.end = offsets.end.max(range.offsets.end);
            while ranges.len() > 1 && self.recovery.is_none() {
                ranges.pop_first();
            }
        }
    }

    pub(super) fn find_source_end(&self, source: &str) -> Option<u64> {
        Some(self.source_offsets.0.get(source)?.last_key_value()?.1.offsets.end)
    }
}
