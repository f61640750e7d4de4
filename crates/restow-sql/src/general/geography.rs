//! `within_box`, `within_radius` and `within_polygon`.
//!
//! Each call is replaced by comparisons of the coordinates with constants, which prune and which the advisor
//! sees, and an exact test that runs on the nodes.

use std::f64::consts::FRAC_PI_2;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue, internal_err, plan_datafusion_err, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, cast, lit,
};
use restow_scan::{EARTH_RADIUS_M, Point, PreparedRegion, Region};

use super::functions::{WIDEN_REAL, call_function, widen_real};
use super::polygon::parse_polygon;
use super::polygon_columns::create_polygon_test;
use super::wrap_error;

const FUNCTIONS: [(&str, &[&str]); 3] = [
    ("within_box", &["lon", "lat", "west", "south", "east", "north"]),
    ("within_radius", &["lon", "lat", "center_lon", "center_lat", "radius_m"]),
    ("within_polygon", &["lon", "lat", "wkt"]),
];
/// Covers rounding in the bounds of a circle and in wrapped longitudes. It is about 10 cm.
const MARGIN_DEGREES: f64 = 1e-6;

/// A function that only exists until [`expand_geography_call`] replaces its calls.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct GeographyFunction {
    name: &'static str,
    parameters: &'static [&'static str],
    /// Whether the call decides on a row, so that false and null have the same effect.
    is_condition: bool,
    signature: Signature,
}

#[derive(Debug)]
struct RegionTest {
    region: Region,
    prepared: PreparedRegion,
    signature: Signature,
}

/// `west > east` wraps around the antimeridian.
pub(super) struct Bounds {
    pub west: f64,
    pub south: f64,
    pub east: f64,
    pub north: f64,
}

pub(super) fn create_geography_functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    FUNCTIONS.into_iter().map(|(name, parameters)| {
        Arc::new(
            GeographyFunction {
                name,
                parameters,
                is_condition: false,
                signature: Signature::variadic_any(Volatility::Immutable),
            }
            .into(),
        )
    })
}

/// Returns the region of a call that [`expand_geography_call`] created.
pub(super) fn find_region(call: &ScalarFunction) -> Option<&Region> {
    call.func.inner().downcast_ref::<RegionTest>().map(|test| &test.region)
}

/// Marks the calls that only `AND` and `OR` separate from the condition of a filter or a join.
pub(super) fn mark_geography_conditions(plan: &mut LogicalPlan) {
    let mut pending = match plan {
        LogicalPlan::Filter(node) => vec![&mut node.predicate],
        LogicalPlan::Join(node) if !node.null_aware => node.filter.iter_mut().collect(),
        _ => return,
    };
    while let Some(expr) = pending.pop() {
        match expr {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And | Operator::Or, right }) => {
                pending.extend([&mut **left, &mut **right])
            }
            Expr::ScalarFunction(call) => {
                if let Some(function) = call.func.inner().downcast_ref::<GeographyFunction>() {
                    call.func = Arc::new(GeographyFunction { is_condition: true, ..function.clone() }.into());
                }
            }
            _ => {}
        }
    }
}

/// Returns `None` unless `expr` calls a geography function. `evaluate` returns the value of a constant.
pub(super) fn expand_geography_call(
    expr: &Expr,
    schema: &DFSchema,
    evaluate: impl Fn(&Expr) -> Option<ScalarValue>,
) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let Some(function) = call.func.inner().downcast_ref::<GeographyFunction>() else { return Ok(None) };
    function.check_argument_count(call.args.len())?;
    let name = function.name;
    let lon = &call.args[0];
    let lat = &call.args[1];
    let get_number = |index: usize, min: f64, max: f64| {
        let value = evaluate(&call.args[index]).filter(|value| value.data_type().is_numeric());
        match value.and_then(|value| value.cast_to(&DataType::Float64).ok()) {
            Some(ScalarValue::Float64(Some(value))) if (min..=max).contains(&value) => Ok(value),
            _ => plan_err!(
                "{name}: {} is {}; pass a constant from {min} to {max}, and longitudes before latitudes",
                function.parameters[index],
                call.args[index].human_display()
            ),
        }
    };
    let get_point = |index| {
        Ok::<_, datafusion::common::DataFusionError>(Point {
            lon: get_number(index, -180.0, 180.0)?,
            lat: get_number(index + 1, -90.0, 90.0)?,
        })
    };
    let is_real = |coordinate: &Expr| coordinate.get_type(schema).is_ok_and(|it| it == DataType::Float32);
    let are_real = [lon, lat].map(is_real);
    let region = match name {
        "within_box" => {
            let corner = get_point(2)?;
            let east = get_number(4, -180.0, 180.0)?;
            let bounds =
                Bounds { west: corner.lon, south: corner.lat, east, north: get_number(5, corner.lat, 90.0)? };
            return Ok(Some(bounds.create_predicate(lon, lat, function.is_condition)));
        }
        "within_radius" => {
            // A `REAL` stands for the number that it was written as, and the center is rounded to it as in a comparison.
            let round_coordinate =
                |value: f64, is_real: bool| if is_real { widen_real(value as f32) } else { value };
            let Point { lon, lat } = get_point(2)?;
            let center =
                Point { lon: round_coordinate(lon, are_real[0]), lat: round_coordinate(lat, are_real[1]) };
            Region::Circle { center, radius_m: get_number(4, 0.0, f64::INFINITY)? }
        }
        _ => {
            let value = evaluate(&call.args[2]);
            if value.is_none() && call.args[2].get_type(schema)?.is_string() {
                return Ok(Some(create_polygon_test(
                    lon,
                    lat,
                    &call.args[2],
                    are_real,
                    function.is_condition,
                )));
            }
            let text =
                value.as_ref().and_then(|value| value.try_as_str()?).ok_or("it is not a string".to_owned());
            let rings = text
                .and_then(parse_polygon)
                .map_err(|cause| plan_datafusion_err!("{name}: wkt is invalid: {cause}"))?;
            Region::Polygon { rings, are_real }
        }
    };
    let convert_coordinate = |value: &Expr| match is_real(value) && matches!(region, Region::Circle { .. }) {
        true => call_function(WIDEN_REAL, vec![value.clone()]),
        false => cast(value.clone(), DataType::Float64),
    };
    let coordinates = [lon, lat].map(convert_coordinate).to_vec();
    let ranges = Bounds::for_region(&region).create_predicate(lon, lat, function.is_condition);
    let test = ScalarUDF::from(RegionTest {
        prepared: region.prepare(),
        region,
        signature: Signature::any(2, Volatility::Immutable),
    });
    Ok(Some(ranges.and(test.call(coordinates))))
}

