//! Exact tests of a longitude and a latitude, in degrees, against a circle or a polygon.

use std::fmt;
use std::ops::RangeInclusive;

use arrow::array::{Array, BooleanArray, Float64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

/// The mean radius of the Earth.
pub const EARTH_RADIUS_M: f64 = 6_371_008.8;
/// Applies to a whole plan, and bounds the work per row.
pub const MAX_VERTEX_COUNT: usize = 4096;
/// Covers the rounding of the coordinates of a point on a slanted edge. It is about 0.1 micrometers.
const EDGE_TOLERANCE_DEGREES: f64 = 1e-12;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Region {
    /// The points whose great-circle distance from `center` is at most `radius_m`.
    Circle { center: Point, radius_m: f64 },
    /// The points on a ring or inside an odd number of rings. Edges are straight in longitude and latitude, and a
    /// ring crosses the antimeridian by continuing past 180 or -180.
    Polygon { rings: Vec<Vec<Point>> },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub lon: f64,
    pub lat: f64,
}

impl Region {
    pub fn get_vertex_count(&self) -> usize {
        match self {
            Self::Circle { .. } => 0,
            Self::Polygon { rings } => rings.iter().map(|ring| ring.len().max(1)).sum(),
        }
    }

    /// The result is null where a coordinate is null. Floats are computed alike on every machine.
    pub fn test_points(&self, lon: &Float64Array, lat: &Float64Array) -> Result<BooleanArray> {
        if lon.len() != lat.len() {
            return Err(Error::internal("the longitudes and latitudes differ in length"));
        }
        let get_point = |row: usize| Point { lon: lon.value(row), lat: lat.value(row) };
        let verdicts = match self {
            Self::Circle { center, radius_m } => {
                let angle = radius_m / EARTH_RADIUS_M;
                let limit =
                    if angle < std::f64::consts::PI { compute_haversine(angle) } else { f64::INFINITY };
                let center_scale = compute_parallel_scale(center.lat);
                BooleanBuffer::collect_bool(lon.len(), |row| {
                    let point = get_point(row);
                    let difference = (point.lon - center.lon).abs();
                    let across = compute_haversine(difference.min(360.0 - difference).to_radians());
                    let along = compute_haversine((point.lat - center.lat).to_radians());
                    along + center_scale * compute_parallel_scale(point.lat) * across <= limit
                })
            }
            Self::Polygon { rings } => {
                let range = find_longitude_range(rings);
                let shifts = [(*range.end() >= 180.0, -360.0), (*range.start() <= -180.0, 360.0)];
                let shifted: Vec<_> = shifts
                    .iter()
                    .filter(|(wraps, _)| *wraps)
                    .map(|(_, shift)| shift_rings(rings, *shift))
                    .collect();
                let copies: Vec<_> =
                    shifted.iter().chain([rings]).map(|rings| (find_longitude_range(rings), rings)).collect();
                BooleanBuffer::collect_bool(lon.len(), |row| {
                    let point = get_point(row);
                    copies
                        .iter()
                        .any(|(range, rings)| range.contains(&point.lon) && is_in_rings(rings, point))
                })
            }
        };
        Ok(BooleanArray::new(verdicts, NullBuffer::union(lon.nulls(), lat.nulls())))
    }
}

fn find_longitude_range(rings: &[Vec<Point>]) -> RangeInclusive<f64> {
    let longitudes = || rings.iter().flatten().map(|vertex| vertex.lon);
    longitudes().fold(f64::INFINITY, f64::min)..=longitudes().fold(f64::NEG_INFINITY, f64::max)
}

/// Adds `shift` to each longitude as it was written. The sum of the floats 239.98 and -360 is not the float -120.02.
fn shift_rings(rings: &[Vec<Point>], shift: f64) -> Vec<Vec<Point>> {
    // A longitude with at most this many decimal places is identified by its float.
    const UNITS_PER_DEGREE: f64 = 1e12;
    let shift_vertex = |&Point { lon, lat }: &Point| {
        let units = (lon * UNITS_PER_DEGREE).round();
        let is_decimal = units / UNITS_PER_DEGREE == lon;
        Point {
            lon: if is_decimal { (units + shift * UNITS_PER_DEGREE) / UNITS_PER_DEGREE } else { lon + shift },
            lat,
        }
    };
    rings.iter().map(|ring| ring.iter().map(shift_vertex).collect()).collect()
}

fn compute_haversine(angle: f64) -> f64 {
    let sine = libm::sin(angle / 2.0);
    sine * sine
}

/// The cosine of `lat`, computed so that it is exactly 0 at the poles.
fn compute_parallel_scale(lat: f64) -> f64 {
    libm::sin((90.0 - lat.abs()).to_radians())
}

/// Counts the edges that cross the ray from `point` to the east.
fn is_in_rings(rings: &[Vec<Point>], point: Point) -> bool {
    let mut is_inside = false;
    for edge in rings.iter().flat_map(|ring| ring.windows(2)) {
        let (south, north) = if edge[0].lat <= edge[1].lat { (edge[0], edge[1]) } else { (edge[1], edge[0]) };
        if point.lat < south.lat || point.lat > north.lat {
            continue;
        }
        let side = (north.lon - south.lon) * (point.lat - south.lat)
            - (point.lon - south.lon) * (north.lat - south.lat);
        let is_on_line =
            side.abs() <= EDGE_TOLERANCE_DEGREES * ((north.lon - south.lon).abs() + (north.lat - south.lat));
        if is_on_line && south.lon.min(north.lon) <= point.lon && point.lon <= south.lon.max(north.lon) {
            return true;
        }
        is_inside ^= side > 0.0 && point.lat < north.lat;
    }
    is_inside
}

impl fmt::Display for Region {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Circle { center, radius_m } => {
                write!(formatter, "{radius_m} m around {} {}", center.lon, center.lat)
            }
            Self::Polygon { .. } => write!(formatter, "polygon of {} vertices", self.get_vertex_count()),
        }
    }
}
