//! Tells a lookup which sealed containers lack its key, so that it reaches few nodes.
//!
//! Clients divide the key hashes into slices, and ask one node about each slice. That node copies the slice out of
//! the key filters of every sealed container. A summary is a cache: a node that has lost it excludes nothing until
//! it has copied it again.

mod refresh;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, RwLock};
use restow_format::{KeyFilterSlice, KeySlice};
use restow_protocol::Router;
use restow_protocol::messages::key_summary::{ContainerSet, ExcludeContainers};
use restow_types::{ColumnId, ContainerId, Result, TableId};
use tokio::sync::Notify;

use crate::Node;

const MAX_SUMMARY_COUNT: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct SummaryId {
    table: TableId,
    column: ColumnId,
    slice: KeySlice,
}

#[derive(Default)]
struct Summary {
    filters: RwLock<Filters>,
    /// Signalled by each lookup. An unused summary causes no traffic.
    usage: Notify,
}

#[derive(Default)]
struct Filters {
    /// Each key of these containers is admitted by one of their `slices`.
    containers: ContainerSet,
    slices: Vec<(ContainerId, KeyFilterSlice)>,
}

pub struct KeySummaryService {
    node: Arc<Node>,
    summaries: Mutex<HashMap<SummaryId, Arc<Summary>>>,
    /// The memory that summaries may still take. Containers that do not fit are not excluded.
    available_bytes: AtomicU64,
}

impl KeySummaryService {
    pub fn new(node: Arc<Node>, capacity_bytes: u64) -> Arc<Self> {
        Arc::new(Self { node, summaries: Mutex::default(), available_bytes: capacity_bytes.into() })
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::exclude_containers);
    }

    async fn exclude_containers(self: Arc<Self>, request: ExcludeContainers) -> Result<ContainerSet> {
        let ExcludeContainers { table, column, key } = request;
        let Some(summary) = self.open_summary(SummaryId { table, column, slice: key.get_slice() }) else {
            return Ok(ContainerSet::default());
        };
        summary.usage.notify_one();
        let filters = summary.filters.read();
        let mut excluded = filters.containers.clone();
        for (container, _) in filters.slices.iter().filter(|(_, slice)| slice.may_contain(key)) {
            excluded.remove(container.0 as usize);
        }
        Ok(excluded)
    }

    fn open_summary(self: &Arc<Self>, id: SummaryId) -> Option<Arc<Summary>> {
        let mut summaries = self.summaries.lock();
        if !summaries.contains_key(&id) && summaries.len() < MAX_SUMMARY_COUNT {
            let summary = Arc::<Summary>::default();
            summaries.insert(id, summary.clone());
            tokio::spawn(refresh::maintain_summary(self.clone(), id, summary));
        }
        summaries.get(&id).cloned()
    }
}
