//! Decodes the values that a client sends. A binary value becomes text first, so each type has one parser.

use std::fmt::Write;

use bytes::{Buf, BufMut, BytesMut};
use restow_client::SqlParameter;
use restow_sql::{PostgresType, SessionZone, oids};

use super::encoding::{
    EPOCH_DAYS, NUMERIC_NEGATIVE, SECONDS_PER_DAY, write_array_element, write_float, write_hexadecimal,
    write_microseconds, write_time, write_timestamp,
};
use super::error::{PostgresError, Result, states};

const MAX_DECIMAL_DIGITS: usize = 38;
/// Bounds the text of a binary numeric, whose weight alone can stand for 131,072 zeros.
const MAX_NUMERIC_WEIGHT: i16 = 100;

pub(super) fn decode_parameter(
    value: &[u8],
    oid: u32,
    is_binary: bool,
    zone: &SessionZone,
) -> Result<SqlParameter> {
    if is_binary && oid == oids::BYTEA {
        return Ok(SqlParameter::Binary(value.to_vec()));
    }
    let mut buffer = BytesMut::new();
    if is_binary {
        convert_to_text(value, oid, &mut buffer)?;
    }
    let text = decode_text(if is_binary { &buffer } else { value })?;
    parse_parameter(text, oid, zone).ok_or_else(|| {
        PostgresError::new(
            states::INVALID_TEXT,
            format!("{:?} is not a supported value of the type with id {oid}", format!("{text:.60}")),
        )
    })
}

pub(super) fn decode_text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|error| {
        PostgresError::new(states::INVALID_CHARACTER, format!("the text is not UTF-8: {error}"))
    })
}

/// Returns whether text without a declared type could mean something else as a string literal than as a value of the
/// type of its context: a number in `LIMIT`, or a date with an offset, as JDBC sends it. Inferring that type costs a plan.
pub(super) fn needs_type(value: &[u8]) -> bool {
    let is_date_with_offset =
        value.len() > 11 && value[4] == b'-' && matches!(value[10..12], [b' ', b'+' | b'-']);
    is_date_with_offset
        || value.starts_with(b"\\x")
        || str::from_utf8(value).is_ok_and(|text| text.parse::<f64>().is_ok())
}

/// Returns a value of the type, with which a statement can be planned.
pub(super) fn create_sample(oid: u32) -> SqlParameter {
    match oid {
        oids::BOOL => SqlParameter::Boolean(true),
        oids::INT2 | oids::INT4 | oids::INT8 | oids::OID => SqlParameter::Integer(1),
        oids::FLOAT4 | oids::FLOAT8 => SqlParameter::Float(1.0),
        oids::NUMERIC => SqlParameter::Decimal { text: "1.0".into(), precision: 2, scale: 1 },
        oids::BYTEA => SqlParameter::Binary(Vec::new()),
        oids::DATE => SqlParameter::Date("2000-01-01".into()),
        oids::TIMESTAMP => SqlParameter::Timestamp("2000-01-01T00:00:00".into()),
        oids::TIMESTAMPTZ => SqlParameter::Timestamp("2000-01-01T00:00:00Z".into()),
        oids::INTERVAL => SqlParameter::Interval("1 day".into()),
        oids::JSON | oids::JSONB => SqlParameter::String("{}".into()),
        _ if PostgresType::find_element_oid(oid).is_some() => SqlParameter::String("{}".into()),
        _ => SqlParameter::String(String::new()),
    }
}

pub(super) fn parse_boolean(text: &str) -> Option<bool> {
    match text.trim().to_ascii_lowercase().as_str() {
        "t" | "true" | "y" | "yes" | "on" | "1" => Some(true),
        "f" | "false" | "n" | "no" | "off" | "0" => Some(false),
        _ => None,
    }
}

