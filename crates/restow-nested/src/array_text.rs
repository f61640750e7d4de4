//! The text of an array of one dimension, as PostgreSQL, JSON, Python or DuckDB writes it.

use std::borrow::Cow;

use arrow::array::{ListArray, ListBuilder, StringArray, StringBuilder};

/// Returns the elements of `{a,"b c",NULL}`, `["a", null]` or `['a', None]`, or `None` if `text` is malformed.
pub fn split_array(text: &str) -> Option<Vec<Option<Cow<'_, str>>>> {
    let text = text.trim_ascii();
    let has_brackets = text.starts_with('[');
    let (start, end, quotes) =
        if has_brackets { ('[', ']', &['"', '\''][..]) } else { ('{', '}', &['"'][..]) };
    let mut rest = text.strip_prefix(start)?.strip_suffix(end)?.trim_ascii();
    let mut elements = Vec::new();
    while !rest.is_empty() {
        if !elements.is_empty() {
            rest = rest.strip_prefix(',')?.trim_ascii_start();
        }
        let element = match rest.chars().next().filter(|first| quotes.contains(first)) {
            Some(quote) => {
                let (element, remainder) = rest[1..].split_at(find_unescaped(&rest[1..], quote)?);
                rest = remainder[1..].trim_ascii_start();
                Some(element)
            }
            None => {
                let (element, remainder) = rest.split_at(find_unescaped(rest, ',').unwrap_or(rest.len()));
                rest = remainder;
                let element = element.trim_ascii_end();
                let has_character = |special: &char| find_unescaped(element, *special).is_some();
                if element.is_empty() || [start, end, '{', '"'].iter().any(has_character) {
                    return None;
                }
                let is_null = element.eq_ignore_ascii_case("null") || has_brackets && element == "None";
                (!is_null).then_some(element)
            }
        };
        elements.push(match element {
            Some(element) if element.contains('\\') => Some(unescape_text(element, has_brackets)?.into()),
            element => element.map(Cow::from),
        });
    }
    Some(elements)
}

/// Returns lists of text. A malformed array becomes null.
pub fn split_arrays(texts: &StringArray) -> ListArray {
    let mut lists = ListBuilder::new(StringBuilder::new());
    lists.extend(texts.iter().map(|text| split_array(text?)));
    lists.finish()
}

/// Returns `element` as [`split_array`] reads it between brackets.
pub fn quote_element(element: &str) -> Cow<'_, str> {
    let is_plain = !element.contains(['[', ']', '{', '}', ',', '\'', '"', '\\'])
        && element.trim_ascii().len() == element.len()
        && !["", "null", "none"].iter().any(|word| element.eq_ignore_ascii_case(word));
    if is_plain {
        element.into()
    } else {
        format!("'{}'", element.replace('\\', r"\\").replace('\'', r"\'")).into()
    }
}

fn find_unescaped(text: &str, expected: char) -> Option<usize> {
    let mut characters = text.char_indices();
    loop {
        match characters.next()? {
            (index, character) if character == expected => return Some(index),
            (_, '\\') => _ = characters.next(),
            _ => {}
        }
    }
}

/// PostgreSQL's backslash only protects the next character. With `has_codes`, it starts an escape of JSON or Python.
fn unescape_text(mut text: &str, has_codes: bool) -> Option<String> {
    // JSON writes a character outside the basic plane as two UTF-16 units.
    let mut units = Vec::new();
    while let Some((plain, escape)) = text.split_once('\\') {
        units.extend(plain.encode_utf16());
        let letter = escape.chars().next()?;
        text = &escape[letter.len_utf8()..];
        let mut read_code = |digit_count: usize| {
            let digits;
            (digits, text) = text.split_at_checked(digit_count)?;
            u32::from_str_radix(digits, 16).ok()
        };
        let character = match letter {
            _ if !has_codes => letter,
            'u' => {
                units.push(read_code(4)? as u16);
                continue;
            }
            'x' => char::from_u32(read_code(2)?)?,
            'U' => char::from_u32(read_code(8)?)?,
            _ => b"\x08\x0c\n\r\t\\/\"'"["bfnrt\\/\"'".find(letter)?].into(),
        };
        units.extend_from_slice(character.encode_utf16(&mut [0; 2]));
    }
    units.extend(text.encode_utf16());
    String::from_utf16(&units).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_notation_gives_the_same_elements() {
        let expected = [Some("a b"), None, Some("NULL"), Some("it's, \"\\😀\n"), Some("")];
        for text in [
            " { a b , null,\"NULL\" ,\"it's, \\\"\\\\😀\n\",\"\"} ",
            r#"["a b", null, "NULL", "it's, \"\\\ud83d\ude00\n", ""]"#,
            r#"['a b', None, 'NULL', 'it\'s, "\\\U0001f600\x0a', '']"#,
            r#"[a b, NULL, 'NULL', 'it\'s, "\\😀\n', '']"#,
        ] {
            let elements = split_array(text).unwrap();
            assert_eq!(Vec::from_iter(elements.iter().map(Option::as_deref)), expected, "{text}");
        }
        assert_eq!(split_array("{ }"), Some(Vec::new()));
        assert_eq!(split_array(r"{None,a\,b}"), Some(vec![Some("None".into()), Some("a,b".into())]));
    }

    #[test]
    fn malformed_and_nested_arrays_are_rejected() {
        let texts = [
            "",
            "a",
            "{",
            "[a}",
            "{a,}",
            "{,a}",
            "{a,,b}",
            "{{1},{2}}",
            "[[1]]",
            r#"[{"a": 1}]"#,
            "['a' 'b']",
            r#"{"a}"#,
            r#"{a"b}"#,
            r#"["\q"]"#,
            r#"["\ud83d"]"#,
            r#"["\u12"]"#,
            r"{a\}",
        ];
        for text in texts {
            assert_eq!(split_array(text), None, "{text}");
        }
    }
}
