//! Splits the rows of an appended block among the partitions of a table's indexes.
//!
//! Each column is decoded once for all indexes, and each row is copied once for each batch that it leaves in.

use std::collections::BTreeMap;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::SchemaRef;
use restow_format::{DataBlockReader, EncodedBlock};
use restow_types::{Column, GlobalIndex, GlobalIndexId, KeyCell, NodeId, PartitionId, Result, TableSchema};

use crate::block_decoder::BlockDecoder;
use crate::routing::CellRouter;
use crate::{IndexLayout, SourceBlock, compute_keys};

/// A partition with this many rows, in all its copies but one, gets a batch of its own, which they share. The fixed
/// cost of a batch is that of about this many rows.
const MIN_SHARED_BATCH_ROW_COUNT: usize = 256;

/// The rows of some partitions of one index. A `_row_id` is the row's offset in the block.
pub struct PartitionBatch<'a> {
    pub index: GlobalIndexId,
    /// Each has a copy of all the partitions.
    pub nodes: &'a [NodeId],
    /// In the order of the rows. It also names the partitions that get none.
    pub row_counts: Vec<(PartitionId, u32)>,
    pub rows: RecordBatch,
}

struct IndexRoutes {
    id: GlobalIndexId,
    layout: IndexLayout,
    schema: SchemaRef,
    cells: Vec<KeyCell>,
    router: CellRouter,
    /// In the order of `cells`.
    partitions: Vec<(PartitionId, Vec<NodeId>)>,
    /// For each node, the positions of its partitions.
    node_partitions: BTreeMap<NodeId, Vec<usize>>,
}

/// Creating it costs more than splitting a small block, so it serves all the blocks of one version of the indexes.
pub struct BlockSplitter {
    indexes: Vec<IndexRoutes>,
    /// `_row_id`, and those of any index.
    columns: Vec<Column>,
}

impl BlockSplitter {
    pub fn new(indexes: &[GlobalIndex], schema: &TableSchema) -> Result<Self> {
        let indexes = indexes.iter().map(|index| IndexRoutes::new(index, schema));
        let indexes = indexes.collect::<Result<Vec<_>>>()?;
        let columns = indexes.iter().flat_map(|index| &index.layout.columns[1..]);
        let columns = BTreeMap::from_iter(columns.map(|column| (column.id, column.clone()))).into_values();
        Ok(Self { columns: [Column::for_row_id()].into_iter().chain(columns).collect(), indexes })
    }

    /// Calls `send_batch` with batches that name each copy of each partition once. `block` has been validated.
    pub fn split_block(
        &self,
        block: &EncodedBlock,
        mut send_batch: impl FnMut(PartitionBatch) -> Result<()>,
    ) -> Result<()> {
        let source = SourceBlock { reader: DataBlockReader::from_block(block)?, row_id_base: 0 };
        let mut decoder = BlockDecoder::new(&self.columns, source.reader.get_row_count());
        decoder.add_block(&source)?;
        let arrays = BTreeMap::from_iter(self.columns.iter().map(|it| it.id).zip(decoder.into_arrays()));
        for index in &self.indexes {
            let columns = index.layout.columns.iter().map(|column| arrays[&column.id].clone());
            let rows = RecordBatch::try_new(index.schema.clone(), columns.collect())?;
            index.split_rows(&rows, &mut send_batch)?;
        }
        Ok(())
    }
}

impl IndexRoutes {
    fn new(index: &GlobalIndex, schema: &TableSchema) -> Result<Self> {
        let layout = IndexLayout::new(&index.definition, schema)?;
        let cells = Vec::from_iter(index.partitions.iter().map(|partition| partition.cell.clone()));
        let mut node_partitions = BTreeMap::<_, Vec<_>>::new();
        for (position, partition) in index.partitions.iter().enumerate() {
            partition.nodes.iter().for_each(|node| node_partitions.entry(*node).or_default().push(position));
        }
        Ok(Self {
            id: index.id,
            schema: layout.create_schema(),
            layout,
            router: CellRouter::new(&cells),
            cells,
            partitions: index.partitions.iter().map(|it| (it.id, it.nodes.clone())).collect(),
            node_partitions,
        })
    }

    fn split_rows(
        &self,
        rows: &RecordBatch,
        send_batch: &mut impl FnMut(PartitionBatch) -> Result<()>,
    ) -> Result<()> {
        let keys = (self.layout.axes.iter())
            .map(|axis| compute_keys(*axis, rows.column(self.layout.find_position(axis.column)?)));
        let cell_rows = self.router.route_rows(&self.cells, &keys.collect::<Result<Vec<_>>>()?);
        let is_shared = |position: &usize| {
            let other_copy_count = self.partitions[*position].1.len().saturating_sub(1);
            cell_rows[*position].len() * other_copy_count >= MIN_SHARED_BATCH_ROW_COUNT
        };
        let shared_batches =
            (0..self.cells.len()).filter(is_shared).map(|it| (&self.partitions[it].1[..], vec![it]));
        let node_batches = self.node_partitions.iter().map(|(node, positions)| {
            (std::slice::from_ref(node), positions.iter().copied().filter(|it| !is_shared(it)).collect())
        });
        let batches = Vec::from_iter(shared_batches.chain(node_batches).filter(|(_, it)| !it.is_empty()));

        let mut order = Vec::<u32>::with_capacity(rows.num_rows());
        batches.iter().flat_map(|(_, positions)| positions).for_each(|it| order.extend(&cell_rows[*it]));
        let rows = take_record_batch(rows, &UInt32Array::from(order))?;
        let mut first_row = 0;
        for (nodes, positions) in batches {
            let row_counts = Vec::from_iter(
                positions.iter().map(|it| (self.partitions[*it].0, cell_rows[*it].len() as u32)),
            );
            let row_count = row_counts.iter().map(|(_, count)| *count as usize).sum();
            send_batch(PartitionBatch {
                index: self.id,
                nodes,
                row_counts,
                rows: rows.slice(first_row, row_count),
            })?;
            first_row += row_count;
        }
        Ok(())
    }
}
