//! Finds a field in JSON text that is known to be valid, by classifying 64 bytes at a time instead of parsing it.
//!
//! For invalid text the result is arbitrary, but it depends only on that text.

use arrow::array::{Array, BooleanArray, StringArray, StringBuilder};
use jiter::Jiter;
use multiversion::multiversion;
use restow_types::Result;
use wide::u8x16;

use crate::convert_to_text;

const BLOCK_BYTES: usize = u64::BITS as usize;

/// Each mask has one bit for each byte of a block.
struct Block {
    opening_quotes: u64,
    closing_quotes: u64,
    /// The closing quotes of the strings that have an escape.
    escaped_ends: u64,
    /// The braces and brackets outside strings.
    opening_brackets: u64,
    closing_brackets: u64,
}

/// What the blocks so far imply for the next one.
#[derive(Default)]
struct Classifier {
    is_in_string: bool,
    is_escaped: bool,
    has_escape_in_string: bool,
}

struct Vectors([u8x16; BLOCK_BYTES / 16]);

impl Vectors {
    /// Pads a short block with spaces.
    #[inline(always)]
    fn load(bytes: &[u8]) -> Self {
        let block = bytes.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [b' '; BLOCK_BYTES];
            padded[..bytes.len()].copy_from_slice(bytes);
            padded
        });
        Self(std::array::from_fn(|index| u8x16::from_array(block.as_chunks().0[index])))
    }

    /// Marks the bytes that equal `byte` apart from `ignored_bits`, which `byte` has set.
    #[inline(always)]
    fn find_byte(&self, byte: u8, ignored_bits: u8) -> u64 {
        let compare = |vector: &u8x16| (*vector | u8x16::splat(ignored_bits)).simd_eq(u8x16::splat(byte));
        self.0.iter().rev().fold(0, |mask, vector| mask << 16 | u64::from(compare(vector).to_bitmask()))
    }
}

impl Classifier {
    #[inline(always)]
    fn classify_block(&mut self, vectors: &Vectors) -> Block {
        let backslashes = vectors.find_byte(b'\\', 0);
        let quotes = vectors.find_byte(b'"', 0) & !self.find_escaped_bytes(backslashes);
        // A string includes its opening quote, and not its closing one.
        let parities = [1, 2, 4, 8, 16, 32].into_iter().fold(quotes, |bits, shift| bits ^ bits << shift);
        let strings = if self.is_in_string { !parities } else { parities };
        self.is_in_string = strings >> 63 != 0;
        // Adding a bit to a run of ones carries into the bit after that run.
        let sum = u128::from(strings) + u128::from(backslashes) + u128::from(self.has_escape_in_string);
        self.has_escape_in_string = sum >> 64 != 0;
        let closing_quotes = quotes & !strings;
        Block {
            opening_quotes: quotes & strings,
            closing_quotes,
            escaped_ends: sum as u64 & closing_quotes,
            opening_brackets: vectors.find_byte(b'{', b'{' ^ b'[') & !strings,
            closing_brackets: vectors.find_byte(b'}', b'}' ^ b']') & !strings,
        }
    }

    #[inline(always)]
    fn find_escaped_bytes(&mut self, backslashes: u64) -> u64 {
        let mut escaped = u64::from(std::mem::take(&mut self.is_escaped));
        let mut remaining = backslashes & !escaped;
        while remaining != 0 {
            let backslash = remaining & remaining.wrapping_neg();
            escaped |= backslash << 1;
            self.is_escaped = backslash >> 63 != 0;
            remaining &= !(backslash | backslash << 1);
        }
        escaped
    }
}

impl Block {
    /// Returns by how much the bytes in `mask` change the depth of nesting.
    #[inline(always)]
    fn sum_brackets(&self, mask: u64) -> i64 {
        i64::from((self.opening_brackets & mask).count_ones())
            - i64::from((self.closing_brackets & mask).count_ones())
    }

    /// Returns the index of the last opening quote in `mask`.
    #[inline(always)]
    fn find_last_string(&self, mask: u64) -> Option<usize> {
        (self.opening_quotes & mask).checked_ilog2().map(|index| index as usize)
    }
}

#[inline(always)]
fn iter_set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then_some(mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(index)
    })
}

/// Returns the last field `name` of each document: its JSON, or with `is_text` the result of [`convert_to_text`].
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub fn extract_fields(documents: &StringArray, name: &str, is_text: bool) -> Result<StringArray> {
    let mut fields = StringBuilder::with_capacity(documents.len(), 8 * documents.len());
    for row in 0..documents.len() {
        match find_field(documents, row, name) {
            Some(value) if is_text => fields.append_option(convert_to_text(value)?),
            value => fields.append_option(value),
        }
    }
    Ok(fields.finish())
}

/// Returns whether each document is an object with the field `name`. `test_other` decides for any other value.
pub fn test_fields(
    documents: &StringArray,
    name: &str,
    test_other: impl Fn(&str) -> Result<bool>,
) -> Result<BooleanArray> {
    let test_row = |(row, json): (usize, Option<&str>)| match json {
        Some(json) if json.starts_with('{') => Ok(Some(find_field(documents, row, name).is_some())),
        json => json.map(&test_other).transpose(),
    };
    documents.iter().enumerate().map(test_row).collect()
}