/// An array stays text, as a literal of one would.
fn parse_parameter(text: &str, oid: u32, zone: &SessionZone) -> Option<SqlParameter> {
    let trimmed = text.trim_ascii();
    Some(match oid {
        oids::BOOL => SqlParameter::Boolean(parse_boolean(text)?),
        oids::INT2 | oids::INT4 | oids::INT8 | oids::OID => {
            SqlParameter::Integer(trimmed.parse::<i64>().ok()?.into())
        }
        oids::FLOAT4 | oids::FLOAT8 => SqlParameter::Float(trimmed.parse().ok()?),
        oids::NUMERIC => parse_numeric(trimmed)?,
        oids::BYTEA => SqlParameter::Binary(parse_bytes(text)?),
        oids::DATE if trimmed.contains("BC") => return None,
        oids::DATE => SqlParameter::Date(trimmed.split([' ', 'T']).next()?.to_owned()),
        oids::TIMESTAMP | oids::TIMESTAMPTZ => {
            // A date with an offset is its midnight.
            let text = match trimmed.split_once(' ') {
                Some((date, offset)) if offset.starts_with(['+', '-']) => &format!("{date} 00:00:00{offset}"),
                _ => trimmed,
            };
            SqlParameter::Timestamp(zone.convert_text(text, oid == oids::TIMESTAMPTZ).into_owned())
        }
        oids::INTERVAL => {
            SqlParameter::Interval(Vec::from_iter(trimmed.split(' ').map(spell_out_clock)).join(" "))
        }
        _ => SqlParameter::String(text.to_owned()),
    })
}

/// Turns `-1:02:03` into hours, minutes and seconds.
fn spell_out_clock(word: &str) -> String {
    if !word.contains(':') {
        return word.to_owned();
    }
    let sign = if word.starts_with('-') { "-" } else { "" };
    let fields = word.trim_start_matches(['-', '+']).splitn(3, ':').zip(["hours", "minutes", "seconds"]);
    Vec::from_iter(fields.map(|(count, unit)| format!("{sign}{count} {unit}"))).join(" ")
}

fn parse_numeric(text: &str) -> Option<SqlParameter> {
    let float = text.parse::<f64>().ok()?;
    if !float.is_finite() {
        return Some(SqlParameter::Float(float));
    }
    if let Ok(integer) = text.parse::<i64>().map(i128::from).or(text.parse::<u64>().map(i128::from)) {
        return Some(SqlParameter::Integer(integer));
    }
    let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let exponent = isize::from(exponent.parse::<i16>().ok()?);
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let scale = fraction.len().saturating_add_signed(-exponent);
    let precision =
        (whole.trim_start_matches(['-', '+', '0']).len().saturating_add_signed(exponent) + scale).max(1);
    (precision <= MAX_DECIMAL_DIGITS).then(|| SqlParameter::Decimal {
        text: text.to_owned(),
        precision: precision as u8,
        scale: scale as i8,
    })
}

