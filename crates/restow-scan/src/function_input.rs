//! Decodes a column that functions read into the form that is cheapest for them: lists, parts of lists, or codes into a
//! dictionary.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, StringArray, UInt32Array, new_null_array};
use arrow::compute::{cast, concat, take};
use arrow::datatypes::{DataType, UInt32Type};
use restow_format::{ArrayPart, ColumnBuilder, DictionaryChunk, collect_mapped};
use restow_types::{Column, LogicalType, Result};

use crate::ArrayUse;
use crate::block_columns::BlockColumns;
use crate::columns::Slot;
use crate::expression::compile::{Node, Operation};
use crate::zone::Zone;

/// A function is evaluated on a dictionary once that has served this many rows for each of its entries.
const MIN_ROWS_PER_ENTRY: usize = 2;
/// Each part takes a pass over the chunks of elements, so for more the whole arrays are decoded.
const MAX_ARRAY_PART_COUNT: usize = 8;

/// How some expressions read their columns.
#[derive(Clone, Default)]
pub(crate) struct SlotUses {
    /// Of the strings and binary values that a function, a pattern or a lookup reads.
    function_slots: Vec<Slot>,
    /// Of the columns that are read other than as an array.
    stored_slots: Vec<Slot>,
    /// Of the arrays that are read whole.
    element_slots: Vec<Slot>,
    /// Without duplicates.
    array_parts: Vec<(Slot, ArrayPart)>,
}

impl SlotUses {
    pub fn from_expressions<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Self {
        let mut uses = Self::default();
        nodes.into_iter().for_each(|node| uses.add_expression(node));
        uses
    }

    pub fn add_array(&mut self, slot: Slot, array_use: ArrayUse) {
        self.function_slots.push(slot);
        let ArrayUse::Parts(parts) = array_use else { return self.element_slots.push(slot) };
        for part in parts {
            if !self.array_parts.contains(&(slot, part)) {
                self.array_parts.push((slot, part));
            }
        }
    }

    fn add_expression(&mut self, node: &Node) {
        if let Operation::Column(slot) = node.operation
            && node.column_type.has_bytes()
        {
            self.stored_slots.push(slot);
        }
        for (index, operand) in node.operands.iter().enumerate() {
            match (&node.operation, &operand.operation) {
                (Operation::Call(function), Operation::Column(slot))
                    if let Some(array_use) = function.get_array_use(index) =>
                {
                    self.add_array(*slot, array_use);
                    continue;
                }
                (
                    Operation::Call(_) | Operation::Like { .. } | Operation::Lookup { .. },
                    Operation::Column(slot),
                ) if operand.column_type.has_bytes() && node.find_only_slot().is_some() => {
                    self.function_slots.push(*slot);
                }
                _ => {}
            }
            self.add_expression(operand);
        }
    }

    /// Returns `None` if the column at `slot` is best decoded to its stored values.
    pub fn create_input(&self, slot: Slot, column: &Column) -> Option<FunctionInput> {
        let element_type = match &column.logical_type {
            Some(LogicalType::Array(element_type)) if !self.stored_slots.contains(&slot) => {
                Some(element_type)
            }
            _ => None,
        };
        let array_parts = Vec::from_iter(self.array_parts.iter().filter(|it| it.0 == slot).map(|it| it.1));
        let reads_parts =
            !self.element_slots.contains(&slot) && (1..=MAX_ARRAY_PART_COUNT).contains(&array_parts.len());
        (self.function_slots.contains(&slot) && column.column_type.has_bytes()).then(|| FunctionInput {
            element_type: element_type.map(|element_type| element_type.to_arrow()),
            array_parts: reads_parts.then_some(array_parts),
            parts: Vec::new(),
            part_bytes: 0,
            builder: ColumnBuilder::new(&column.column_type),
            has_built_rows: false,
            dictionary: None,
        })
    }
}

/// Consecutive rows.
enum Part {
    Stored(ArrayRef),
    /// Lists, or a struct of their parts.
    Arrays(ArrayRef),
    Codes(DictionaryChunk),
}

/// The dictionaries of one batch, which the next batches of a block usually share.
struct BatchDictionary {
    sources: Vec<ArrayRef>,
    served_row_count: usize,
    /// Each of `sources` and a null. Its address identifies the results of functions.
    entries: Option<ArrayRef>,
}