#[inline(always)]
fn find_field<'a>(documents: &'a StringArray, row: usize, name: &str) -> Option<&'a str> {
    let json = documents.is_valid(row).then(|| documents.value(row))?;
    let bytes = json.as_bytes();
    // Reading past the document spares a copy of its last block.
    let padded_bytes = &documents.value_data()[documents.value_offsets()[row] as usize..];
    let last_byte = name.bytes().last().unwrap_or(b'"');
    let mut classifier = Classifier::default();
    let mut depth = 0;
    let mut string_start = 0;
    let mut value = None;
    for offset in (0..bytes.len()).step_by(BLOCK_BYTES) {
        let vectors = Vectors::load(&padded_bytes[offset..]);
        let block = classifier.classify_block(&vectors);
        let own_bytes = u64::MAX >> (offset + BLOCK_BYTES).saturating_sub(bytes.len());
        let candidates =
            block.closing_quotes & (vectors.find_byte(last_byte, 0) << 1 | 1) | block.escaped_ends;
        for index in iter_set_bits(candidates & own_bytes) {
            let earlier_bytes = (1 << index) - 1;
            let start = block.find_last_string(earlier_bytes).map_or(string_start, |start| offset + start);
            let (text, rest) = bytes[start..].split_at(offset + index + 1 - start);
            let has_escape = block.escaped_ends >> index & 1 != 0;
            if (has_escape || text.get(1..text.len() - 1) == Some(name.as_bytes()))
                && let Some(rest) = rest.trim_ascii_start().strip_prefix(b":")
                && depth + block.sum_brackets(earlier_bytes) == 1
                && (!has_escape || Jiter::new(text).next_str().is_ok_and(|decoded| decoded == name))
            {
                value = Some(rest.trim_ascii_start());
            }
        }
        depth += block.sum_brackets(u64::MAX);
        string_start = block.find_last_string(u64::MAX).map_or(string_start, |start| offset + start);
    }
    let start = bytes.len() - value?.len();
    json.get(start..start + measure_value(&padded_bytes[start..], bytes.len() - start)?)
}

/// Returns the length of the value with which `bytes` start. It is not searched past `max_length`.
#[inline(always)]
fn measure_value(bytes: &[u8], max_length: usize) -> Option<usize> {
    let is_string = match bytes.first()? {
        b'"' => true,
        b'{' | b'[' => false,
        _ => return bytes[..max_length].iter().position(|byte| matches!(byte, 0..=b' ' | b',' | b'}')),
    };
    let mut classifier = Classifier::default();
    let mut depth = 0;
    for offset in (0..max_length).step_by(BLOCK_BYTES) {
        let block = classifier.classify_block(&Vectors::load(&bytes[offset..]));
        let ends = if is_string { block.closing_quotes } else { block.closing_brackets };
        let is_end = |index: &usize| depth + block.sum_brackets(u64::MAX >> (63 - index)) == 0;
        if let Some(index) = iter_set_bits(ends).find(is_end) {
            return Some(offset + index + 1);
        }
        depth += block.sum_brackets(u64::MAX);
    }
    None
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{JsonKey, visit_members};

    const NAMES: [&str; 9] = ["", "a", "ba", "é", "\"", "\\", "a\":\"b", ":", "😀"];

    fn generate_string() -> impl Strategy<Value = String> {
        let part = r#"a|b|é|😀|\\u0061|\\u00e9|\\ud83d\\ude00|\\"|\\\\|[:,{}\[\] ]|x{1,70}|(\\\\){1,40}"#;
        proptest::string::string_regex(&format!("\"({part}){{0,3}}\"")).unwrap()
    }

    fn generate_object(value: impl Strategy<Value = String>) -> impl Strategy<Value = String> {
        let field = (generate_string(), "[ \n]{0,2}", value)
            .prop_map(|(name, space, value)| format!("{space}{name}{space}:{space}{value}{space}"));
        prop::collection::vec(field, 0..8).prop_map(|fields| format!("{{{}}}", fields.join(",")))
    }

    fn generate_document() -> impl Strategy<Value = String> {
        prop_oneof![generate_string(), "null|true|-1\\.5e3|7"].prop_recursive(4, 60, 8, |value| {
            let array =
                prop::collection::vec(value.clone(), 0..4).prop_map(|it| format!("[{}]", it.join(",")));
            prop_oneof![1 => array, 3 => generate_object(value)]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn the_search_agrees_with_the_parser(json in generate_document()) {
            let documents = StringArray::from(vec![&*json; 2]);
            for name in NAMES {
                let mut expected = None;
                visit_members(&json, |key| key == JsonKey::Name(name), |value| expected = Some(value)).unwrap();
                prop_assert_eq!(find_field(&documents, 0, name), expected, "name {:?}", name);
                prop_assert_eq!(find_field(&documents, 1, name), expected, "name {:?}", name);
            }
        }

        #[test]
        fn the_result_for_invalid_text_does_not_depend_on_the_next_row(text in r#"([{}\[\]":\\ aé]|"a":){0,150}"#) {
            for name in NAMES {
                let documents = StringArray::from(vec![&*text; 2]);
                prop_assert_eq!(find_field(&documents, 0, name), find_field(&documents, 1, name));
            }
        }
    }
}
