//! Decodes the selected rows of many zones into one set of arrays.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use restow_format::ColumnBuilder;
use restow_types::{Column, Result};

use crate::block_columns::BlockColumns;
use crate::columns::{DecodedRows, ROW_ID_SLOT, Slot};
use crate::function_input::{FunctionInput, SlotUses};
use crate::zone::Zone;

/// Amortizes the fixed cost of each array and kernel call, while the arrays still fit the L2 cache.
const DEFAULT_BATCH_ROWS: usize = 4096;
/// A zone with half of its rows is a batch, so that long strings and lists need no concatenation.
const FUNCTION_BATCH_ROWS: usize = 2048;
const BATCH_BYTES: usize = 1 << 20;
const GROWTH_FACTOR: usize = 16;

enum SlotBuilder {
    RowIds(Vec<i64>),
    Stored(ColumnBuilder),
}

pub(crate) struct RowBuilder {
    builders: Vec<(Slot, SlotBuilder)>,
    function_inputs: Vec<(Slot, FunctionInput)>,
    slot_count: usize,
    row_count: usize,
    reserved_row_count: usize,
    batch_rows: usize,
}

impl RowBuilder {
    /// `columns` is indexed by slot.
    pub fn new(slots: &[Slot], columns: &[Column]) -> Self {
        let create_builder = |slot: &Slot| match *slot {
            ROW_ID_SLOT => (*slot, SlotBuilder::RowIds(Vec::new())),
            slot => (slot, SlotBuilder::Stored(ColumnBuilder::new(&columns[slot].column_type))),
        };
        Self {
            builders: slots.iter().map(create_builder).collect(),
            function_inputs: Vec::new(),
            slot_count: columns.len(),
            row_count: 0,
            reserved_row_count: 0,
            batch_rows: DEFAULT_BATCH_ROWS,
        }
    }

    /// Like [`Self::new`], for [`Self::take_rows`] and the expressions that `uses` describe.
    pub fn for_expressions(slots: &[Slot], columns: &[Column], uses: &SlotUses) -> Self {
        let mut builder = Self::new(slots, columns);
        builder.builders.retain(|(slot, _)| {
            let input = uses.create_input(*slot, &columns[*slot]);
            input.map(|input| builder.function_inputs.push((*slot, input))).is_none()
        });
        if !builder.function_inputs.is_empty() {
            builder.batch_rows = FUNCTION_BATCH_ROWS;
        }
        builder
    }

    /// Has no effect if functions read a column.
    pub fn with_batch_rows(self, batch_rows: usize) -> Self {
        Self {
            batch_rows: if self.function_inputs.is_empty() { batch_rows } else { self.batch_rows },
            ..self
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_byte_count(&self) -> usize {
        let get_size = |(_, builder): &(Slot, SlotBuilder)| match builder {
            SlotBuilder::RowIds(row_ids) => size_of_val(&row_ids[..]),
            SlotBuilder::Stored(builder) => builder.get_byte_count(),
        };
        let input_sizes = self.function_inputs.iter().map(|(_, input)| input.get_byte_count());
        self.builders.iter().map(get_size).chain(input_sizes).sum()
    }

    pub fn has_full_batch(&self) -> bool {
        self.row_count >= self.batch_rows || self.get_byte_count() >= BATCH_BYTES
    }

    /// Appends the selected rows of `zones[0]`. The other zones follow, so room is made for those of this batch.
    pub fn append_zone(&mut self, columns: &BlockColumns, zones: &[Zone]) -> Result<()> {
        let mut end = self.row_count;
        for zone in zones {
            end += zone.get_selected_count();
            if end >= self.batch_rows {
                break;
            }
        }
        if end > self.reserved_row_count {
            // Rows of a second block are a sign of more, and each growth copies the rows so far.
            self.reserved_row_count = end.max((self.row_count * GROWTH_FACTOR).min(self.batch_rows));
        }
        for (slot, builder) in &mut self.builders {
            match builder {
                SlotBuilder::RowIds(row_ids) => row_ids.extend(columns.decode_row_ids(&zones[0])?),
                SlotBuilder::Stored(builder) => {
                    builder.reserve_rows(self.reserved_row_count - self.row_count);
                    columns.append_values(*slot, &zones[0], builder)?;
                }
            }
        }
        for (slot, input) in &mut self.function_inputs {
            input.append_zone(columns, *slot, &zones[0])?;
        }
        self.row_count += zones[0].get_selected_count();
        Ok(())
    }

    /// Empties the builder, and returns one array for each of its slots, in their order.
    pub fn take_columns(&mut self) -> Vec<ArrayRef> {
        let take_array = |(_, builder): &mut (Slot, SlotBuilder)| match builder {
            SlotBuilder::RowIds(row_ids) => Arc::new(Int64Array::from(std::mem::take(row_ids))) as ArrayRef,
            SlotBuilder::Stored(builder) => builder.take_array(),
        };
        self.row_count = 0;
        self.reserved_row_count = 0;
        self.builders.iter_mut().map(take_array).collect()
    }

    /// Empties the builder.
    pub fn take_rows(&mut self) -> Result<DecodedRows> {
        let mut rows = DecodedRows { row_count: self.row_count, arrays: vec![None; self.slot_count] };
        for (array, (slot, _)) in self.take_columns().into_iter().zip(&self.builders) {
            rows.arrays[*slot] = Some(array);
        }
        for (slot, input) in &mut self.function_inputs {
            rows.arrays[*slot] = Some(input.take_array()?);
        }
        Ok(rows)
    }
}
