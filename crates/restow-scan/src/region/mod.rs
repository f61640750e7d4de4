//! Exact tests of a longitude and a latitude, in degrees, against a circle or a polygon.

mod edge_index;

use std::fmt;
use std::ops::RangeInclusive;

use arrow::array::{Array, BooleanArray, Float64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

use self::edge_index::{Edge, EdgeIndex};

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
    /// ring crosses the antimeridian by continuing past 180 or -180. `are_real` states whether the longitudes and the
    /// latitudes are `REAL`s. Such a point is on a ring if any point that rounds to it is.
    Polygon { rings: Vec<Vec<Point>>, are_real: [bool; 2] },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub lon: f64,
    pub lat: f64,
}

/// A region that is ready to test points.
#[derive(Debug)]
pub struct PreparedRegion(Shape);

#[derive(Debug)]
enum Shape {
    Circle { center: Point, radius_m: f64 },
    Polygon(Polygon),
}

#[derive(Debug)]
struct Polygon {
    /// The index of the ring and the longitudes of each [`RingCopy`].
    copies: Vec<(usize, RangeInclusive<f64>)>,
    edges: EdgeIndex,
    are_real: [bool; 2],
}

/// The points whose coordinates round to those of one point.
struct RoundingBox {
    min: Point,
    max: Point,
}

/// A ring, or its copy at longitudes that differ by 360 degrees.
struct RingCopy {
    vertices: Vec<Point>,
    longitudes: RangeInclusive<f64>,
}

impl Region {
    pub fn get_vertex_count(&self) -> usize {
        match self {
            Self::Circle { .. } => 0,
            Self::Polygon { rings, .. } => rings.iter().map(|ring| ring.len().max(1)).sum(),
        }
    }

    pub fn prepare(&self) -> PreparedRegion {
        let (rings, are_real) = match self {
            Self::Circle { center, radius_m } => {
                return PreparedRegion(Shape::Circle { center: *center, radius_m: *radius_m });
            }
            Self::Polygon { rings, are_real } => (rings, *are_real),
        };
        let mut copies = Vec::new();
        let mut edges = Vec::new();
        for (ring_index, ring) in rings.iter().enumerate() {
            for RingCopy { vertices, longitudes } in list_ring_copies(ring) {
                edges.extend(vertices.windows(2).map(|ends| {
                    let (south, north) =
                        if ends[0].lat <= ends[1].lat { (ends[0], ends[1]) } else { (ends[1], ends[0]) };
                    Edge { south, north, copy_index: copies.len() as u32 }
                }));
                copies.push((ring_index, longitudes));
            }
        }
        PreparedRegion(Shape::Polygon(Polygon { copies, edges: EdgeIndex::new(&edges), are_real }))
    }
}

