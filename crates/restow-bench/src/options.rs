//! Parses and formats the values of options.

use std::time::Duration;

use clap::ValueEnum;
use serde::Serializer;

pub fn parse_rate(text: &str) -> Result<f64, String> {
    let rate = text.parse().ok().filter(|rate: &f64| rate.is_sign_positive() && *rate <= 1e7);
    rate.ok_or_else(|| "expected a number from 0 to 10000000".to_owned())
}

pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_valid = (Duration::from_millis(1)..=Duration::from_hours(24)).contains(&duration);
    is_valid.then_some(duration).ok_or_else(|| "expected a duration from 1ms to 24h".to_owned())
}

pub fn serialize_duration<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&humantime::format_duration(*duration))
}

/// Returns the name of `value` on the command line.
pub fn get_value_name(value: &impl ValueEnum) -> String {
    value.to_possible_value().map_or_else(String::new, |value| value.get_name().to_owned())
}
