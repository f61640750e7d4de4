//! Selects the rows of some cells from a data block, of a container or of another partition.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, concat_batches, take, take_record_batch};
use arrow::datatypes::{Int64Type, SchemaRef};
use restow_format::{Chunk, DataBlockReader};
use restow_types::{Column, ColumnId, ColumnStatistics, KeyCell, Result, RowIdSet, Value};

use crate::layout::create_schema;
use crate::routing::CellRouter;
use crate::{IndexLayout, compute_keys};

/// The zones whose chunks are fetched in one read have about this decoded size.
const ZONE_GROUP_BYTES: u64 = 4 << 20;
const NO_POSITION: u32 = u32::MAX;

pub struct SourceBlock {
    pub reader: DataBlockReader,
    /// Added to a row's local offset, gives its `_row_id`.
    pub row_id_base: i64,
}

impl SourceBlock {
    /// Divides the zones from `first_zone` on into the groups to pass to [`RowExtractor::add_zones`].
    pub fn iter_zone_groups(&self, first_zone: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let zone_count = self.reader.get_zone_count();
        let group_count = self.reader.get_decoded_size().div_ceil(ZONE_GROUP_BYTES).max(1);
        let length = zone_count.div_ceil(group_count as usize).max(1);
        (first_zone..zone_count).step_by(length).map(move |start| start..zone_count.min(start + length))
    }

    /// Removes the zones at both ends that have none of `row_ids`. New rows that are fetched late are often in a block
    /// that has been merged with many earlier ones.
    fn trim_zones(&self, zones: Range<usize>, row_ids: &RowIdSet) -> Result<Range<usize>> {
        let statistics = self.reader.get_zone_statistics(ColumnId::ROW_ID)?;
        let may_have_rows = |zone: &usize| {
            let rows = self.reader.get_zone_rows(*zone);
            let offsets = match statistics.map(|statistics| statistics.get_zone(*zone)) {
                None => [rows.start as i64, rows.end as i64 - 1],
                Some(ColumnStatistics { min: Some(Value::Int(min)), max: Some(Value::Int(max)), .. }) => {
                    [min, max]
                }
                Some(_) => return true,
            };
            let [first, last] = offsets.map(|offset| (self.row_id_base + offset) as u64);
            row_ids.overlaps_range(&(first..last + 1))
        };
        let start = zones.clone().find(may_have_rows).unwrap_or(zones.end);
        Ok(start..(start..zones.end).rfind(may_have_rows).map_or(start, |zone| zone + 1))
    }

    /// Returns `columns` for at most `row_count` evenly spread rows of `zone`.
    pub fn sample_zone(&self, zone: usize, columns: &[Column], row_count: usize) -> Result<RecordBatch> {
        self.read_columns(&[zone], columns, |length| {
            let row_count = row_count.min(length);
            (0..row_count).map(|index| (index * length / row_count) as u32).collect()
        })
    }

    /// Returns `columns` for the rows that `select_rows` lists for each of `zones`, given its length.
    pub(crate) fn read_columns(
        &self,
        zones: &[usize],
        columns: &[Column],
        select_rows: impl Fn(usize) -> Vec<u32>,
    ) -> Result<RecordBatch> {
        let schema = create_schema(columns);
        let decode_zone = |(zone, chunks): (&usize, Vec<Option<Chunk>>)| {
            let rows = select_rows(self.reader.get_zone_rows(*zone).len());
            let arrays = columns.iter().zip(&chunks).map(|(column, chunk)| match chunk {
                _ if column.id == ColumnId::ROW_ID => {
                    Ok(Arc::new(Int64Array::from(self.decode_row_ids(*zone, chunk.as_ref(), &rows)?))
                        as ArrayRef)
                }
                Some(chunk) => chunk.decode_rows(&rows),
                None => Ok(create_nulls(column, rows.len())),
            });
            Ok(RecordBatch::try_new(schema.clone(), arrays.collect::<Result<_>>()?)?)
        };
        let chunks = self.read_zone_chunks(zones, &Vec::from_iter(columns.iter().map(|column| column.id)))?;
        Ok(concat_batches(&schema, &zones.iter().zip(chunks).map(decode_zone).collect::<Result<Vec<_>>>()?)?)
    }

