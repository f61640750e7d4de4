//! Replaces DataFusion's common array functions, which branch or allocate for each row.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, ListArray, PrimitiveArray, UInt32Array,
    downcast_integer,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Float32Type, Float64Type, Int64Type, UInt32Type};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use restow_format::{ArrayPart, Bitmask, ValueSet, get_array_value, select_elements};
use restow_types::{ColumnType, Result};

/// Each value of `array_has_all` takes a pass over the elements.
const MAX_REQUIRED_VALUE_COUNT: usize = 16;
/// Comparing all codes with one of them is vectorized, and looking each up is not.
const MAX_COMPARED_CODE_COUNT: usize = 8;
/// One unaligned word of a bitmap holds this many bits from any position.
const MAX_WORD_BITS: usize = 56;

pub(super) enum ArrayKernel {
    Part(ArrayPart),
    /// The second operand has each row's subscript.
    VariableElement,
    /// The positions count from 0.
    Slice(Range<i32>),
    Extreme {
        is_max: bool,
    },
    /// Whether each of the sets has one of the elements.
    Search(Vec<ValueSet>),
}

impl ArrayKernel {
    /// `expr` is one operation, whose operands have `operand_types`.
    pub fn select_kernel(expr: &Expr, operand_types: &[DataType]) -> Option<Self> {
        let (Expr::ScalarFunction(call), Some(DataType::List(item))) = (expr, operand_types.first()) else {
            return None;
        };
        let element_type =
            ColumnType::from_arrow(item.data_type()).filter(|it| it.to_arrow() == *item.data_type())?;
        let create_search = |values: ArrayRef, set_size: usize| {
            let is_supported = values.data_type() == item.data_type() && values.null_count() == 0;
            let values = (0..values.len()).map(|index| get_array_value(&values, index).ok()?);
            let values = values.collect::<Option<Vec<_>>>().filter(|it| is_supported && !it.is_empty())?;
            let sets =
                values.chunks(set_size).map(|it| ValueSet::from_values(&element_type, it.to_vec()).ok());
            sets.collect::<Option<_>>().map(Self::Search)
        };
        let constant = match &call.args[..] {
            [Expr::Column(_)] => None,
            [Expr::Column(_), Expr::Column(_)] if call.name() == "array_element" => {
                return (operand_types[1] == DataType::Int64).then_some(Self::VariableElement);
            }
            [Expr::Column(_), Expr::Literal(first, _), Expr::Literal(last, _), step @ ..]
                if call.name() == "array_slice" =>
            {
                let get_subscript = |value: &ScalarValue| match value {
                    ScalarValue::Int64(Some(subscript @ 1..)) => i32::try_from(*subscript).ok(),
                    _ => None,
                };
                let has_unit_step =
                    step.iter().all(|step| step.as_literal().and_then(get_subscript) == Some(1));
                let positions = get_subscript(first)? - 1..get_subscript(last)?;
                return has_unit_step.then_some(Self::Slice(positions));
            }
            [Expr::Column(_), Expr::Literal(value, _)] if !value.is_null() => Some(value),
            _ => return None,
        };
        match (call.name(), constant) {
            ("array_element", Some(ScalarValue::Int64(index))) => {
                (*index)?.try_into().ok().map(ArrayPart::Element).map(Self::Part)
            }
            ("array_length" | "cardinality", None) | ("array_length", Some(ScalarValue::Int64(Some(1)))) => {
                Some(Self::Part(ArrayPart::Length))
            }
            (name @ ("array_max" | "array_min"), None) => Some(Self::Extreme { is_max: name == "array_max" }),
            ("array_has", Some(value)) => create_search(value.to_array().ok()?, 1),
            ("array_has_any", Some(ScalarValue::List(list))) => create_search(list.value(0), usize::MAX),
            ("array_has_all", Some(ScalarValue::List(list)))
                if list.values().len() <= MAX_REQUIRED_VALUE_COUNT =>
            {
                create_search(list.value(0), 1)
            }
            _ => None,
        }
    }

    /// The result is no larger than `lists`.
    pub fn estimate_work(&self, lists: &ListArray) -> u64 {
        let pass_count = if let Self::Search(sets) = self { sets.len() } else { 1 };
        (lists.get_buffer_memory_size() * pass_count) as u64
    }

    /// Returns `None` if DataFusion must compute the result.
    pub fn evaluate_rows(&self, operands: &[ArrayRef]) -> Result<Option<ArrayRef>> {
        let lists = operands[0].as_list();
        Ok(Some(match self {
            Self::Part(part) => part.extract_column(lists)?,
            Self::VariableElement => {
                let subscripts = operands[1].as_primitive::<Int64Type>();
                // DataFusion rejects a subscript of over 32 bits.
                if !subscripts.values().iter().fold(true, |all, it| all & i32::try_from(*it).is_ok()) {
                    return Ok(None);
                }
                select_elements(lists, subscripts)?
            }
            Self::Slice(positions) => slice_lists(lists, positions)?,
            Self::Extreme { is_max } => return Ok(find_extremes(lists, *is_max)),
            Self::Search(sets) => {
                let mut matches = BooleanBuffer::new_set(lists.len());
                for set in sets {
                    matches &= &find_matching_rows(lists, &find_matching_elements(lists.values(), set)?);
                }
                Arc::new(BooleanArray::new(matches, lists.nulls().cloned()))
            }
        }))
    }
}

