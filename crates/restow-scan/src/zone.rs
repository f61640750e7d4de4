//! One zone while it is being scanned: the chunks read so far and the rows still selected.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Int64Type;
use restow_format::{Chunk, DictionaryChunk};
use restow_types::{Column, Result};

use crate::columns::{DecodedRows, ROW_ID_SLOT, Slot};
use crate::expression::evaluate::create_mask;
use crate::predicate::{ColumnTest, Predicate};

/// With fewer selected rows than this, decoding them costs less than decoding the dictionary.
const MIN_DICTIONARY_ROWS: usize = 64;

#[derive(Clone)]
pub(crate) struct Zone<'a> {
    pub index: usize,
    /// The position of this zone in the list of the block's zones to scan.
    pub list_position: usize,
    /// Indexed by slot. `None` if not read, or if the block lacks the column.
    pub chunks: Vec<Option<Chunk>>,
    columns: &'a [Column],
    /// The positions of the rows in the block.
    positions: Range<usize>,
    /// Added to a local row offset, gives `_row_id`.
    row_id_base: i64,
    /// `None` selects every row.
    mask: Option<BooleanBuffer>,
    selected_count: usize,
    /// The indices of the selected rows. Once set, it takes precedence over `mask`.
    selected_rows: OnceCell<Vec<u32>>,
}

impl<'a> Zone<'a> {
    pub fn new(
        index: usize,
        list_position: usize,
        columns: &'a [Column],
        positions: Range<usize>,
        row_id_base: i64,
    ) -> Self {
        let (chunks, selected_count) = (vec![None; columns.len()], positions.len());
        let (mask, selected_rows) = (None, OnceCell::new());
        Self {
            index,
            list_position,
            chunks,
            columns,
            positions,
            row_id_base,
            mask,
            selected_count,
            selected_rows,
        }
    }

    pub fn get_selected_count(&self) -> usize {
        self.selected_count
    }

    /// Deselects the rows that fail `predicate`, whose chunks have been read.
    pub fn apply_predicate(&mut self, predicate: &Predicate) -> Result<()> {
        let mut matches = self.evaluate_predicate(predicate)?;
        if let Some(mask) = &self.mask {
            matches &= mask;
        }
        self.selected_count = matches.count_set_bits();
        self.mask = (self.selected_count < matches.len()).then_some(matches);
        self.selected_rows.take();
        Ok(())
    }

    /// Deselects rows by `matches`, which has one bit per selected row. No predicate may follow.
    pub fn retain_selected_rows(&mut self, matches: &BooleanBuffer) {
        self.selected_count = matches.count_set_bits();
        if self.selected_count < matches.len() {
            match self.get_selected_rows() {
                Some(rows) => {
                    self.selected_rows = Vec::from_iter(matches.set_indices().map(|index| rows[index])).into()
                }
                None => self.mask = Some(matches.clone()),
            }
        }
    }

    fn evaluate_predicate(&self, predicate: &Predicate) -> Result<BooleanBuffer> {
        predicate.combine_masks(self.positions.len(), &mut |test| match test.slot {
            ROW_ID_SLOT => test.set.filter_array(&self.decode_row_ids(None)?),
            slot => filter_chunk(test, self.chunks[slot].as_ref(), self.positions.len()),
        })
    }

    /// Returns `None` if every row is selected.
    pub fn get_selected_rows(&self) -> Option<&[u32]> {
        let collect_rows = |mask: &BooleanBuffer| {
            let mut rows = Vec::with_capacity(self.selected_count);
            rows.extend(mask.set_indices_u32());
            rows
        };
        let rows = self.selected_rows.get();
        rows.or_else(|| self.mask.as_ref().map(|mask| self.selected_rows.get_or_init(|| collect_rows(mask))))
            .map(Vec::as_slice)
    }

    fn decode_row_ids(&self, rows: Option<&[u32]>) -> Result<Int64Array> {
        let first_row_id = self.row_id_base + self.positions.start as i64;
        Ok(match (&self.chunks[ROW_ID_SLOT], rows) {
            (Some(chunk), _) => decode_chunk(chunk, rows)?
                .as_primitive::<Int64Type>()
                .unary(|offset| offset + self.row_id_base),
            (None, Some(rows)) => {
                Int64Array::from_iter_values(rows.iter().map(|row| first_row_id + i64::from(*row)))
            }
            (None, None) => {
                Int64Array::from_iter_values((0..self.positions.len() as i64).map(|row| first_row_id + row))
            }
        })
    }

    /// Returns the values of the selected rows. The chunk has been read.
    pub fn decode_slot(&self, slot: Slot) -> Result<ArrayRef> {
        match &self.chunks[slot] {
            _ if slot == ROW_ID_SLOT => Ok(Arc::new(self.decode_row_ids(self.get_selected_rows())?)),
            Some(chunk) => decode_chunk(chunk, self.get_selected_rows()),
            None => Ok(new_null_array(&self.columns[slot].column_type.to_arrow(), self.selected_count)),
        }
    }

    pub fn decode_slots(&self, slots: &[Slot]) -> Result<DecodedRows> {
        let mut arrays = vec![None; self.columns.len()];
        for slot in slots {
            arrays[*slot] = Some(self.decode_slot(*slot)?);
        }
        Ok(DecodedRows { row_count: self.selected_count, arrays })
    }

    /// Returns the codes of the selected rows, if the chunk has a dictionary that is worth decoding.
    pub fn decode_dictionary(&self, slot: Slot) -> Result<Option<DictionaryChunk>> {
        let chunk = self.chunks[slot].as_ref().filter(|_| self.selected_count >= MIN_DICTIONARY_ROWS);
        let mut dictionary = chunk.map(Chunk::decode_dictionary).transpose()?.flatten();
        if let Some(dictionary) = &mut dictionary
            && let Some(rows) = self.get_selected_rows()
        {
            dictionary.codes = rows.iter().map(|row| dictionary.codes[*row as usize]).collect();
        }
        Ok(dictionary)
    }
}

fn decode_chunk(chunk: &Chunk, rows: Option<&[u32]>) -> Result<ArrayRef> {
    rows.map_or_else(|| chunk.decode_all(), |rows| chunk.decode_rows(rows))
}

/// Returns the rows that pass `test`. An absent `chunk` is all null.
pub(crate) fn filter_chunk(
    test: &ColumnTest,
    chunk: Option<&Chunk>,
    row_count: usize,
) -> Result<BooleanBuffer> {
    let Some(chunk) = chunk else { return Ok(create_mask(row_count, test.matches_null)) };
    let matches = chunk.filter_rows(&test.set)?;
    Ok(if test.matches_null { &matches | &!&chunk.get_validity()? } else { matches })
}
