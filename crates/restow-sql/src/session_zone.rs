//! The time zone of a PostgreSQL connection.
//!
//! Elsewhere a time without a zone is in UTC, and a timestamp's calendar is that of its column. With a session zone,
//! the operand of each conversion is first changed into one for which those rules give PostgreSQL's result.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use chrono::{DateTime, NaiveDateTime, NaiveTime, SecondsFormat, TimeDelta, Timelike, Utc};
use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::constant::{Constant, has_zone};
use crate::time_zone::{find_local_offset, get_offset, is_utc};

/// The seconds in 400 years, after which the calendar and the final rules of a zone repeat.
const CYCLE_SECONDS: i64 = 146_097 * 86_400;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SessionZone {
    name: Arc<str>,
    rules: Tz,
}

impl SessionZone {
    /// `name` is a name of the time zone database, or an offset such as `+02:00`.
    pub fn new(name: &str) -> Result<Self> {
        let name = if is_utc(name) { "UTC" } else { name };
        let rules = name.parse().map_err(|_| {
            Error::invalid_input(format!(
                "the time zone {name:?} is unknown; use a name such as 'Europe/Berlin'"
            ))
        })?;
        Ok(Self { name: name.into(), rules })
    }

    pub fn get_name(&self) -> &Arc<str> {
        &self.name
    }

    pub fn is_utc(&self) -> bool {
        is_utc(&self.name)
    }

    pub fn get_offset_seconds(&self, unix_seconds: i64) -> i32 {
        let limit = 10 * CYCLE_SECONDS;
        let seconds = if unix_seconds > limit {
            limit + unix_seconds % CYCLE_SECONDS
        } else {
            unix_seconds.max(-limit)
        };
        DateTime::from_timestamp(seconds, 0).map_or(0, |time| get_offset(self.rules, time.naive_utc()))
    }

    /// Returns the text that a type with or without a zone must read, in place of `text`. The first reads a time
    /// without a zone as a local time, and the second ignores any zone. An invalid text stays invalid.
    pub fn convert_text<'a>(&self, text: &'a str, is_target_zoned: bool) -> Cow<'a, str> {
        let converted = match (is_target_zoned, split_zone(text.trim_ascii())) {
            (true, None) if !self.is_utc() => {
                subtract_offset(text.trim_ascii(), |time| find_local_offset(self.rules, time)).map(Cow::Owned)
            }
            // Local mean times have such offsets, and Arrow reads none with seconds.
            (true, Some((time, zone))) if let Some(offset) = parse_offset_with_seconds(zone) => {
                subtract_offset(time, |_| Some(offset)).map(Cow::Owned)
            }
            (false, Some((time, zone)))
                if parse_offset_with_seconds(zone).is_some()
                    || Constant::parse_instant(text.trim_ascii()).is_some() =>
            {
                Some(Cow::Borrowed(time))
            }
            _ => None,
        };
        converted.unwrap_or(text.into())
    }
}

/// Returns the text in UTC of a time without a zone.
fn subtract_offset(text: &str, find_offset: impl FnOnce(NaiveDateTime) -> Option<i32>) -> Option<String> {
    let Constant::Instant(instant) = Constant::parse_instant(text)? else { return None };
    let seconds = instant.div_euclid(1_000_000_000).try_into().ok()?;
    let time = DateTime::<Utc>::from_timestamp(seconds, instant.rem_euclid(1_000_000_000) as u32)?;
    let offset = TimeDelta::seconds(find_offset(time.naive_utc())?.into());
    Some(time.checked_sub_signed(offset)?.to_rfc3339_opts(SecondsFormat::AutoSi, true))
}

/// Returns the time and its zone, if it has one.
fn split_zone(text: &str) -> Option<(&str, &str)> {
    let (_, time) = text.split_once(['T', 't', ' ']).filter(|_| has_zone(text))?;
    let zone =
        time.trim_start_matches(|character: char| character.is_ascii_digit() || ":.".contains(character));
    Some(text.split_at(text.len() - zone.len()))
}

fn parse_offset_with_seconds(zone: &str) -> Option<i32> {
    let sign = if zone.starts_with('-') { -1 } else { 1 };
    let length = NaiveTime::parse_from_str(zone.strip_prefix(['+', '-'])?, "%H:%M:%S").ok()?;
    Some(sign * length.num_seconds_from_midnight() as i32)
}

impl TryFrom<String> for SessionZone {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        Self::new(&name)
    }
}

impl From<SessionZone> for String {
    fn from(zone: SessionZone) -> Self {
        zone.name.to_string()
    }
}

impl PartialEq for SessionZone {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}
