//! Key summaries, which tell a lookup the sealed containers that lack its key.
//!
//! The rows of a sealed container are final, so an answer holds for every version and layout.

use arrow::util::bit_util::{get_bit, set_bit, unset_bit};
use restow_format::{KeyFilterSlice, KeyHash, KeySlice};
use restow_types::{ColumnId, Result, TableId};
use serde::{Deserialize, Serialize};

use super::query::ManifestReference;
use crate::{Access, Channel, Request, Right};

/// Returns containers that have no row with `key` in `column`. Any node with a replica of the table answers at
/// once with what it knows, and learns the rest in the background.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExcludeContainers {
    pub table: TableId,
    pub column: ColumnId,
    pub key: KeyHash,
}

impl Request for ExcludeContainers {
    const METHOD: &'static str = "key_summary.exclude_containers";
    const IS_READ_ONLY: bool = true;
    type Response = ContainerSet;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Returns one slice of each container's key filters, or `None` for a container that is not wholly indexed.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadKeyFilters {
    pub table: TableId,
    pub column: ColumnId,
    pub slice: KeySlice,
    pub manifests: Vec<ManifestReference>,
}

impl Request for ReadKeyFilters {
    const METHOD: &'static str = "key_summary.read_key_filters";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = Vec<Result<Option<Vec<KeyFilterSlice>>>>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// A bitmap of container indexes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ContainerSet(Vec<u8>);

impl ContainerSet {
    pub fn contains(&self, index: usize) -> bool {
        index / 8 < self.0.len() && get_bit(&self.0, index)
    }

    pub fn insert(&mut self, index: usize) {
        self.0.resize(self.0.len().max(index / 8 + 1), 0);
        set_bit(&mut self.0, index);
    }

    pub fn remove(&mut self, index: usize) {
        if self.contains(index) {
            unset_bit(&mut self.0, index);
        }
    }
}