/// Reads the formats `hex` and `escape`.
pub(super) fn parse_bytes(text: &str) -> Option<Vec<u8>> {
    let parse_digits = |digits: &[u8], radix| u8::from_str_radix(str::from_utf8(digits).ok()?, radix).ok();
    if let Some(digits) = text.strip_prefix("\\x") {
        return digits.as_bytes().chunks(2).map(|pair| parse_digits(pair.get(..2)?, 16)).collect();
    }
    let mut bytes = Vec::new();
    let mut rest = text.as_bytes();
    loop {
        let (byte, length) = match rest {
            [] => return Some(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', ..] => (parse_digits(rest.get(1..4)?, 8)?, 4),
            [byte, ..] => (*byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

/// Appends the text of a binary value.
pub(super) fn convert_to_text(value: &[u8], oid: u32, output: &mut BytesMut) -> Result<()> {
    write_text(value, oid, output).ok_or_else(|| {
        let message =
            format!("{} bytes are not a supported binary value of the type with id {oid}", value.len());
        PostgresError::new(states::INVALID_BINARY, message)
    })
}

fn write_text(mut value: &[u8], oid: u32, output: &mut BytesMut) -> Option<()> {
    match (oid, value.len()) {
        (oids::BOOL, 1) => output.put_u8(if value[0] == 0 { b'f' } else { b't' }),
        (oids::INT2, length @ 2) | (oids::INT4, length @ 4) | (oids::INT8, length @ 8) => {
            output.put_slice(itoa::Buffer::new().format(value.get_int(length)).as_bytes())
        }
        (oids::OID, 4) => write!(output, "{}", value.get_u32()).ok()?,
        (oids::FLOAT4, 4) => write_float(value.get_f32(), output),
        (oids::FLOAT8, 8) => write_float(value.get_f64(), output),
        (oids::NUMERIC, _) => write_numeric(value, output)?,
        (oids::BYTEA, _) => write_hexadecimal(value, output),
        (oids::TEXT | oids::VARCHAR | oids::BPCHAR | oids::NAME | oids::CHAR | oids::JSON, _) => {
            output.put_slice(value)
        }
        (oids::JSONB, _) => output.put_slice(value.strip_prefix(&[1])?),
        (oids::DATE, 4) => write_time(i64::from(value.get_i32()) + EPOCH_DAYS, |_| {}, output),
        (oids::TIME, 8) => write_microseconds(value.get_u64(), output),
        (oids::TIMESTAMP | oids::TIMESTAMPTZ, 8) => {
            let count = value.get_i64();
            let seconds = count.div_euclid(1_000_000) + EPOCH_DAYS * SECONDS_PER_DAY;
            write_timestamp(
                seconds,
                count.rem_euclid(1_000_000) as u32 * 1000,
                (oid == oids::TIMESTAMPTZ).then_some(0),
                output,
            )
        }
        (oids::INTERVAL, 16) => write!(
            output,
            "{} microseconds {} days {} months",
            value.get_i64(),
            value.get_i32(),
            value.get_i32()
        )
        .ok()?,
        (oids::UUID, 16) => {
            let hex = format!("{:032x}", value.get_u128());
            write!(output, "{}-{}-{}-{}-{}", &hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..])
                .ok()?
        }
        _ => write_array(value, PostgresType::find_element_oid(oid)?, output)?,
    }
    Some(())
}

fn write_numeric(mut value: &[u8], output: &mut BytesMut) -> Option<()> {
    let group_count = value.try_get_u16().ok()?;
    let weight = value
        .try_get_i16()
        .ok()
        .filter(|weight| (-MAX_NUMERIC_WEIGHT..MAX_NUMERIC_WEIGHT).contains(weight))?;
    let sign = value.try_get_u16().ok()?;
    let scale = value.try_get_i16().ok().filter(|scale| (0..4 * MAX_NUMERIC_WEIGHT).contains(scale))?;
    let groups = Vec::from_iter(value.as_chunks().0.iter().map(|bytes| u16::from_be_bytes(*bytes)));
    if value.len() != 2 * usize::from(group_count) || groups.iter().any(|group| *group > 9999) {
        return None;
    }
    match sign {
        0 => {}
        NUMERIC_NEGATIVE => output.put_u8(b'-'),
        0xc000 => return write!(output, "NaN").ok(),
        0xd000 => return write!(output, "Infinity").ok(),
        0xf000 => return write!(output, "-Infinity").ok(),
        _ => return None,
    }
    let get_group = |power: i16| {
        usize::try_from(weight - power).ok().and_then(|index| groups.get(index)).copied().unwrap_or(0)
    };
    write!(output, "{}", get_group(weight.max(0))).ok()?;
    (0..weight).rev().try_for_each(|power| write!(output, "{:04}", get_group(power))).ok()?;
    if scale > 0 {
        output.put_u8(b'.');
        let end = output.len() + scale as usize;
        (1..=(scale + 3) / 4).try_for_each(|power| write!(output, "{:04}", get_group(-power))).ok()?;
        output.truncate(end);
    }
    Some(())
}

/// Takes an array of at most one dimension.
fn write_array(mut value: &[u8], element_oid: u32, output: &mut BytesMut) -> Option<()> {
    let dimension_count = value.try_get_u32().ok().filter(|count| *count <= 1)?;
    // The flag for nulls, the type of the elements, and the bounds of each dimension.
    value = value.get(8 + 8 * dimension_count as usize..)?;
    output.put_u8(b'{');
    let mut text = BytesMut::new();
    while !value.is_empty() {
        match usize::try_from(value.try_get_i32().ok()?) {
            Ok(length) => {
                text.clear();
                write_text(value.split_off(..length)?, element_oid, &mut text)?;
                write_array_element(&text, output);
            }
            Err(_) => output.put_slice(b"NULL"),
        }
        if !value.is_empty() {
            output.put_u8(b',');
        }
    }
    output.put_u8(b'}');
    Some(())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use restow_sql::POSTGRES_TYPES;

    use super::*;

    #[test]
    fn no_bytes_make_a_decoder_panic() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let zone = SessionZone::new("Europe/Berlin").unwrap();
        let alphabet = b"\0\0\0\x01\x7f\x80\xff-+.:eE \\x019T";
        let mut decoded_count = 0;
        for _ in 0..5000 {
            let value = Vec::from_iter(
                (0..random.random_range(0..24)).map(|_| alphabet[random.random_range(0..alphabet.len())]),
            );
            needs_type(&value);
            for oid in POSTGRES_TYPES.iter().flat_map(|entry| [entry.oid, entry.array_oid]) {
                decoded_count += [false, true]
                    .iter()
                    .filter(|is_binary| decode_parameter(&value, oid, **is_binary, &zone).is_ok())
                    .count();
            }
        }
        assert!(decoded_count > 0);
    }
}
