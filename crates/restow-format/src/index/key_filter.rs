//! A Bloom filter of the keys of an index block, so that a lookup of an absent key reads no entries.
//!
//! All the bits of a key are in one 64-bit word, so a probe costs one cache miss.

use restow_types::{Value, get_f64_order_key};
use xxhash_rust::xxh3::xxh3_64;

/// 32 bits per key give under 0.1% false positives.
const KEYS_PER_WORD: usize = 2;
const BITS_SET_PER_KEY: u32 = 5;
/// The filter is cached with the footer. Past 256 Ki distinct keys, false positives become more frequent.
const MAX_WORD_COUNT: usize = 1 << 17;

/// Equal for values that are equal under invariant I7. This function is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHash(pub u64);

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
        Self::build_words(hashes, hashes.len().div_ceil(KEYS_PER_WORD))
    }

    /// Returns a filter of `word_count` 64-bit words, or of the nearest valid number.
    pub fn build_words(hashes: &[KeyHash], word_count: usize) -> Vec<u8> {
        let mut words = vec![0u64; word_count.clamp(1, MAX_WORD_COUNT)];
        for hash in hashes {
            let (index, bits) = hash.locate_bits(words.len());
            words[index] |= bits;
        }
        words.into_iter().flat_map(u64::to_le_bytes).collect()
    }

    pub fn from_bytes(bytes: &'a [u8]) -> Option<Self> {
        let (words, remainder) = bytes.as_chunks();
        (remainder.is_empty() && (1..=MAX_WORD_COUNT).contains(&words.len())).then_some(Self { words })
    }

    /// Returns false only if no entry has the key.
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let (index, bits) = hash.locate_bits(self.words.len());
        u64::from_le_bytes(self.words[index]) & bits == bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_admits_its_keys_and_few_others() {
        let hashes: Vec<_> = (0..200_000).map(|key| KeyHash::compute(Some(&Value::Int(key)))).collect();
        for key_count in [0, 1, 63, 1000, 50_001] {
            let bytes = KeyFilter::build_bytes(&hashes[..key_count]);
            let filter = KeyFilter::from_bytes(&bytes).unwrap();
            assert!(hashes[..key_count].iter().all(|hash| filter.may_contain(*hash)));
            let false_positives = hashes[key_count..].iter().filter(|hash| filter.may_contain(**hash));
            assert!(false_positives.count() < hashes.len() / 1000);
        }
    }
}