pub(crate) struct FunctionInput {
    /// Set if the column is read only as an array.
    element_type: Option<DataType>,
    /// `None` if the arrays are read whole.
    array_parts: Option<Vec<ArrayPart>>,
    parts: Vec<Part>,
    /// About the size of the stored values of `parts`.
    part_bytes: usize,
    /// The rows after `parts`.
    builder: ColumnBuilder,
    has_built_rows: bool,
    dictionary: Option<BatchDictionary>,
}

impl FunctionInput {
    pub fn get_byte_count(&self) -> usize {
        self.part_bytes + self.builder.get_byte_count()
    }

    pub fn append_zone(&mut self, columns: &BlockColumns, slot: Slot, zone: &Zone) -> Result<()> {
        let decode_arrays = |it| columns.decode_arrays(slot, zone, it, self.array_parts.as_deref());
        let part = if let Some(arrays) = self.element_type.as_ref().map(decode_arrays).transpose()?.flatten()
        {
            self.part_bytes += measure_arrays(&arrays);
            Part::Arrays(arrays)
        } else if let Some(chunk) = columns.decode_dictionary(slot, zone)? {
            self.part_bytes += measure_rows(&chunk);
            Part::Codes(chunk)
        } else {
            self.has_built_rows = true;
            return columns.append_values(slot, zone, &mut self.builder);
        };
        self.finish_stored_part();
        self.parts.push(part);
        Ok(())
    }

    fn finish_stored_part(&mut self) {
        if std::mem::take(&mut self.has_built_rows) {
            self.part_bytes += self.builder.get_byte_count();
            self.parts.push(Part::Stored(self.builder.take_array()));
        }
    }

    /// Empties the input, and returns its rows as stored values, a dictionary of those, lists, or parts of lists.
    pub fn take_array(&mut self) -> Result<ArrayRef> {
        if self.parts.is_empty() {
            self.has_built_rows = false;
            return Ok(self.builder.take_array());
        }
        self.finish_stored_part();
        self.part_bytes = 0;
        let parts = std::mem::take(&mut self.parts);
        if let Some(array) = self.combine_codes(&parts)? {
            return Ok(array);
        }
        if let [Part::Arrays(arrays)] = &parts[..] {
            return Ok(arrays.clone());
        }
        let has_arrays = parts.iter().any(|part| matches!(part, Part::Arrays(_)));
        let decode_part = |part| {
            let stored = match (part, &self.array_parts) {
                (Part::Arrays(lists), None) => return expand_codes(&lists),
                (Part::Arrays(columns), Some(array_parts)) => {
                    let get_column = |part: ArrayPart| &columns.as_struct()[part.get_name().as_str()];
                    return ArrayPart::combine_columns(array_parts, |part| expand_codes(get_column(part)));
                }
                (Part::Stored(stored), _) => stored,
                (Part::Codes(chunk), _) => chunk.decode_values()?,
            };
            let Some(element_type) = self.element_type.as_ref().filter(|_| has_arrays) else {
                return Ok(stored);
            };
            let lists = restow_nested::decode_arrays(stored.as_binary(), element_type)?;
            match &self.array_parts {
                Some(parts) => ArrayPart::combine_columns(parts, |part| part.extract_column(&lists)),
                None => Ok(Arc::new(lists) as ArrayRef),
            }
        };
        let arrays = parts.into_iter().map(decode_part).collect::<Result<Vec<ArrayRef>>>()?;
        Ok(concat(&Vec::from_iter(arrays.iter().map(AsRef::as_ref)))?)
    }