/// Marks the rows that are neither null nor empty.
fn find_nonempty_rows(lists: &ListArray) -> Option<NullBuffer> {
    let offsets = lists.value_offsets();
    let rows = BooleanBuffer::collect_bool(lists.len(), |row| offsets[row + 1] > offsets[row]);
    NullBuffer::union(Some(&rows.into()), lists.nulls()).filter(|nulls| nulls.null_count() > 0)
}

/// Returns the elements at `positions`, which count from 0, of each of `lists`.
fn slice_lists(lists: &ListArray, positions: &Range<i32>) -> Result<ArrayRef> {
    let mut indexes = Vec::with_capacity(lists.values().len());
    let mut offsets = Vec::with_capacity(lists.len() + 1);
    offsets.push(0);
    for bounds in lists.value_offsets().windows(2) {
        let get_index = |position: i32| (bounds[0] + position.min(bounds[1] - bounds[0])) as u32;
        indexes.extend(get_index(positions.start)..get_index(positions.end));
        offsets.push(indexes.len() as i32);
    }
    let elements = take(lists.values(), &UInt32Array::from(indexes), None)?;
    let field = Field::new_list_field(elements.data_type().clone(), true);
    Ok(Arc::new(ListArray::try_new(
        field.into(),
        OffsetBuffer::new(offsets.into()),
        elements,
        lists.nulls().cloned(),
    )?))
}

fn find_matching_elements(elements: &ArrayRef, set: &ValueSet) -> Result<BooleanBuffer> {
    let Some(dictionary) = elements.as_dictionary_opt::<UInt32Type>() else {
        return set.filter_array(elements);
    };
    let entries = set.filter_array(dictionary.values())?;
    let codes = dictionary.keys().values();
    let mut matches = Bitmask::new_unset(codes.len());
    if entries.count_set_bits() <= MAX_COMPARED_CODE_COUNT {
        for entry in entries.set_indices_u32() {
            matches.unite_with(&Bitmask::from_values(codes, move |code| code == entry));
        }
    } else {
        let flags = Vec::from_iter(&entries);
        matches = Bitmask::from_values(codes, |code| flags.get(code as usize) == Some(&true));
    }
    let matches = matches.into_buffer();
    Ok(dictionary.nulls().map_or_else(|| matches.clone(), |nulls| &matches & nulls.inner()))
}

/// Marks the rows that have an element whose bit is set in `elements`.
fn find_matching_rows(lists: &ListArray, elements: &BooleanBuffer) -> BooleanBuffer {
    let offsets = lists.value_offsets();
    let bytes = [&elements.sliced(), &[0; size_of::<u64>()][..]].concat();
    BooleanBuffer::collect_bool(lists.len(), |row| {
        let start = offsets[row] as usize;
        let length = offsets[row + 1] as usize - start;
        match bytes[start / 8..].first_chunk() {
            Some(word) if length <= MAX_WORD_BITS => {
                u64::from_le_bytes(*word) >> (start % 8) & ((1 << length) - 1) != 0
            }
            _ => elements.slice(start, length).count_set_bits() > 0,
        }
    })
}

/// Returns `None` unless the elements are integers or floats, and none is null.
fn find_extremes(lists: &ListArray, is_max: bool) -> Option<ArrayRef> {
    macro_rules! reduce_integers {
        ($arrow_type:ty) => {
            reduce_elements::<$arrow_type, _>(lists, is_max, |value| value, |key| key)
        };
    }
    // Floats are in their total order, as in DataFusion. Each of these maps is its own inverse.
    let order_i32 = |bits: i32| bits ^ (bits >> 31 & i32::MAX);
    let order_i64 = |bits: i64| bits ^ (bits >> 63 & i64::MAX);
    if lists.values().null_count() > 0 {
        return None;
    }
    Some(downcast_integer! {
        lists.value_type() => (reduce_integers),
        DataType::Float32 => reduce_elements::<Float32Type, _>(
            lists,
            is_max,
            |value| order_i32(value.to_bits() as i32),
            |key| f32::from_bits(order_i32(key) as u32),
        ),
        DataType::Float64 => reduce_elements::<Float64Type, _>(
            lists,
            is_max,
            |value| order_i64(value.to_bits() as i64),
            |key| f64::from_bits(order_i64(key) as u64),
        ),
        _ => return None,
    })
}

fn reduce_elements<T: ArrowPrimitiveType, K: Ord>(
    lists: &ListArray,
    is_max: bool,
    convert_to_key: impl Fn(T::Native) -> K,
    convert_from_key: impl Fn(K) -> T::Native,
) -> ArrayRef {
    let values = lists.values().as_primitive::<T>().values();
    let reduce_row = |bounds: &[i32]| {
        let keys = values[bounds[0] as usize..bounds[1] as usize].iter().map(|value| convert_to_key(*value));
        let key = if is_max { keys.reduce(K::max) } else { keys.reduce(K::min) };
        key.map(&convert_from_key).unwrap_or_default()
    };
    let extremes = lists.value_offsets().windows(2).map(reduce_row).collect();
    Arc::new(PrimitiveArray::<T>::new(extremes, find_nonempty_rows(lists)))
}
