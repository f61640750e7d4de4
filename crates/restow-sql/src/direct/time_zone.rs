//! Applies a session's time zone to the constants of a filter, and declines what needs its calendar.

use std::borrow::Cow;

use restow_types::ColumnType;

use super::Scope;
use crate::SessionZone;
use crate::constant::Constant;

impl Scope<'_> {
    /// Returns the session's zone, unless it is UTC.
    pub(super) fn find_local_zone(&self) -> Option<&SessionZone> {
        self.table.query.options.get_time_zone().filter(|zone| !zone.is_utc())
    }

    /// Returns the constant to compare with a column of `column_type`. With a local zone, an instant is an absolute
    /// time, which only a column with a zone has.
    pub(super) fn convert_constant<'a>(
        &self,
        constant: &'a Constant,
        column_type: &ColumnType,
    ) -> Option<Cow<'a, Constant>> {
        match (self.table.query.options.get_time_zone(), constant, column_type) {
            (Some(zone), Constant::Text(text), ColumnType::Timestamp { time_zone, .. }) => {
                Some(Cow::Owned(Constant::Text(zone.convert_text(text, time_zone.is_some()).into_owned())))
            }
            (
                Some(zone),
                Constant::Instant(_),
                ColumnType::Date | ColumnType::Timestamp { time_zone: None, .. },
            ) if !zone.is_utc() => None,
            _ => Some(Cow::Borrowed(constant)),
        }
    }

    /// Parses the text of a literal whose type has a zone or not.
    pub(super) fn parse_instant(&self, text: &str, is_zoned: bool) -> Option<Constant> {
        let Some(zone) = self.table.query.options.get_time_zone() else {
            return Constant::parse_instant(text);
        };
        Constant::parse_instant(&zone.convert_text(&zone.convert_text(text, is_zoned), true))
    }
}
