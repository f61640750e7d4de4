//! Moves consecutive values or bits to the set positions of a mask.

use multiversion::multiversion;

/// Returns one element per bit of `words`: the next of `values` for a set bit, and else `filler`. `T` is a number
/// or a boolean.
pub(super) fn scatter_values<T: Copy>(values: &[T], words: &[u64], filler: T) -> Vec<T> {
    #[cfg(target_arch = "x86_64")]
    if size_of::<T>() <= 8 && is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("popcnt") {
        // SAFETY: the CPU has the features; AVX-512 VBMI2 implies F and BW.
        return unsafe { scatter_values_avx512(values, words, filler) };
    }
    let mut rows = vec![[filler; 64]; words.len()];
    scatter_values_portably(&mut rows, values, words);
    rows.into_flattened()
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vbmi2,popcnt")]
fn scatter_values_avx512<T: Copy>(mut values: &[T], words: &[u64], filler: T) -> Vec<T> {
    use std::arch::x86_64::*;
    let lane_count = 64 / size_of::<T>();
    let mut rows = Vec::<[T; 64]>::with_capacity(words.len());
    // SAFETY: the array has at least 64 bytes.
    let fillers = unsafe { _mm512_loadu_si512([filler; 64].as_ptr().cast()) };
    for (rows, word) in rows.spare_capacity_mut().iter_mut().zip(words) {
        let mut source = values.as_ptr();
        values = &values[word.count_ones() as usize..];
        for index in 0..size_of::<T>() {
            let mask = word >> (index * lane_count) & u64::MAX >> (64 - lane_count);
            // SAFETY: `rows` has `size_of::<T>()` vectors. An expanding load reads one element per set bit, and
            // the slicing above checked that `source` has one for each set bit of `word`.
            unsafe {
                let vector = match size_of::<T>() {
                    1 => _mm512_mask_expandloadu_epi8(fillers, mask, source.cast()),
                    2 => _mm512_mask_expandloadu_epi16(fillers, mask as u32, source.cast()),
                    4 => _mm512_mask_expandloadu_epi32(fillers, mask as u16, source.cast()),
                    _ => _mm512_mask_expandloadu_epi64(fillers, mask as u8, source.cast()),
                };
                _mm512_storeu_si512(rows.as_mut_ptr().cast::<__m512i>().add(index), vector);
                source = source.add(mask.count_ones() as usize);
            }
        }
    }
    // SAFETY: the loop initialized one array per word.
    unsafe { rows.set_len(words.len()) };
    rows.into_flattened()
}

#[multiversion(targets("x86_64+popcnt+bmi1+bmi2+avx2"))]
fn scatter_values_portably<T: Copy>(rows: &mut [[T; 64]], values: &[T], words: &[u64]) {
    let mut remaining = values;
    for (rows, &word) in rows.iter_mut().zip(words) {
        let values;
        (values, remaining) = remaining.split_at(word.count_ones() as usize);
        if word == u64::MAX {
            rows.copy_from_slice(values);
            continue;
        }
        let mut word = word;
        for value in values {
            rows[word.trailing_zeros() as usize % 64] = *value;
            word &= word.wrapping_sub(1);
        }
    }
}

/// Moves the low bits of `source` to the positions of the set bits of `mask`.
pub(super) fn deposit_bits(source: u64, mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("bmi2") {
        // SAFETY: the CPU supports BMI2.
        return unsafe { std::arch::x86_64::_pdep_u64(source, mask) };
    }
    deposit_bits_portably(source, mask)
}

fn deposit_bits_portably(mut source: u64, mut mask: u64) -> u64 {
    let mut result = 0;
    while mask != 0 && source != 0 {
        result |= (source & 1) << mask.trailing_zeros();
        (source, mask) = (source >> 1, mask & (mask - 1));
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_words() -> Vec<u64> {
        (0..200u64).map(|seed| seed.wrapping_mul(0x9e37_79b9_7f4a_7c15)).chain([u64::MAX]).collect()
    }

    #[test]
    fn portable_deposit_matches_the_selected_kernel() {
        assert_eq!(deposit_bits_portably(0b1_1101, 0b1011_0100), 0b1010_0100);
        for pair in list_words().windows(2) {
            assert_eq!(deposit_bits_portably(pair[0], pair[1]), deposit_bits(pair[0], pair[1]));
        }
    }

    #[test]
    fn portable_scatter_matches_the_selected_kernel() {
        let words = list_words();
        let values: Vec<u32> = (0..words.iter().map(|word| word.count_ones()).sum()).collect();
        let mut rows = vec![[u32::MAX; 64]; words.len()];
        scatter_values_portably(&mut rows, &values, &words);
        assert_eq!(scatter_values(&values, &words, u32::MAX), rows.as_flattened());
        assert!(rows.as_flattened().iter().filter(|row| **row != u32::MAX).eq(&values));
    }
}
