//! A table in this process's memory. The ordinary scan engine reads it, so the planners need not know of it.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::Schema;
use futures::{StreamExt, TryStreamExt, stream};
use restow_format::{
    BlockCache, BlockOrigin, BlockStreamWriter, MemoryBlockStore, StoredColumn, StreamOptions,
    validate_data_block,
};
use restow_sandbox::Program;
use restow_scan::{
    CompiledScan, DeletedRows, PageOptions, ResultMerger, ScanCache, ScanCursor, ScanPlan, ScanTarget, Stripe,
};
use restow_types::{
    BlockContent, BlockDescriptor, BlockId, ContainerId, Manifest, Result, TableSchema, TableVersion,
    UploadId,
};

use crate::{RunningScan, TableReader, get_merge_limit_bytes, get_spill_budget};

const CONTAINER: ContainerId = ContainerId(0);
const METADATA_CACHE_BYTES: u64 = 1 << 20;

pub(crate) struct MemoryTable(Arc<Contents>);

struct Contents {
    schema: TableSchema,
    manifest: Arc<Manifest>,
    store: MemoryBlockStore,
    cache: ScanCache,
}

impl MemoryTable {
    pub fn new(schema: &Schema, batches: &[RecordBatch]) -> Result<Self> {
        let schema = TableSchema::from_arrow(schema)?;
        let mut writer =
            BlockStreamWriter::new(StoredColumn::list_from_schema(&schema), StreamOptions::default());
        let mut blocks = Vec::new();
        for batch in batches {
            let encode_column = |values: &ArrayRef| match values.as_list_opt() {
                Some(lists) => Ok(Arc::new(restow_nested::encode_arrays(lists)?) as ArrayRef),
                None => Ok(values.clone()),
            };
            let columns: Vec<_> = batch.columns().iter().map(encode_column).collect::<Result<_>>()?;
            blocks.extend(writer.write_batch(&columns)?);
        }
        blocks.extend(writer.flush_blocks()?);
        let mut manifest = Manifest::default();
        let mut store = MemoryBlockStore::default();
        for (block, index) in blocks.iter().zip(0..) {
            let mut info = validate_data_block(block, &schema, BlockOrigin::Append, |_| Ok(()))?;
            info.row_offset_base = manifest.row_count;
            manifest.row_count += info.statistics.row_count;
            info.row_offsets = info.row_offset_base..manifest.row_count;
            let id = BlockId { upload: UploadId::default(), index };
            let content = BlockContent::Data(info);
            manifest.blocks.push(Arc::new(BlockDescriptor { id, fingerprint: block.fingerprint, content }));
            store.insert_block(block);
        }
        let cache = ScanCache::new(Arc::new(BlockCache::new(METADATA_CACHE_BYTES)));
        Ok(Self(Arc::new(Contents { schema, manifest: Arc::new(manifest), store, cache })))
    }
}

struct MemoryScan {
    table: Arc<Contents>,
    compiled: CompiledScan,
    merger: ResultMerger,
    /// `None` after the last page.
    cursor: Option<ScanCursor>,
}

impl MemoryScan {
    fn read_batches(&mut self) -> Result<Option<Vec<RecordBatch>>> {
        let Some(cursor) = self.cursor else { return self.merger.take_batches() };
        let Contents { manifest, store, cache, .. } = &*self.table;
        let target = ScanTarget::new(CONTAINER, manifest, store, DeletedRows::NONE).with_range(
            Stripe::WHOLE,
            cursor,
            None,
        );
        let options = PageOptions { use_filter_cache: false, ..PageOptions::default() };
        let page = self.compiled.scan_page(&[target], cache, &options)?;
        self.cursor = page.cursors[0];
        let batches = page.batches.into_iter().filter_map(|batch| self.merger.add_batch(batch).transpose());
        batches.collect::<Result<_>>().map(Some)
    }
}

impl TableReader for MemoryTable {
    fn get_version(&self) -> Option<TableVersion> {
        None
    }

    fn get_schema(&self) -> &TableSchema {
        &self.0.schema
    }

    fn iter_row_counts(&self) -> Box<dyn Iterator<Item = (ContainerId, u64)> + '_> {
        Box::new(std::iter::once((CONTAINER, self.0.manifest.row_count)))
    }

    fn start_scan(&self, plan: ScanPlan, programs: Vec<Arc<Program>>, _: bool) -> Result<RunningScan> {
        let compiled = CompiledScan::without_work_limit(&plan, programs)?
            .limit_merge_memory(get_merge_limit_bytes())
            .with_spill_budget(get_spill_budget());
        let merger = ResultMerger::new(&compiled)?;
        let scan =
            MemoryScan { table: self.0.clone(), compiled, merger, cursor: Some(ScanCursor::default()) };
        let pages = stream::try_unfold(scan, |mut scan| async move {
            tokio::task::yield_now().await;
            Result::<_>::Ok(scan.read_batches()?.map(|batches| (stream::iter(batches).map(Ok), scan)))
        });
        Ok(RunningScan { batches: pages.try_flatten().boxed(), summary: Arc::default() })
    }
}
