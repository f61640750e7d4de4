//! Parses numbers as people and spreadsheets write them.

use std::borrow::Cow;

use crate::DecimalMark;

/// Separators of thousands, besides the point or comma that is not the decimal mark.
const GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];
const CURRENCY_SYMBOLS: [char; 8] = ['€', '$', '£', '¥', '₺', '₽', '₴', '₫'];
/// The length of `km/h`. A longer word after a number is more often text.
const MAX_UNIT_LENGTH: usize = 4;
/// Every whole number of this many digits is a `DOUBLE`.
const EXACT_FLOAT_DIGITS: usize = 15;

/// A finite number, in the syntax of Rust's parsers.
pub(super) struct Number<'a> {
    pub text: Cow<'a, str>,
    /// The ends of the digits before and after the point, in `text`.
    integer_end: usize,
    fraction_end: usize,
}

impl<'a> Number<'a> {
    /// Returns `None` unless `text` is a number with this decimal mark, and with groups of three digits if any.
    pub fn parse(text: &'a str, mark: DecimalMark) -> Option<Self> {
        let plain =
            Self::parse_plain(text.into()).filter(|number| mark == DecimalMark::Point || !number.has_point());
        plain.or_else(|| Self::parse_plain(remove_formatting(text, mark)?.into()))
    }