    /// `chunk` is the zone's of `_row_id`, which only a reordered block has.
    fn decode_row_ids(&self, zone: usize, chunk: Option<&Chunk>, rows: &[u32]) -> Result<Vec<i64>> {
        let first_row = self.reader.get_zone_rows(zone).start as i64;
        let mut ids = match chunk {
            Some(chunk) => chunk.decode_rows(rows)?.as_primitive::<Int64Type>().values().to_vec(),
            None => Vec::from_iter(rows.iter().map(|row| first_row + i64::from(*row))),
        };
        ids.iter_mut().for_each(|id| *id += self.row_id_base);
        Ok(ids)
    }

    /// Returns the chunks of each zone, in the order of `columns`.
    pub(crate) fn read_zone_chunks(
        &self,
        zones: &[usize],
        columns: &[ColumnId],
    ) -> Result<Vec<Vec<Option<Chunk>>>> {
        let requests = columns.iter().flat_map(|column| zones.iter().map(|zone| (*zone, *column)));
        let mut zone_chunks = vec![Vec::with_capacity(columns.len()); zones.len()];
        for (index, chunk) in self.reader.read_chunks(&Vec::from_iter(requests))?.into_iter().enumerate() {
            zone_chunks[index % zones.len()].push(chunk);
        }
        Ok(zone_chunks)
    }
}

/// Collects the rows of each of `cells`, which may overlap.
pub struct RowExtractor<'a> {
    layout: &'a IndexLayout,
    schema: SchemaRef,
    cells: &'a [KeyCell],
    router: CellRouter,
    /// The rows that are in any cell.
    batches: Vec<RecordBatch>,
    row_count: u32,
    byte_count: usize,
    /// For each cell, positions in the concatenation of `batches`.
    positions: Vec<Vec<u32>>,
}

