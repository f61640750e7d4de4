//! The columns of one block, or of one [`ArrayTarget`], while it is being scanned: loads their chunks, tests them and
//! decodes them.

use std::ops::Range;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use restow_format::{
    ArrayPart, Bitmask, ColumnBuilder, ColumnReader, DataBlockReader, DeletedRows, DictionaryChunk,
};
use restow_types::{Column, ColumnId, ColumnType, Error, Result};
use smallvec::SmallVec;

use crate::ArrayTarget;
use crate::columns::{ROW_ID_SLOT, Slot};
use crate::predicate::{ColumnTest, Predicate};
use crate::zone::{Zone, ZoneIndexes};

/// Decoding one string and testing it costs about as much as testing this many rows of an encoded chunk.
const MIN_ROWS_PER_DECODED_STRING: usize = 256;
/// The same for a value of an array.
const MIN_ROWS_PER_GATHERED_VALUE: usize = 32;

enum Source<'a> {
    Block(&'a DataBlockReader),
    /// With the position of each slot's array in a batch.
    Arrays(&'a [(&'a RecordBatch, Range<usize>)], Vec<Option<usize>>),
}

pub(crate) struct BlockColumns<'a> {
    source: Source<'a>,
    columns: &'a [Column],
    /// Added to a local row offset, gives `_row_id`.
    pub row_id_base: i64,
    /// Indexed by slot, and empty for arrays. `None` if no chunk has been loaded, or if the block lacks the column.
    readers: Vec<Option<ColumnReader<'a>>>,
    /// The columns and zones to prefetch from the disk once a chunk is not cached.
    read_ahead: Option<(&'a [ColumnId], ZoneIndexes)>,
}

impl<'a> BlockColumns<'a> {
    pub fn new(reader: &'a DataBlockReader, columns: &'a [Column], row_id_base: i64) -> Self {
        Self { source: Source::Block(reader), columns, row_id_base, readers: Vec::new(), read_ahead: None }
    }

    pub fn for_arrays(target: &ArrayTarget<'a>, columns: &'a [Column]) -> Result<Self> {
        let find_position = |column: &Column| {
            let position = target.columns.iter().position(|stored| stored.id == column.id);
            position
                .map(|it| check_stored_type(column, &target.columns[it].column_type).map(|()| it))
                .transpose()
        };
        let positions = columns.iter().map(find_position).collect::<Result<Vec<_>>>()?;
        assert!(positions[ROW_ID_SLOT].is_some(), "the columns of an array target include _row_id");
        let source = Source::Arrays(target.zones, positions);
        Ok(Self { source, columns, row_id_base: 0, readers: Vec::new(), read_ahead: None })
    }