impl PreparedRegion {
    /// The result is null where a coordinate is null. Floats are computed alike on every machine.
    pub fn test_points(&self, lon: &Float64Array, lat: &Float64Array) -> Result<BooleanArray> {
        if lon.len() != lat.len() {
            return Err(Error::internal("the longitudes and latitudes differ in length"));
        }
        let get_point = |row: usize| Point { lon: lon.value(row), lat: lat.value(row) };
        let verdicts = match &self.0 {
            Shape::Circle { center, radius_m } => {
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
            Shape::Polygon(polygon) => {
                BooleanBuffer::collect_bool(lon.len(), |row| polygon.contains(get_point(row)))
            }
        };
        Ok(BooleanArray::new(verdicts, NullBuffer::union(lon.nulls(), lat.nulls())))
    }
}

fn list_ring_copies(ring: &[Point]) -> Vec<RingCopy> {
    let create_copy = |vertices: Vec<Point>| {
        let longitudes = || vertices.iter().map(|vertex| vertex.lon);
        let longitudes =
            longitudes().fold(f64::INFINITY, f64::min)..=longitudes().fold(f64::NEG_INFINITY, f64::max);
        RingCopy { vertices, longitudes }
    };
    let original = create_copy(ring.to_vec());
    let shifts =
        [(*original.longitudes.end() >= 180.0, -360.0), (*original.longitudes.start() <= -180.0, 360.0)];
    let shifts = shifts.into_iter().filter(|(wraps, _)| *wraps);
    shifts.map(|(_, shift)| create_copy(shift_ring(ring, shift))).chain([original]).collect()
}

/// Adds `shift` to each longitude as it was written. The sum of the floats 239.98 and -360 is not the float -120.02.
fn shift_ring(ring: &[Point], shift: f64) -> Vec<Point> {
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
    ring.iter().map(shift_vertex).collect()
}

fn compute_haversine(angle: f64) -> f64 {
    let sine = libm::sin(angle / 2.0);
    sine * sine
}

/// The cosine of `lat`, computed so that it is exactly 0 at the poles.
fn compute_parallel_scale(lat: f64) -> f64 {
    libm::sin((90.0 - lat.abs()).to_radians())
}

impl Polygon {
    /// Counts the edges of each ring that cross the ray from `point` to the east.
    fn contains(&self, point: Point) -> bool {
        let bounds = RoundingBox::new(point, self.are_real);
        let overlaps_box = |edge: &&Edge| {
            let (_, longitudes) = &self.copies[edge.copy_index as usize];
            (edge.south.lat <= bounds.max.lat && bounds.min.lat <= edge.north.lat)
                && (*longitudes.start() <= bounds.max.lon && bounds.min.lon <= *longitudes.end())
        };
        let own_band = self.edges.find_band(point.lat);
        let mut is_inside = false;
        // A point is in a ring if it is in any of its copies, whose edges are adjacent.
        let mut last_ring = None;
        for band in self.edges.find_bands(bounds.min.lat, bounds.max.lat) {
            for edges in
                self.edges.get_edges(band).chunk_by(|left, right| left.copy_index == right.copy_index)
            {
                let mut is_in_copy = false;
                for &Edge { south, north, .. } in edges.iter().filter(overlaps_box) {
                    if bounds.touches_edge(south, north) {
                        return true;
                    }
                    is_in_copy ^= (south.lat..north.lat).contains(&point.lat)
                        && compute_side(south, north, point) > 0.0;
                }
                let ring = Some(self.copies[edges[0].copy_index as usize].0);
                if is_in_copy && band == own_band && last_ring != ring {
                    is_inside = !is_inside;
                    last_ring = ring;
                }
            }
        }
        is_inside
    }
}

/// The result is positive if `point` is west of the line through `south` and `north`.
fn compute_side(south: Point, north: Point, point: Point) -> f64 {
    (north.lon - south.lon) * (point.lat - south.lat) - (point.lon - south.lon) * (north.lat - south.lat)
}

impl RoundingBox {
    fn new(point: Point, [is_lon_real, is_lat_real]: [bool; 2]) -> Self {
        let find_corner = |get_neighbor: fn(f32) -> f32| {
            let find_bound = |value: f64, is_real: bool| match is_real {
                true => (value + f64::from(get_neighbor(value as f32))) / 2.0,
                false => value,
            };
            Point { lon: find_bound(point.lon, is_lon_real), lat: find_bound(point.lat, is_lat_real) }
        };
        Self { min: find_corner(f32::next_down), max: find_corner(f32::next_up) }
    }

    /// The latitudes of the edge overlap those of the box.
    fn touches_edge(&self, south: Point, north: Point) -> bool {
        if self.max.lon < south.lon.min(north.lon) || self.min.lon > south.lon.max(north.lon) {
            return false;
        }
        let (west_lat, east_lat) =
            if south.lon < north.lon { (self.max.lat, self.min.lat) } else { (self.min.lat, self.max.lat) };
        let tolerance = EDGE_TOLERANCE_DEGREES * ((north.lon - south.lon).abs() + (north.lat - south.lat));
        compute_side(south, north, Point { lon: self.min.lon, lat: west_lat }) >= -tolerance
            && compute_side(south, north, Point { lon: self.max.lon, lat: east_lat }) <= tolerance
    }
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
