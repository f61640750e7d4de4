//! The run-time parameters of a connection.

use std::collections::BTreeMap;
use std::time::Duration;

use restow_sql::{IsolationLevel, PostgresSession, SCHEMA_NAME, SERVER_VERSION, SessionZone};

use super::error::{PostgresError, Result, states};

pub(super) const ISOLATION: &str = "transaction_isolation";
pub(super) const READ_ONLY: &str = "transaction_read_only";
pub(super) const DEFAULT_ISOLATION: &str = "default_transaction_isolation";
pub(super) const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";
pub(super) const IDEMPOTENCY_KEY: &str = "restow.idempotency_key";
const STATEMENT_TIMEOUT: &str = "statement_timeout";
const MAX_SETTING_COUNT: usize = 256;
const MAX_SETTING_BYTES: usize = 1024;

/// The client is told their values, and of every change.
pub(super) const REPORTED_SETTINGS: [&str; 12] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    DEFAULT_READ_ONLY,
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "standard_conforming_strings",
    "TimeZone",
];

/// Each with its only value, and the other spellings that it accepts.
const FIXED_SETTINGS: [(&str, &str, &[&str]); 15] = [
    ("bytea_output", "hex", &[]),
    ("client_encoding", "UTF8", &["UTF-8", "'UTF-8'", "UNICODE", "SQL_ASCII"]),
    ("datestyle", "ISO, MDY", &["ISO", "ISO,MDY", "ISO, YMD", "ISO, DMY"]),
    ("default_table_access_method", "heap", &[]),
    ("in_hot_standby", "off", &[]),
    ("integer_datetimes", "on", &[]),
    ("intervalstyle", "postgres", &[]),
    ("is_superuser", "off", &[]),
    ("lc_collate", "C", &[]),
    ("max_identifier_length", "63", &[]),
    ("max_index_keys", "32", &[]),
    ("server_encoding", "UTF8", &[]),
    ("server_version", SERVER_VERSION, &[]),
    ("server_version_num", "150000", &[]),
    ("standard_conforming_strings", "on", &["true"]),
];

/// Each with its default. Only those that [`normalize_value`] names, and the key, have an effect.
const VARIABLE_SETTINGS: [(&str, &str); 20] = [
    ("application_name", ""),
    ("client_min_messages", "notice"),
    (DEFAULT_ISOLATION, "read committed"),
    (DEFAULT_READ_ONLY, "off"),
    ("default_transaction_deferrable", "off"),
    ("extra_float_digits", "1"),
    ("geqo", "on"),
    (IDEMPOTENCY_KEY, ""),
    ("idle_in_transaction_session_timeout", "0"),
    (ISOLATION, "read committed"),
    ("jit", "off"),
    ("lc_monetary", "C"),
    ("lock_timeout", "0"),
    (READ_ONLY, "off"),
    ("row_security", "on"),
    ("search_path", SCHEMA_NAME),
    (STATEMENT_TIMEOUT, "0"),
    ("synchronous_commit", "on"),
    ("timezone", "UTC"),
    ("work_mem", "4MB"),
];

/// `parameters` are those of the startup message.
pub(super) fn create_settings(
    user: &str,
    process_id: i32,
    parameters: &BTreeMap<String, String>,
) -> Result<PostgresSession> {
    let defaults = FIXED_SETTINGS.iter().map(|(name, value, _)| (*name, *value)).chain(VARIABLE_SETTINGS);
    let database = parameters.get("database").or(parameters.get("user"));
    let mut session = PostgresSession::new(user, database.map_or(user, String::as_str), process_id)?;
    session.settings.extend(defaults.map(|(name, value)| (name.to_owned(), value.to_owned())));
    for (name, value) in parameters {
        match name.as_str() {
            "user" | "database" => {}
            _ if name.starts_with("_pq_.") => {}
            "options" => {
                for option in
                    value.replace("\\ ", "\0").split_ascii_whitespace().filter(|option| *option != "-c")
                {
                    let option = option.trim_start_matches("-c").trim_start_matches("--").replace('\0', " ");
                    let (name, value) = option.split_once('=').unwrap_or((&option, ""));
                    set_value(&mut session, &name.to_ascii_lowercase().replace('-', "_"), value)?;
                }
            }
            _ => set_value(&mut session, &name.to_ascii_lowercase(), value)?,
        }
    }
    reset_transaction_modes(&mut session);
    Ok(session)
}

pub(super) fn get_value<'a>(session: &'a PostgresSession, name: &str) -> &'a str {
    session.settings.get(name).map_or("", String::as_str)
}

