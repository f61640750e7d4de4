//! Sorts rows that fit in memory by one 64-bit word each.
//!
//! The word has the leading bits of the keys, each reduced to its range in these rows, and then the row's index. Only
//! rows with equal leading bits are compared by their values. See journal/exchanges.md.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array, downcast_integer_array};
use arrow::compute::{LexicographicalComparator, SortColumn, SortOptions, cast, rank};
use arrow::datatypes::{ArrowNativeType, DataType, Float64Type, Int32Type};
use datafusion::common::Result;

const SIGN_BIT: u64 = 1 << 63;

/// Returns numbers in the order of the non-null values, or `None` for a type that has none.
fn encode_values(values: &ArrayRef) -> Result<Option<Vec<u64>>> {
    Ok(Some(match values.data_type() {
        DataType::UInt64 => values.as_primitive::<arrow::datatypes::UInt64Type>().values().to_vec(),
        DataType::Float64 => {
            let encode_float = |bits: u64| if bits & SIGN_BIT == 0 { bits | SIGN_BIT } else { !bits };
            values
                .as_primitive::<Float64Type>()
                .values()
                .iter()
                .map(|value| encode_float(value.to_bits()))
                .collect()
        }
        DataType::Float32 => return encode_values(&cast(values, &DataType::Float64)?),
        DataType::Boolean => values.as_boolean().values().iter().map(u64::from).collect(),
        DataType::Date32 => return encode_values(&cast(values, &DataType::Int32)?),
        DataType::Timestamp(..) | DataType::Duration(_) => {
            return encode_values(&cast(values, &DataType::Int64)?);
        }
        DataType::Utf8 | DataType::Binary => {
            let dictionary_type =
                DataType::Dictionary(DataType::Int32.into(), values.data_type().clone().into());
            let dictionary = cast(values, &dictionary_type)?;
            let dictionary = dictionary.as_dictionary::<Int32Type>();
            let ranks = rank(dictionary.values(), None)?;
            let get_rank = |key: &i32| ranks.get(*key as usize).copied().map_or(0, u64::from);
            dictionary.keys().values().iter().map(get_rank).collect()
        }
        _ => {
            let values = values.as_ref();
            downcast_integer_array!(
                values => values.values().iter().map(|value| value.to_i64().unwrap_or(0) as u64 ^ SIGN_BIT).collect(),
                _ => return Ok(None)
            )
        }
    }))
}

/// Appends the leading bits of `key` to each word. Returns the bits that it has used, and whether they hold all of it.
fn append_key(words: &mut [u64], key: &SortColumn, free_bits: u32) -> Result<(u32, bool)> {
    let SortOptions { descending, nulls_first } = key.options.unwrap_or_default();
    let Some(mut codes) = encode_values(&key.values)? else { return Ok((0, false)) };
    let nulls = key.values.nulls().filter(|nulls| nulls.null_count() > 0);
    if let Some(nulls) = nulls {
        let Some(first_valid) = nulls.valid_indices().next() else { return Ok((0, true)) };
        let filler = codes[first_valid];
        for ((word, code), is_valid) in words.iter_mut().zip(&mut codes).zip(nulls) {
            *word = *word << 1 | u64::from(is_valid == nulls_first);
            *code = if is_valid { *code } else { filler };
        }
    }
    let null_bits = u32::from(nulls.is_some());
    let first = codes[0];
    let (min, max, changed_bits) = codes.iter().fold((first, first, 0), |(min, max, bits), code| {
        (min.min(*code), max.max(*code), bits | code ^ first)
    });
    if changed_bits == 0 {
        return Ok((null_bits, true));
    }
    let range_bits = u64::BITS - (max - min).leading_zeros();
    let needed_bits = range_bits - changed_bits.trailing_zeros();
    let used_bits = needed_bits.min(free_bits - null_bits);
    if used_bits > 0 {
        let shift = range_bits - used_bits;
        for (word, code) in words.iter_mut().zip(codes) {
            *word = *word << used_bits | if descending { max - code } else { code - min } >> shift;
        }
    }
    Ok((null_bits + used_bits, used_bits == needed_bits))
}

/// Returns the rows in the order of `keys`, and in their own order among equal ones. There is at least one row.
pub(super) fn sort_to_indices(keys: &[SortColumn]) -> Result<UInt32Array> {
    let row_count = keys[0].values.len();
    let index_bits = (usize::BITS - row_count.leading_zeros()).max(1);
    let mut free_bits = u64::BITS - index_bits;
    let mut words = vec![0; row_count];
    let mut remaining_keys = keys;
    while let [key, later_keys @ ..] = remaining_keys
        && free_bits > 1
    {
        let (used_bits, is_whole) = append_key(&mut words, key, free_bits)?;
        free_bits -= used_bits;
        if !is_whole {
            break;
        }
        remaining_keys = later_keys;
    }
    words.iter_mut().zip(0..).for_each(|(word, index)| *word = *word << index_bits | index);
    words.sort_unstable();
    let get_index = |word: &u64| (word & ((1 << index_bits) - 1)) as usize;
    if !remaining_keys.is_empty() {
        let comparator = LexicographicalComparator::try_new(remaining_keys)?;
        for ties in
            words.chunk_by_mut(|left, right| (left ^ right) >> index_bits == 0).filter(|ties| ties.len() > 1)
        {
            ties.sort_by(|left, right| comparator.compare(get_index(left), get_index(right)));
        }
    }
    Ok(words.iter().map(|word| get_index(word) as u32).collect::<Vec<_>>().into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Decimal128Array, Float64Array, Int64Array, StringArray};
    use arrow::compute::lexsort_to_indices;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn generate_column(random: &mut StdRng, row_count: usize) -> ArrayRef {
        let null_share = *[0.0, 0.0, 0.3, 1.0].choose(random).unwrap();
        let (shift, scale) = (random.random_range(0..64), random.random_range(0..8));
        let mut generate_value =
            |_| (!random.random_bool(null_share)).then(|| random.random::<i64>() >> shift << scale);
        let values: Int64Array = (0..row_count).map(&mut generate_value).collect();
        let floats = [f64::NAN, -f64::NAN, 0.0, -0.0, f64::INFINITY, -1e300, 1e-300, 2.5];
        let convert_to_float = |value: i64| floats.get(value as usize % 16).copied().unwrap_or(value as f64);
        match random.random_range(0..8) {
            0 => Arc::new(values.iter().map(|value| value.map(convert_to_float)).collect::<Float64Array>()),
            1 => Arc::new(values.iter().map(|value| value.map(|it| it.to_string())).collect::<StringArray>()),
            2 => Arc::new(values.iter().map(|value| value.map(i128::from)).collect::<Decimal128Array>()),
            index @ 3..7 => {
                let types = [DataType::UInt64, DataType::Int8, DataType::Boolean, DataType::Float32];
                cast(&values, &types[index - 3]).unwrap()
            }
            _ => Arc::new(values),
        }
    }

    #[test]
    fn the_order_is_that_of_a_stable_sort_by_comparisons() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..3000 {
            let row_count = random.random_range(1..200);
            let mut keys = Vec::new();
            for _ in 0..random.random_range(1..5) {
                let options = Some(SortOptions { descending: random.random(), nulls_first: random.random() });
                keys.push(SortColumn { values: generate_column(&mut random, row_count), options });
            }
            let actual = sort_to_indices(&keys).unwrap();
            keys.push(SortColumn {
                values: Arc::new(Int64Array::from_iter_values(0..row_count as i64)),
                options: None,
            });
            assert_eq!(actual, lexsort_to_indices(&keys, None).unwrap(), "{keys:?}");
        }
    }
}
