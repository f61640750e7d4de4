//! What scans keep between queries: block metadata, a compact summary of each manifest, the filter cache, and partial groups.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use restow_format::BlockCache;
use restow_types::{ContentHash, Manifest};

use crate::filter_cache::FilterCache;
use crate::manifest_summary::ManifestSummary;
use crate::partial_cache::PartialCache;

/// A summary takes 100 to 300 bytes per block, and keeps its manifest alive.
const SUMMARY_CAPACITY_BLOCKS: u64 = 1 << 19;
const ESTIMATED_SUMMARY_COUNT: usize = 4096;
/// Limits the number of summaries of small manifests.
const SUMMARY_BASE_WEIGHT: u64 = 16;
/// After this many new summaries, those of manifests that nothing else holds are dropped.
const SUMMARY_SWEEP_INTERVAL: u64 = 64;

#[derive(Clone)]
struct BlockCountWeighter;

impl Weighter<ContentHash, Arc<ManifestSummary>> for BlockCountWeighter {
    fn weight(&self, _: &ContentHash, summary: &Arc<ManifestSummary>) -> u64 {
        SUMMARY_BASE_WEIGHT + summary.manifest.blocks.len() as u64
    }
}

/// The caches of one process. Their contents never affect a result.
pub struct ScanCache {
    pub(crate) blocks: Arc<BlockCache>,
    pub(crate) filters: FilterCache,
    pub(crate) partial_groups: PartialCache,
    summaries: Cache<ContentHash, Arc<ManifestSummary>, BlockCountWeighter>,
    created_summary_count: AtomicU64,
}

impl ScanCache {
    pub fn new(blocks: Arc<BlockCache>) -> Self {
        let summaries =
            Cache::with_weighter(ESTIMATED_SUMMARY_COUNT, SUMMARY_CAPACITY_BLOCKS, BlockCountWeighter);
        Self {
            blocks,
            filters: FilterCache::new(),
            partial_groups: PartialCache::new(),
            summaries,
            created_summary_count: AtomicU64::new(0),
        }
    }

    pub(crate) fn get_summary(&self, manifest: &Arc<Manifest>) -> Arc<ManifestSummary> {
        // The comparison is of pointers in the usual case, and makes a reused hash harmless.
        let cached = self.summaries.get(&manifest.hash).filter(|summary| summary.manifest == *manifest);
        cached.unwrap_or_else(|| {
            // Each append supersedes a manifest, whose summary would keep the descriptors of merged blocks alive.
            if self
                .created_summary_count
                .fetch_add(1, Ordering::Relaxed)
                .is_multiple_of(SUMMARY_SWEEP_INTERVAL)
            {
                self.summaries.retain(|_, summary| Arc::strong_count(&summary.manifest) > 1);
            }
            let summary = Arc::new(ManifestSummary::new(manifest.clone()));
            self.summaries.insert(manifest.hash, summary.clone());
            summary
        })
    }
}