impl Bounds {
    pub fn for_region(region: &Region) -> Self {
        let bounds = match region {
            Region::Circle { center, radius_m } => {
                let angle = radius_m / EARTH_RADIUS_M + MARGIN_DEGREES.to_radians();
                let half_width = if angle + center.lat.abs().to_radians() < FRAC_PI_2 {
                    (angle.sin() / center.lat.to_radians().cos()).min(1.0).asin().to_degrees()
                } else {
                    180.0
                };
                let south = center.lat - angle.to_degrees();
                let north = center.lat + angle.to_degrees();
                Self { west: center.lon - half_width, south, east: center.lon + half_width, north }
            }
            Region::Polygon { rings, .. } => {
                let empty = Self { west: f64::MAX, south: f64::MAX, east: f64::MIN, north: f64::MIN };
                rings.iter().flatten().fold(empty, |bounds, vertex| Self {
                    west: bounds.west.min(vertex.lon),
                    south: bounds.south.min(vertex.lat),
                    east: bounds.east.max(vertex.lon),
                    north: bounds.north.max(vertex.lat),
                })
            }
        };
        let west = bounds.west - MARGIN_DEGREES;
        let east = bounds.east + MARGIN_DEGREES;
        let wrap = |lon: f64| if lon.abs() <= 180.0 { lon } else { (lon + 180.0).rem_euclid(360.0) - 180.0 };
        let (west, east) = if east - west < 360.0 { (wrap(west), wrap(east)) } else { (-180.0, 180.0) };
        Self { west, south: bounds.south.max(-90.0), east, north: bounds.north.min(90.0) }
    }

    /// The longitudes 180 and -180 are one meridian. The result is null if a coordinate is, unless `is_condition`
    /// allows plain ranges, which prune best.
    fn create_predicate(&self, lon: &Expr, lat: &Expr, is_condition: bool) -> Expr {
        let create_range = |value: &Expr, low: f64, high: f64| value.clone().between(lit(low), lit(high));
        let (west, east) = match (self.west, self.east) {
            (-180.0, east) if east < 180.0 => (180.0, east),
            (west, 180.0) if west > -180.0 => (west, -180.0),
            edges => edges,
        };
        let longitudes = if west <= east {
            create_range(lon, west, east)
        } else {
            create_range(lon, west, 180.0).or(create_range(lon, -180.0, east))
        };
        let latitudes = create_range(lat, self.south, self.north);
        if is_condition {
            return longitudes.and(latitudes);
        }
        let lacks_only_longitude = lon.clone().is_null().and(lat.clone().is_not_null());
        longitudes.or(lat.clone().is_null()).and(latitudes.or(lacks_only_longitude))
    }
}

impl GeographyFunction {
    fn check_argument_count(&self, count: usize) -> Result<()> {
        if count != self.parameters.len() {
            return plan_err!(
                "{}({}) was called with {count} arguments",
                self.name,
                self.parameters.join(", ")
            );
        }
        Ok(())
    }
}

impl ScalarUDFImpl for GeographyFunction {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.check_argument_count(types.len())?;
        match types[..2].iter().find(|data_type| !data_type.is_numeric() && !data_type.is_null()) {
            Some(data_type) => {
                plan_err!("{}: a coordinate has type {data_type}; cast it to DOUBLE", self.name)
            }
            None => Ok(DataType::Boolean),
        }
    }

    fn invoke_with_args(&self, _call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("a call of {} was not expanded", self.name)
    }
}

impl PartialEq for RegionTest {
    fn eq(&self, other: &Self) -> bool {
        self.region == other.region
    }
}

/// No coordinate of a region is NaN.
impl Eq for RegionTest {}

impl Hash for RegionTest {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.region.get_vertex_count().hash(state);
    }
}

impl ScalarUDFImpl for RegionTest {
    fn name(&self) -> &str {
        "in_region"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (lon, lat) = (call.args[0].to_array(call.number_rows)?, call.args[1].to_array(call.number_rows)?);
        let verdicts =
            self.prepared.test_points(lon.as_primitive(), lat.as_primitive()).map_err(wrap_error)?;
        Ok(ColumnarValue::Array(Arc::new(verdicts)))
    }
}