    /// Returns `None` for arrays.
    pub fn get_reader(&self) -> Option<&'a DataBlockReader> {
        if let Source::Block(reader) = self.source { Some(reader) } else { None }
    }

    pub fn get_zone_count(&self) -> usize {
        match &self.source {
            Source::Block(reader) => reader.get_zone_count(),
            Source::Arrays(zones, _) => zones.len(),
        }
    }

    /// Returns the positions of the rows of `zone` in its block or batch.
    pub fn get_zone_rows(&self, zone: usize) -> Range<usize> {
        match &self.source {
            Source::Block(reader) => reader.get_zone_rows(zone),
            Source::Arrays(zones, _) => zones[zone].1.clone(),
        }
    }

    fn find_array(&self, slot: Slot, zone: &Zone) -> Option<&'a ArrayRef> {
        let Source::Arrays(zones, positions) = &self.source else { return None };
        Some(zones[zone.index].0.column(positions[slot]?))
    }

    fn find_reader(&self, slot: Slot) -> Option<&ColumnReader<'a>> {
        self.readers.get(slot)?.as_ref()
    }

    /// The steps of a scan read one column after another. Requesting them together lets the disk work on them all.
    pub fn plan_read_ahead(&mut self, columns: &'a [ColumnId], sorted_zones: &[usize]) {
        self.read_ahead = Some((columns, sorted_zones.into()));
    }

    /// Loads the chunks of `slots` in `zones`, with at most one read. The other methods need their chunks loaded.
    pub fn load_chunks(&mut self, slots: &[Slot], zones: &[usize]) -> Result<()> {
        let Some(block) = self.get_reader().filter(|_| !slots.is_empty() && !zones.is_empty()) else {
            return Ok(());
        };
        let mut readers = open_columns(block, &mut self.readers, self.columns, slots)?;
        block.load_chunks_with(&mut readers, zones, || {
            if let Some((columns, planned_zones)) = self.read_ahead.take() {
                let remaining_zones =
                    &planned_zones[planned_zones.partition_point(|zone| *zone < zones[0])..];
                block.prefetch_columns(columns, remaining_zones);
            }
        })
    }

    /// Drops the loaded chunks, except for those that were loaded together with `next_zone`.
    pub fn release_chunks(&mut self, next_zone: usize) {
        self.readers.iter_mut().flatten().for_each(|reader| reader.release_chunks(next_zone));
    }

    /// Takes those chunks of `slots` in `zones` that are cached, and starts loading their headers into the CPU's caches.
    /// The steps of a scan would otherwise wait for memory in turn.
    pub fn take_cached_chunks(&mut self, slots: &[Slot], zones: &[usize]) -> Result<()> {
        let Some(block) = self.get_reader() else { return Ok(()) };
        let mut readers = open_columns(block, &mut self.readers, self.columns, slots)?;
        block.take_cached_chunks(&mut readers, zones);
        readers.iter().for_each(|reader| zones.iter().for_each(|zone| reader.prefetch_header(*zone)));
        Ok(())
    }

    /// Starts loading the chunks of `slots` in `zone` into the CPU's caches: about their part with `rows`, or all.
    pub fn prefetch_chunks(&self, slots: &[Slot], zone: usize, rows: Option<&Bitmask>) {
        let readers = slots.iter().filter_map(|slot| self.find_reader(*slot));
        readers.for_each(|reader| reader.prefetch_chunk(zone, rows));
    }

    /// Returns one bit per row of `zone`. Those of rows that are not selected have no meaning.
    pub fn evaluate_predicate(&mut self, predicate: &Predicate, zone: &Zone) -> Result<Bitmask> {
        predicate.combine_masks(zone.positions.len(), &mut |test| {
            if let Some(array) = self.find_array(test.slot, zone) {
                return self.filter_array(test, array, zone);
            }
            let is_sparse = zone.get_selected_count() * MIN_ROWS_PER_DECODED_STRING <= zone.positions.len();
            if is_sparse
                && matches!(self.columns[test.slot].column_type, ColumnType::String | ColumnType::Binary)
            {
                return self.test_selected_rows(test, zone);
            }
            if test.slot != ROW_ID_SLOT {
                return filter_chunk(
                    test,
                    self.readers.get_mut(test.slot).and_then(Option::as_mut),
                    zone.index,
                    zone.positions.len(),
                );
            }
            let whole_zone = Zone::new(zone.index, zone.list_position, zone.positions.clone());
            Ok(Bitmask::from_buffer(
                &test.set.filter_array(&Int64Array::from(self.decode_row_ids(&whole_zone)?))?,
            ))
        })
    }

    fn filter_array(&self, test: &ColumnTest, array: &ArrayRef, zone: &Zone) -> Result<Bitmask> {
        let Range { start, end } = zone.positions;
        if zone.get_selected_count() * MIN_ROWS_PER_GATHERED_VALUE <= end - start {
            return self.test_selected_rows(test, zone);
        }
        let mut matches =
            test.set.filter_positions(array, &self.columns[test.slot].column_type, start..end)?;
        if let Some(nulls) = array.nulls().filter(|_| test.matches_null) {
            matches.unite_with(&Bitmask::from_buffer(&!&nulls.inner().slice(start, end - start)));
        }
        Ok(matches)
    }

    fn test_selected_rows(&self, test: &ColumnTest, zone: &Zone) -> Result<Bitmask> {
        let mut builder = ColumnBuilder::new(&self.columns[test.slot].column_type);
        self.append_values(test.slot, zone, &mut builder)?;
        let values = builder.take_array();
        let matches = test.filter_array(&values)?;
        let mut rows =
            zone.get_selection().cloned().unwrap_or_else(|| Bitmask::new_filled(values.len(), true));
        rows.deposit_bits(&Bitmask::from_buffer(&matches), 0);
        Ok(rows)
    }

    pub fn deselect_rows(&self, deleted_rows: &DeletedRows, zone: &mut Zone) -> Result<()> {
        if let Some(row_id) = self.find_first_consecutive_id(zone) {
            zone.retain_rows(deleted_rows.mark_live_range(row_id as u64, zone.positions.len()));
            return Ok(());
        }
        let live_rows = deleted_rows.mark_live_rows(self.row_id_base, &self.decode_row_offsets(zone)?);
        if live_rows.count_set_bits() < zone.get_selected_count() {
            zone.retain_selected_rows(&live_rows, 0);
        }
        Ok(())
    }

    /// Returns the `_row_id` of the first row of `zone`, if the block stores no ids.
    fn find_first_consecutive_id(&self, zone: &Zone) -> Option<i64> {
        (self.get_reader().is_some() && self.find_reader(ROW_ID_SLOT).is_none())
            .then_some(self.row_id_base + zone.positions.start as i64)
    }

    /// Returns the `_row_id` of each selected row.
    pub fn decode_row_ids(&self, zone: &Zone) -> Result<Vec<i64>> {
        if let Some(first_row_id) = self.find_first_consecutive_id(zone) {
            return Ok(zone.map_selected_rows(|row| first_row_id + row as i64));
        }
        let mut row_ids = self.decode_row_offsets(zone)?;
        row_ids.iter_mut().for_each(|offset| *offset += self.row_id_base);
        Ok(row_ids)
    }

    /// Returns the stored values of `_row_id` in the selected rows.
    fn decode_row_offsets(&self, zone: &Zone) -> Result<Vec<i64>> {
        if let Some(reader) = self.find_reader(ROW_ID_SLOT) {
            return reader.get_chunk(zone.index)?.decode_integers(zone.get_selection());
        }
        let row_ids =
            self.find_array(ROW_ID_SLOT, zone).expect("the columns of an array target include _row_id");
        let row_ids = &row_ids.as_primitive::<Int64Type>().values()[zone.positions.clone()];
        Ok(zone.map_selected_rows(|row| row_ids[row]))
    }

    pub fn get_column_type(&self, slot: Slot) -> &ColumnType {
        &self.columns[slot].column_type
    }

    /// Appends the stored values of the selected rows.
    pub fn append_values(&self, slot: Slot, zone: &Zone, builder: &mut ColumnBuilder) -> Result<()> {
        if let Some(array) = self.find_array(slot, zone) {
            return builder.append_array(array, zone.positions.clone(), zone.get_selection());
        }
        match self.find_reader(slot) {
            Some(reader) => builder.append_chunk(reader.get_chunk(zone.index)?, zone.get_selection()),
            None => builder.append_nulls(zone.get_selected_count()),
        }
    }

    /// Returns the selected rows of an array column or their `parts`, if the chunk stores their elements apart.
    pub fn decode_arrays(
        &self,
        slot: Slot,
        zone: &Zone,
        element_type: &DataType,
        parts: Option<&[ArrayPart]>,
    ) -> Result<Option<ArrayRef>> {
        let Some(reader) = self.find_reader(slot) else { return Ok(None) };
        reader.get_chunk(zone.index)?.decode_arrays(zone.get_selection(), element_type, parts)
    }

    /// Returns the codes of the selected rows, if the chunk has a dictionary that is worth decoding.
    pub fn decode_dictionary(&self, slot: Slot, zone: &Zone) -> Result<Option<DictionaryChunk>> {
        let Some(reader) = self.find_reader(slot) else { return Ok(None) };
        reader.get_chunk(zone.index)?.decode_dictionary(zone.get_selection())
    }
}