/// `name` is in lowercase.
pub(super) fn set_value(session: &mut PostgresSession, name: &str, value: &str) -> Result<()> {
    // As in PostgreSQL, a name with a dot needs no definition.
    if !session.settings.contains_key(name) && (!name.contains('.') || name.starts_with("restow.")) {
        let message = format!("unrecognized configuration parameter {name:?}");
        return Err(PostgresError::new(states::UNDEFINED_OBJECT, message));
    }
    let is_full = session.settings.len() >= MAX_SETTING_COUNT && !session.settings.contains_key(name);
    if is_full || name.len() + value.len() > MAX_SETTING_BYTES || value.contains('\0') {
        let message = format!(
            "a connection has at most {MAX_SETTING_COUNT} settings of {MAX_SETTING_BYTES} bytes of text"
        );
        return Err(PostgresError::new(states::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let create_error = |remedy: &str| {
        PostgresError::new(
            states::INVALID_PARAMETER_VALUE,
            format!("invalid value {value:?} for {name}; use {remedy}"),
        )
    };
    let value = if name == "timezone" {
        session.time_zone =
            parse_time_zone(value).ok_or_else(|| create_error("a name such as 'Europe/Berlin'"))?;
        format_time_zone(&session.time_zone)
    } else {
        normalize_value(name, value).map_err(create_error)?
    };
    session.settings.insert(name.to_owned(), value);
    Ok(())
}

/// The error is what a valid value would be.
fn normalize_value(name: &str, value: &str) -> std::result::Result<String, &'static str> {
    if let Some((_, fixed, synonyms)) = FIXED_SETTINGS.iter().find(|setting| setting.0 == name) {
        let is_same = synonyms.iter().chain([fixed]).any(|known| known.eq_ignore_ascii_case(value));
        return if is_same { Ok(fixed.to_string()) } else { Err(fixed) };
    }
    Ok(match name {
        ISOLATION | DEFAULT_ISOLATION => IsolationLevel::from_name(value)
            .ok_or("'read committed' or 'repeatable read'")?
            .get_name()
            .to_owned(),
        READ_ONLY | DEFAULT_READ_ONLY => {
            format_flag(super::decoding::parse_boolean(value).ok_or("on or off")?).to_owned()
        }
        STATEMENT_TIMEOUT => {
            parse_timeout(value).map(|_| value.to_owned()).ok_or("milliseconds, or a time such as '5s'")?
        }
        _ => value.to_owned(),
    })
}

pub(super) fn format_flag(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

fn parse_timeout(value: &str) -> Option<Duration> {
    value.parse().map(Duration::from_millis).ok().or_else(|| humantime::parse_duration(value).ok())
}

pub(super) fn get_statement_timeout(session: &PostgresSession) -> Option<Duration> {
    parse_timeout(get_value(session, STATEMENT_TIMEOUT)).filter(|timeout| !timeout.is_zero())
}

pub(super) fn has_default_transaction_modes(session: &PostgresSession) -> bool {
    get_value(session, ISOLATION) == get_value(session, DEFAULT_ISOLATION)
        && get_value(session, READ_ONLY) == get_value(session, DEFAULT_READ_ONLY)
}

pub(super) fn reset_transaction_modes(session: &mut PostgresSession) {
    for (name, default_name) in [(ISOLATION, DEFAULT_ISOLATION), (READ_ONLY, DEFAULT_READ_ONLY)] {
        session.settings.insert(name.to_owned(), get_value(session, default_name).to_owned());
    }
}

/// A number counts hours east of Greenwich. Any other offset counts west, as in POSIX: `UTC+2` is two hours behind.
fn parse_time_zone(text: &str) -> Option<SessionZone> {
    if text.eq_ignore_ascii_case("utc") || text.eq_ignore_ascii_case("gmt") {
        return SessionZone::new("UTC").ok();
    }
    let parse_posix_offset = || {
        let offset = text.rsplit('>').next()?.trim_start_matches(|it: char| it.is_ascii_alphabetic());
        let (hours, minutes) = offset.split_once(':').unwrap_or((offset, "0"));
        let length = f64::from(hours.parse::<i8>().ok()?.unsigned_abs())
            + f64::from(minutes.parse::<u8>().ok()?) / 60.0;
        Some(if hours.starts_with('-') { length } else { -length })
    };
    let Some(hours) = text.parse::<f64>().ok().or_else(parse_posix_offset) else {
        return SessionZone::new(text).ok();
    };
    let minutes = Some((hours * 60.0).round()).filter(|minutes| minutes.abs() < 24.0 * 60.0)? as i32;
    let sign = if minutes < 0 { '-' } else { '+' };
    SessionZone::new(&format!("{sign}{:02}:{:02}", minutes.abs() / 60, minutes.abs() % 60)).ok()
}

fn format_time_zone(zone: &SessionZone) -> String {
    let name = &**zone.get_name();
    let offset = name.trim_end_matches(":00");
    match offset.split_at_checked(1) {
        Some(("+", length)) => format!("<{offset}>-{length}"),
        Some(("-", length)) => format!("<{offset}>+{length}"),
        _ => name.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_has_the_sign_that_postgresql_gives_it() {
        for (text, expected) in
            [("-7", "-07:00"), ("5.5", "+05:30"), ("+02:00", "-02:00"), ("GMT-05:45", "+05:45")]
        {
            let zone = parse_time_zone(text).unwrap();
            assert_eq!(&**zone.get_name(), expected);
            assert_eq!(parse_time_zone(&format_time_zone(&zone)), Some(zone));
        }
        assert_eq!(["NaN", "24", "Mars/Olympus", ""].map(parse_time_zone), [None, None, None, None]);
    }
}