impl<'a> RowExtractor<'a> {
    pub fn new(layout: &'a IndexLayout, cells: &'a [KeyCell]) -> Self {
        Self {
            layout,
            schema: layout.create_schema(),
            cells,
            router: CellRouter::new(cells),
            batches: Vec::new(),
            row_count: 0,
            byte_count: 0,
            positions: vec![Vec::new(); cells.len()],
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the rows of `block` that are in `cell` and in `row_ids`.
    pub fn read_cell(
        layout: &IndexLayout,
        cell: &KeyCell,
        block: &SourceBlock,
        row_ids: &RowIdSet,
    ) -> Result<RecordBatch> {
        Self::read_zone_groups(layout, cell, block, block.iter_zone_groups(0), row_ids)
    }

    pub(crate) fn read_zone_groups(
        layout: &IndexLayout,
        cell: &KeyCell,
        block: &SourceBlock,
        groups: impl IntoIterator<Item = Range<usize>>,
        row_ids: &RowIdSet,
    ) -> Result<RecordBatch> {
        let mut extractor = RowExtractor::new(layout, std::slice::from_ref(cell));
        groups.into_iter().try_for_each(|zones| extractor.add_zones(block, zones, row_ids))?;
        Ok(concat_batches(&extractor.schema, &extractor.batches)?)
    }

    /// Adds the rows of `zones` that are in `row_ids`. Reads only the keys of a zone that has no row of any cell.
    pub fn add_zones(&mut self, block: &SourceBlock, zones: Range<usize>, row_ids: &RowIdSet) -> Result<()> {
        let mut zones = Vec::from_iter(block.trim_zones(zones, row_ids)?);
        if zones.is_empty() {
            return Ok(());
        }
        let keys = self.read_keys(block, &zones)?;
        let rows_by_cell = self.router.route_rows(self.cells, &keys);
        // For each row of the zones: whether a cell has it, and then its position in `batches`.
        let mut positions = vec![NO_POSITION; keys[0].len()];
        rows_by_cell.iter().flatten().for_each(|row| positions[*row as usize] = 0);
        let first_row = zones.first().map_or(0, |zone| block.reader.get_zone_rows(*zone).start);
        let get_rows = |zone: usize| {
            let rows = block.reader.get_zone_rows(zone);
            rows.start - first_row..rows.end - first_row
        };
        zones.retain(|zone| positions[get_rows(*zone)].contains(&0));
        let columns = Vec::from_iter(self.layout.columns.iter().map(|column| column.id));
        for (zone, chunks) in zones.iter().zip(block.read_zone_chunks(&zones, &columns)?) {
            self.add_zone(block, *zone, &chunks, &mut positions[get_rows(*zone)], row_ids)?;
        }
        for (cell_positions, rows) in self.positions.iter_mut().zip(rows_by_cell) {
            cell_positions
                .extend(rows.iter().map(|row| positions[*row as usize]).filter(|it| *it != NO_POSITION));
        }
        Ok(())
    }

    /// Returns the rows of each cell.
    pub fn finish(self) -> Result<Vec<RecordBatch>> {
        if self.batches.is_empty() {
            return Ok(vec![RecordBatch::new_empty(self.schema); self.cells.len()]);
        }
        let positions = Vec::from_iter(self.positions.into_iter().map(UInt32Array::from));
        let mut cell_arrays = vec![Vec::new(); positions.len()];
        // One column at a time stays in the CPU cache while every cell takes its rows.
        for column in 0..self.schema.fields().len() {
            let values = concat(&Vec::from_iter(self.batches.iter().map(|it| it.column(column).as_ref())))?;
            for (arrays, positions) in cell_arrays.iter_mut().zip(&positions) {
                arrays.push(take(&values, positions, None)?);
            }
        }
        cell_arrays.into_iter().map(|arrays| Ok(RecordBatch::try_new(self.schema.clone(), arrays)?)).collect()
    }

    /// Returns the rows of one cell after another, and the row count of each cell.
    pub fn finish_as_one_batch(self) -> Result<(RecordBatch, Vec<u32>)> {
        let positions = UInt32Array::from(self.positions.concat());
        let rows = take_record_batch(&concat_batches(&self.schema, &self.batches)?, &positions)?;
        Ok((rows, self.positions.iter().map(|positions| positions.len() as u32).collect()))
    }

    /// Returns the keys of the rows of `zones`, for each axis.
    fn read_keys(&self, block: &SourceBlock, zones: &[usize]) -> Result<Vec<Vec<i64>>> {
        let columns = Vec::from_iter(self.layout.axes.iter().map(|axis| axis.column));
        let mut keys = vec![Vec::new(); columns.len()];
        for (zone, chunks) in zones.iter().zip(block.read_zone_chunks(zones, &columns)?) {
            for ((axis, chunk), keys) in self.layout.axes.iter().zip(chunks).zip(&mut keys) {
                let column = &self.layout.columns[self.layout.find_position(axis.column)?];
                let values = match chunk {
                    Some(chunk) => chunk.decode_all()?,
                    None => create_nulls(column, block.reader.get_zone_rows(*zone).len()),
                };
                keys.extend(compute_keys(*axis, &values)?);
            }
        }
        Ok(keys)
    }

    /// Adds the rows that have a position and one of `row_ids`, and sets `positions` to where they are.
    fn add_zone(
        &mut self,
        block: &SourceBlock,
        zone: usize,
        chunks: &[Option<Chunk>],
        positions: &mut [u32],
        row_ids: &RowIdSet,
    ) -> Result<()> {
        let block_rows = block.reader.get_zone_rows(zone);
        let is_selected = BooleanBuffer::collect_bool(positions.len(), |row| positions[row] != NO_POSITION);
        let rows = Vec::from_iter(is_selected.set_indices_u32());
        let ids = block.decode_row_ids(zone, chunks[0].as_ref(), &rows)?;
        let (rows, ids): (Vec<u32>, Vec<i64>) =
            rows.into_iter().zip(ids).filter(|(_, id)| row_ids.contains_row(*id as u64)).unzip();
        positions.fill(NO_POSITION);
        if rows.is_empty() {
            return Ok(());
        }
        rows.iter().zip(self.row_count..).for_each(|(row, position)| positions[*row as usize] = position);

        let mut arrays: Vec<ArrayRef> = vec![Arc::new(Int64Array::from(ids))];
        for (column, chunk) in
            self.layout.columns.iter().zip(chunks).filter(|(it, _)| it.id != ColumnId::ROW_ID)
        {
            arrays.push(match chunk {
                Some(chunk) if rows.len() == block_rows.len() => chunk.decode_all()?,
                Some(chunk) => chunk.decode_rows(&rows)?,
                None => create_nulls(column, rows.len()),
            });
        }
        let batch = RecordBatch::try_new(self.schema.clone(), arrays)?;
        self.row_count += rows.len() as u32;
        self.byte_count += batch.get_array_memory_size();
        self.batches.push(batch);
        Ok(())
    }
}

/// A block lacks the columns that were added to the table after it was written.
fn create_nulls(column: &Column, row_count: usize) -> ArrayRef {
    new_null_array(&column.column_type.to_arrow(), row_count)
}