    /// Accepts only digits with an optional sign, point and exponent.
    pub fn parse_plain(text: Cow<'a, str>) -> Option<Self> {
        let bytes = text.as_bytes();
        let skip_digits =
            |start: usize| start + bytes[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        let skip_sign = |start: usize| start + usize::from(matches!(bytes.get(start), Some(b'+' | b'-')));
        let start = skip_sign(0);
        let integer_end = skip_digits(start);
        let fraction_end =
            if bytes.get(integer_end) == Some(&b'.') { skip_digits(integer_end + 1) } else { integer_end };
        let has_digits = integer_end > start || fraction_end > integer_end + 1;
        let is_complete = match bytes.get(fraction_end) {
            None => true,
            Some(b'e' | b'E') => text[fraction_end + 1..].parse::<i16>().is_ok(),
            Some(_) => false,
        };
        (has_digits && is_complete).then_some(Self { text, integer_end, fraction_end })
    }

    pub fn get_integer_digits(&self) -> &str {
        &self.text[usize::from(matches!(self.text.as_bytes()[0], b'+' | b'-'))..self.integer_end]
    }

    pub fn get_fraction_digits(&self) -> &str {
        self.text.get(self.integer_end + 1..self.fraction_end).unwrap_or("")
    }

    pub fn get_exponent(&self) -> Option<i32> {
        self.text.get(self.fraction_end + 1..)?.parse().ok()
    }

    pub fn has_point(&self) -> bool {
        self.fraction_end > self.integer_end
    }

    pub fn has_leading_zero(&self) -> bool {
        matches!(self.get_integer_digits().as_bytes(), [b'0', _, ..])
    }

    /// Returns the number times 10 to the power `scale`, if that is whole and fits.
    pub fn scale_exactly(&self, scale: i32) -> Option<i128> {
        let integer = self.get_integer_digits();
        let fraction = self.get_fraction_digits().trim_end_matches('0');
        let shift = scale + self.get_exponent().unwrap_or(0) - i32::try_from(fraction.len()).ok()?;
        let add_digit = |sum: i128, digit: u8| sum.checked_mul(10)?.checked_add(i128::from(digit - b'0'));
        let digits = integer.bytes().chain(fraction.bytes()).try_fold(0, add_digit)?;
        let magnitude = match 10i128.checked_pow(shift.unsigned_abs()) {
            _ if digits == 0 => 0,
            Some(factor) if shift >= 0 => digits.checked_mul(factor)?,
            Some(divisor) if digits % divisor == 0 => digits / divisor,
            _ => return None,
        };
        Some(if self.text.starts_with('-') { -magnitude } else { magnitude })
    }

    /// Returns the digits without leading and trailing zeros.
    pub fn iter_significant_digits(&self) -> impl Iterator<Item = u8> {
        let fraction = self.get_fraction_digits().trim_end_matches('0');
        let integer = self.get_integer_digits();
        let integer = if fraction.is_empty() { integer.trim_end_matches('0') } else { integer };
        integer.bytes().chain(fraction.bytes()).skip_while(|digit| *digit == b'0')
    }

    /// Returns whether the nearest `DOUBLE` has the same digits when `format` prints it.
    pub fn survives_as_float(&self, format: fn(f64) -> String) -> bool {
        if self.get_integer_digits().len() + self.get_fraction_digits().len() <= EXACT_FLOAT_DIGITS {
            return true;
        }
        let printed = self.text.parse().ok().and_then(|value| Number::parse_plain(format(value).into()));
        printed.is_some_and(|printed| printed.iter_significant_digits().eq(self.iter_significant_digits()))
    }

    /// Returns true for a whole number, such as a long id, that `DOUBLE` would change.
    pub fn is_inexact_integer(&self) -> bool {
        let digits = self.get_integer_digits();
        digits.len() > EXACT_FLOAT_DIGITS
            && self.get_exponent().is_none()
            && self.get_fraction_digits().bytes().all(|digit| digit == b'0')
            && digits.parse::<f64>().is_ok_and(|value| format!("{value:.0}") != digits)
    }
}

/// Rounds a tie between two shortest forms to the even digit, as most other programs do. `{:e}` rounds it up.
pub(super) fn format_shortest_to_even(value: f64) -> String {
    let shortest = Number::parse_plain(format!("{value:e}").into());
    let precision = shortest.map_or(0, |number| number.get_fraction_digits().len());
    format!("{value:.precision$e}")
}

fn remove_formatting(text: &str, mark: DecimalMark) -> Option<String> {
    let magnitude = text
        .strip_prefix(['-', '\u{2212}'])
        .or_else(|| text.strip_suffix('-'))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    let (mark, other_mark) = if mark == DecimalMark::Point { ('.', ',') } else { (',', '.') };
    let (sign, text) = magnitude.map_or(("", text), |magnitude| ("-", magnitude));
    if !text.starts_with(|first: char| first.is_ascii_digit() || first == mark) {
        return None;
    }
    let (integer, fraction) =
        text.split_once(mark).map_or((text, None), |(integer, rest)| (integer, Some(rest)));
    let mut plain = String::with_capacity(text.len() + 1) + sign;
    match integer.chars().find(|character| *character == other_mark || GROUP_SEPARATORS.contains(character)) {
        None => plain += integer,
        Some(separator) => {
            for (index, group) in integer.split(separator).enumerate() {
                let is_valid =
                    if index == 0 { group.len() <= 3 && !group.starts_with('0') } else { group.len() == 3 };
                plain +=
                    Some(group).filter(|_| is_valid && group.bytes().all(|byte| byte.is_ascii_digit()))?;
            }
        }
    }
    plain.extend(fraction.into_iter().flat_map(|fraction| [".", fraction]));
    Some(plain)
}

pub(super) fn is_number(text: &str) -> bool {
    [DecimalMark::Point, DecimalMark::Comma].into_iter().any(|mark| Number::parse(text, mark).is_some())
}

/// Returns the decimal mark that `text` proves. With `is_point_usual`, `1.234` counts as proof of a point.
pub(super) fn find_decimal_mark(text: &str, is_point_usual: bool) -> Option<DecimalMark> {
    let has_comma = text.bytes().any(|byte| byte == b',');
    if !has_comma && !text.bytes().any(|byte| byte == b'.') {
        return None;
    }
    let is_point_valid = Number::parse(text, DecimalMark::Point).is_some();
    if is_point_valid && is_point_usual && !has_comma {
        return Some(DecimalMark::Point);
    }
    match (is_point_valid, Number::parse(text, DecimalMark::Comma).is_some()) {
        (true, false) => Some(DecimalMark::Point),
        (false, true) => Some(DecimalMark::Comma),
        _ => None,
    }
}

/// Returns whether `text`, apart from a unit, is a number only under a decimal comma. It is fast for most other text.
pub(super) fn proves_decimal_comma(text: &str) -> bool {
    let bytes = text.as_bytes();
    if !bytes.contains(&b',') && !matches!(bytes, [.., b'.', _, _, _, b'.', _, _, _]) {
        return false;
    }
    let number = strip_unit(text);
    number.starts_with(|first: char| !first.is_ascii_alphabetic())
        && find_decimal_mark(number, false) == Some(DecimalMark::Comma)
}

/// Removes a sign or a currency before a number, and a currency, a percent sign or a short unit after it.
fn strip_unit(text: &str) -> &str {
    let text = match text.as_bytes() {
        [b'A'..=b'Z', b'A'..=b'Z', b'A'..=b'Z', b' ', ..] => &text[4..],
        [b'A'..=b'Z', b'$', ..] => &text[2..],
        _ => text,
    };
    let text = text.trim_start_matches(['+', '-']).trim_start_matches(CURRENCY_SYMBOLS).trim_start();
    let number = text.trim_end_matches(|last: char| !last.is_ascii_digit());
    let unit = text[number.len()..].trim_start();
    let is_unit_start =
        |first: char| first.is_alphabetic() || CURRENCY_SYMBOLS.contains(&first) || "%‰°".contains(first);
    if unit.starts_with(is_unit_start) && unit.chars().count() <= MAX_UNIT_LENGTH { number } else { text }
}

/// Parses NaN and the infinities.
pub(super) fn parse_special_float(text: &str) -> Option<f64> {
    let is_word = text.as_bytes().last().is_some_and(u8::is_ascii_alphabetic);
    is_word.then(|| text.parse().ok())?
}