    /// Returns `None` unless all `parts` are codes into few enough entries.
    fn combine_codes(&mut self, parts: &[Part]) -> Result<Option<ArrayRef>> {
        let mut sources: Vec<ArrayRef> = Vec::new();
        let mut codes = Vec::new();
        let mut entry_count = 0;
        for part in parts {
            let Part::Codes(chunk) = part else { return Ok(None) };
            if sources.last().is_none_or(|last| !Arc::ptr_eq(last, &chunk.values)) {
                sources.push(chunk.values.clone());
                entry_count += chunk.values.len() + 1;
            }
            let first_code = (entry_count - chunk.values.len() - 1) as u32;
            codes.extend(collect_mapped(&chunk.codes, move |code| first_code + u32::from(code)));
        }
        let get_address = |source: &ArrayRef| Arc::as_ptr(source).addr();
        self.dictionary.take_if(|it| !it.sources.iter().map(get_address).eq(sources.iter().map(get_address)));
        let dictionary =
            self.dictionary.get_or_insert(BatchDictionary { sources, served_row_count: 0, entries: None });
        dictionary.served_row_count += codes.len();
        if dictionary.served_row_count < MIN_ROWS_PER_ENTRY * entry_count {
            return Ok(None);
        }
        let entries = match &dictionary.entries {
            Some(entries) => entries,
            None => {
                let null = new_null_array(dictionary.sources[0].data_type(), 1);
                let arrays = dictionary.sources.iter().flat_map(|source| [source.as_ref(), &null]);
                dictionary.entries.insert(concat(&Vec::from_iter(arrays))?)
            }
        };
        Ok(Some(Arc::new(DictionaryArray::try_new(UInt32Array::from(codes), entries.clone())?)))
    }
}

/// Returns about the size of lists, or of a struct of their parts, without a dictionary.
fn measure_arrays(arrays: &ArrayRef) -> usize {
    let measure_strings = |elements: &ArrayRef| {
        let entries = elements.as_dictionary_opt::<UInt32Type>().map(|it| it.values().as_string::<i32>());
        entries.and_then(|entries| entries.offsets().lengths().max()).unwrap_or(0) * elements.len()
    };
    let string_bytes = match arrays.as_list_opt::<i32>() {
        Some(lists) => measure_strings(lists.values()),
        None => arrays.as_struct().columns().iter().map(measure_strings).sum(),
    };
    arrays.get_buffer_memory_size() + string_bytes
}

/// Returns the codes of a dictionary of strings in the form that a chunk has, if it has few entries.
pub(crate) fn convert_codes(array: &ArrayRef) -> Option<DictionaryChunk> {
    let dictionary = array.as_dictionary_opt::<UInt32Type>()?;
    let entries = dictionary.values().as_string_opt::<i32>()?;
    let null_code =
        u16::try_from(entries.len()).ok().filter(|count| (1..=array.len()).contains(&usize::from(*count)))?;
    let mut codes = collect_mapped(dictionary.keys().values(), |code| code as u16);
    if let Some(nulls) = dictionary.logical_nulls() {
        (!nulls.inner()).set_indices().for_each(|row| codes[row] = null_code);
    }
    let values = match entries.nulls() {
        Some(_) => Arc::new(StringArray::new(entries.offsets().clone(), entries.values().clone(), None)),
        None => dictionary.values().clone(),
    };
    Some(DictionaryChunk { codes, values })
}

/// Returns the size of the values of the rows of `chunk`, or a close upper bound.
fn measure_rows(chunk: &DictionaryChunk) -> usize {
    const MAX_UNMEASURED_BYTES: usize = 64;
    let offsets = match chunk.values.as_string_opt::<i32>() {
        Some(strings) => strings.value_offsets(),
        None => chunk.values.as_binary::<i32>().value_offsets(),
    };
    let get_length = |code: usize| offsets.get(code + 1).map_or(0, |end| (end - offsets[code]) as usize);
    let max_length =
        (offsets.len() <= chunk.codes.len() / 4).then(|| (0..offsets.len()).map(get_length).max());
    match max_length.flatten() {
        Some(length @ ..=MAX_UNMEASURED_BYTES) => length * chunk.codes.len(),
        _ => chunk.codes.iter().map(|code| get_length(usize::from(*code))).sum(),
    }
}

/// Replaces the codes of a dictionary, or of lists of one, by their entries. Returns any other array as it is.
pub fn expand_codes(array: &ArrayRef) -> Result<ArrayRef> {
    if let DataType::List(item) = array.data_type()
        && let DataType::Dictionary(_, element_type) = item.data_type()
    {
        return Ok(cast(array, &DataType::new_list((**element_type).clone(), true))?);
    }
    match array.as_dictionary_opt::<UInt32Type>() {
        Some(dictionary) => Ok(take(dictionary.values(), dictionary.keys(), None)?),
        None => Ok(array.clone()),
    }
}