/// Returns the readers of those of `slots` that `block` stores. `readers` and `columns` are indexed by slot.
fn open_columns<'a, 'b>(
    block: &'a DataBlockReader,
    readers: &'b mut Vec<Option<ColumnReader<'a>>>,
    columns: &[Column],
    slots: &[Slot],
) -> Result<SmallVec<[&'b mut ColumnReader<'a>; 8]>> {
    readers.resize_with(columns.len(), || None);
    let mut opened = SmallVec::new();
    for (slot, reader) in readers.iter_mut().enumerate().filter(|(slot, _)| slots.contains(slot)) {
        if reader.is_none() {
            *reader = open_column(block, &columns[slot])?;
        }
        opened.extend(reader);
    }
    Ok(opened)
}

fn open_column<'a>(reader: &'a DataBlockReader, column: &Column) -> Result<Option<ColumnReader<'a>>> {
    let stored = reader.open_column(column.id)?;
    stored.iter().try_for_each(|stored| check_stored_type(column, stored.get_column_type()))?;
    Ok(stored)
}

fn check_stored_type(column: &Column, stored_type: &ColumnType) -> Result<()> {
    if *stored_type != column.column_type {
        return Err(Error::invalid_input(format!(
            "the scan plan gives column {:?} the type {}, but it is stored as {stored_type}",
            column.name, column.column_type
        )));
    }
    Ok(())
}

/// Returns the rows of `zone` that pass `test`. An absent `column` is all null.
pub(crate) fn filter_chunk(
    test: &ColumnTest,
    column: Option<&mut ColumnReader>,
    zone: usize,
    row_count: usize,
) -> Result<Bitmask> {
    let Some(column) = column else { return Ok(Bitmask::new_filled(row_count, test.matches_null)) };
    let mut matches = column.filter_rows(zone, &test.set)?;
    if test.matches_null {
        let mut nulls = column.get_chunk(zone)?.get_validity()?;
        nulls.invert_bits();
        matches.unite_with(&nulls);
    }
    Ok(matches)
}
