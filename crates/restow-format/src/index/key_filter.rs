//! A Bloom filter of the keys of an index block, so that a lookup of an absent key reads no entries.
//!
//! All the bits of a key are in one 64-bit word, so a probe costs one cache miss.

use restow_types::{Value, get_f64_order_key};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// 32 bits per key give under 0.1% false positives. Each one sends a lookup to another node.
const KEYS_PER_WORD: usize = 2;
const BITS_SET_PER_KEY: u32 = 5;
/// The filter is cached with the footer. Past 256 Ki distinct keys, false positives become more frequent.
const MAX_WORD_COUNT: usize = 1 << 17;
const KEY_SLICE_BITS: u32 = 5;
pub const KEY_SLICE_COUNT: usize = 1 << KEY_SLICE_BITS;

/// The key hashes with the same leading bits. In any filter, their words are consecutive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeySlice(u8);

impl KeySlice {
    /// Below [`KEY_SLICE_COUNT`].
    pub fn get_index(self) -> usize {
        usize::from(self.0) % KEY_SLICE_COUNT
    }
}

/// Equal for values that are equal under invariant I7. This function is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHash(u64);

impl KeyHash {
    /// `None` is null.
    pub fn compute(key: Option<&Value>) -> Self {
        let integer: i128 = match key {
            None => return Self(0),
            Some(Value::Bytes(bytes)) => return Self(xxh3_64(bytes)),
            Some(Value::Boolean(value)) => (*value).into(),
            Some(Value::Int(value)) => (*value).into(),
            Some(Value::UInt(value)) => (*value).into(),
            Some(Value::Float(value)) => get_f64_order_key(*value).into(),
            Some(Value::Decimal(value)) => *value,
        };
        Self(xxh3_64(&integer.to_le_bytes()))
    }

    pub fn get_slice(self) -> KeySlice {
        KeySlice((self.0 >> (u64::BITS - KEY_SLICE_BITS)) as u8)
    }

    /// Returns the index of the key's word, and its bits in that word.
    fn locate_bits(self, word_count: usize) -> (usize, u64) {
        let bits = (0..BITS_SET_PER_KEY).fold(0, |bits, index| bits | 1 << ((self.0 >> (6 * index)) & 63));
        ((((self.0 >> 32) * word_count as u64) >> 32) as usize, bits)
    }
}

#[derive(Clone, Copy)]
pub struct KeyFilter<'a> {
    /// Not empty.
    words: &'a [[u8; 8]],
}

impl<'a> KeyFilter<'a> {
    pub(super) fn build_bytes(hashes: &[KeyHash]) -> Vec<u8> {
        let mut words = vec![0u64; hashes.len().div_ceil(KEYS_PER_WORD).clamp(1, MAX_WORD_COUNT)];
        for hash in hashes {
            let (index, bits) = hash.locate_bits(words.len());
            words[index] |= bits;
        }
        words.into_iter().flat_map(u64::to_le_bytes).collect()
    }

    pub(super) fn from_bytes(bytes: &'a [u8]) -> Option<Self> {
        let (words, remainder) = bytes.as_chunks();
        (remainder.is_empty() && (1..=MAX_WORD_COUNT).contains(&words.len())).then_some(Self { words })
    }

    /// Returns false only if no entry has the key.
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let (index, bits) = hash.locate_bits(self.words.len());
        u64::from_le_bytes(self.words[index]) & bits == bits
    }

    pub fn copy_slice(&self, slice: KeySlice) -> KeyFilterSlice {
        let word_count = self.words.len();
        let min_hash = (slice.get_index() as u64) << (u64::BITS - KEY_SLICE_BITS);
        let [first, last] = [min_hash, min_hash | u64::MAX >> KEY_SLICE_BITS]
            .map(|hash| KeyHash(hash).locate_bits(word_count).0);
        KeyFilterSlice {
            word_count: word_count as u32,
            first_index: first as u32,
            words: self.words[first..=last].into(),
        }
    }
}

/// The part of a filter that decides the keys of one [`KeySlice`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyFilterSlice {
    /// The length of the whole filter.
    word_count: u32,
    first_index: u32,
    words: Box<[[u8; 8]]>,
}

impl KeyFilterSlice {
    /// Returns false only if no entry has the key.
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let (index, bits) = hash.locate_bits(self.word_count as usize);
        let word = self.words.get(index.wrapping_sub(self.first_index as usize));
        word.is_none_or(|word| u64::from_le_bytes(*word) & bits == bits)
    }

    pub fn get_memory_size(&self) -> u64 {
        (size_of::<Self>() + size_of_val(&*self.words)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_decide_as_the_whole_filter_does() {
        let hashes: Vec<_> = (0..200_000).map(|key| KeyHash::compute(Some(&Value::Int(key)))).collect();
        for key_count in [0, 1, 63, 1000, 50_001] {
            let bytes = KeyFilter::build_bytes(&hashes[..key_count]);
            let filter = KeyFilter::from_bytes(&bytes).unwrap();
            let slices: Vec<_> =
                (0..KEY_SLICE_COUNT).map(|index| filter.copy_slice(KeySlice(index as u8))).collect();
            for hash in &hashes {
                assert_eq!(
                    slices[hash.get_slice().get_index()].may_contain(*hash),
                    filter.may_contain(*hash)
                );
            }
            let false_positives = hashes[key_count..].iter().filter(|hash| filter.may_contain(**hash));
            assert!(false_positives.count() < hashes.len() / 1000);
        }
    }
}
