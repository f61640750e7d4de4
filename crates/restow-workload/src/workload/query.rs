//! The queries of the main job, and their SQL text.

use std::fmt;

use chrono::{DateTime, SecondsFormat};
use serde::{Deserialize, Serialize};

/// The name by which queries call `examples/programs/cold_chain.wat`.
pub const PROGRAM_NAME: &str = "cold_chain";
pub const PROGRAM_SOURCE: &str = include_str!("../../../../examples/programs/cold_chain.wat");
const ROW_COLUMNS: &str = "ts, shipment_id, lat, lon, temperature_c";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryKind {
    Region,
    Lookup,
    Aggregate,
    Program,
    TableScan,
}

impl QueryKind {
    /// The kinds that count toward the rate and the latency limit.
    pub const INTERACTIVE: [Self; 4] = [Self::Region, Self::Lookup, Self::Aggregate, Self::Program];
}

impl fmt::Display for QueryKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Region => "region",
            Self::Lookup => "lookup",
            Self::Aggregate => "aggregate",
            Self::Program => "program",
            Self::TableScan => "table scan",
        })
    }
}

/// A box on the map, with its edges, and the microseconds `start_time..end_time`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    pub min_lat: f64,
    pub max_lat: f64,
    pub min_lon: f64,
    pub max_lon: f64,
    pub start_time: i64,
    pub end_time: i64,
}

impl Window {
    /// Contains every row of the period that has a position.
    pub fn for_period(start_time: i64, end_time: i64) -> Self {
        Self { min_lat: -90.0, max_lat: 90.0, min_lon: -180.0, max_lon: 180.0, start_time, end_time }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    Region(Window),
    Lookup {
        shipment_id: i64,
    },
    Aggregate(Window),
    Program {
        window: Window,
        tolerance_c: f64,
    },
    /// Arithmetic on three columns, which no bounds or index can prune.
    TableScan {
        humidity_weight: f64,
        threshold: f64,
    },
}

impl Query {
    pub fn get_kind(&self) -> QueryKind {
        match self {
            Self::Region(_) => QueryKind::Region,
            Self::Lookup { .. } => QueryKind::Lookup,
            Self::Aggregate(_) => QueryKind::Aggregate,
            Self::Program { .. } => QueryKind::Program,
            Self::TableScan { .. } => QueryKind::TableScan,
        }
    }

    pub fn get_window(&self) -> Option<&Window> {
        match self {
            Self::Region(window) | Self::Aggregate(window) | Self::Program { window, .. } => Some(window),
            Self::Lookup { .. } | Self::TableScan { .. } => None,
        }
    }

    /// Returns whether the query reads the rows of every device, so that the oracle must generate them all.
    pub fn is_full_scan(&self) -> bool {
        match self {
            Self::Region(window) => *window == Window::for_period(window.start_time, window.end_time),
            _ => matches!(self, Self::TableScan { .. }),
        }
    }

    pub fn to_sql(self, table: &str) -> String {
        match self {
            Self::Region(window) => format!("SELECT {ROW_COLUMNS} FROM {table} WHERE {window}"),
            Self::Lookup { shipment_id } => {
                format!("SELECT {ROW_COLUMNS}, status FROM {table} WHERE shipment_id = {shipment_id}")
            }
            Self::Aggregate(window) => format!(
                "SELECT carrier, count(*), sum(temperature_c), max(temperature_c) FROM {table} WHERE {window} \
                 GROUP BY carrier"
            ),
            Self::Program { window, tolerance_c } => format!(
                "SELECT {ROW_COLUMNS} FROM {table} WHERE {window} \
                 AND {PROGRAM_NAME}(temperature_c, humidity_pct, {tolerance_c:?})"
            ),
            Self::TableScan { humidity_weight, threshold } => format!(
                "SELECT count(*) FROM {table} \
                 WHERE temperature_c + humidity_pct * {humidity_weight:e} - battery_pct > {threshold:?}"
            ),
        }
    }
}

/// Formats the window as a SQL predicate.
impl fmt::Display for Window {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { min_lat, max_lat, min_lon, max_lon, .. } = self;
        let [start, end] = [self.start_time, self.end_time].map(|microseconds| {
            let time = DateTime::from_timestamp_micros(microseconds).unwrap_or_default();
            time.to_rfc3339_opts(SecondsFormat::AutoSi, true)
        });
        write!(
            formatter,
            "lat BETWEEN {min_lat:?} AND {max_lat:?} AND lon BETWEEN {min_lon:?} AND {max_lon:?} \
             AND ts >= '{start}' AND ts < '{end}'"
        )
    }
}
