//! `within_polygon` with polygons that are not constants, as in a join with a table of geofences.
//!
//! Each distinct text is parsed once, and then stands for its index in the call's set. A join computes that index and the
//! bounding box below it, so no pair of rows copies a text, and the boxes prune the other input's scan.

use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, Float64Array, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{cast as cast_array, partition};
use arrow::datatypes::{DataType, Float64Type, UInt32Type};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, exec_datafusion_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, Projection, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, cast,
};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use parking_lot::RwLock;
use restow_scan::{PreparedRegion, Region};

use super::geography::Bounds;
use super::polygon::parse_polygon;
use super::row_order::list_columns;
use super::wrap_error;
use crate::work_limits::{check_interruption, check_unreserved_memory};

/// Covers the rounding of a `REAL` coordinate.
const MARGIN_DEGREES: f64 = 1e-4;
/// An estimate of the memory of a prepared polygon.
const BYTES_PER_VERTEX: usize = 256;

/// The polygons that one call has met. Only this process has them.
#[derive(Debug, Default)]
struct PolygonSet {
    indices: HashMap<String, u32>,
    /// Each has its west, south, east and north.
    polygons: Vec<(PreparedRegion, [f64; 4])>,
    byte_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    /// Maps a text to its index.
    Prepare,
    /// Maps an index to one side of its bounding box.
    Bound(usize),
    /// Takes a longitude, a latitude and an index.
    Test,
}

#[derive(Debug)]
struct PolygonFunction {
    step: Step,
    set: Arc<RwLock<PolygonSet>>,
    are_real: [bool; 2],
    signature: Signature,
}

/// Moves the parts of a join's filter that read only a polygon into the input that has it.
#[derive(Debug)]
pub(super) struct PreparePolygonsBelowJoins;

/// Returns the expression of `within_polygon(lon, lat, text)`. With `is_condition`, it may be false in place of null.
pub(super) fn create_polygon_test(
    lon: &Expr,
    lat: &Expr,
    text: &Expr,
    are_real: [bool; 2],
    is_condition: bool,
) -> Expr {
    let set = Arc::<RwLock<PolygonSet>>::default();
    let call_step = |step, arguments| {
        let signature = Signature::variadic_any(Volatility::Immutable);
        ScalarUDF::from(PolygonFunction { step, set: set.clone(), are_real, signature }).call(arguments)
    };
    let [lon, lat] = [lon, lat].map(|value| cast(value.clone(), DataType::Float64));
    let index = call_step(Step::Prepare, vec![text.clone()]);
    let test = call_step(Step::Test, vec![lon.clone(), lat.clone(), index.clone()]);
    if !is_condition {
        return test;
    }
    let [west, south, east, north] =
        [0, 1, 2, 3].map(|side| call_step(Step::Bound(side), vec![index.clone()]));
    lon.between(west, east).and(lat.between(south, north)).and(test)
}

fn find_step(expr: &Expr) -> Option<Step> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.func.inner().downcast_ref::<PolygonFunction>().map(|function| function.step)
}

pub(super) fn is_polygon_step(expr: &Expr) -> bool {
    find_step(expr).is_some()
}

impl PolygonSet {
    fn add_polygon(&mut self, text: &str, are_real: [bool; 2]) -> Result<u32> {
        if let Some(index) = self.indices.get(text) {
            return Ok(*index);
        }
        check_interruption().map_err(wrap_error)?;
        let rings = parse_polygon(text).map_err(|cause| {
            exec_datafusion_err!("within_polygon: wkt \"{text:.40}\" is invalid: {cause}")
        })?;
        let region = Region::Polygon { rings, are_real };
        self.byte_count += text.len() + region.get_vertex_count() * BYTES_PER_VERTEX;
        check_unreserved_memory("the polygons of within_polygon", self.byte_count).map_err(wrap_error)?;
        let Bounds { west, south, east, north } = Bounds::for_region(&region);
        let (west, east) = (west - MARGIN_DEGREES, east + MARGIN_DEGREES);
        let is_wrapped = west + MARGIN_DEGREES > east - MARGIN_DEGREES || west <= -180.0 || east >= 180.0;
        let (west, east) = if is_wrapped { (-180.0, 180.0) } else { (west, east) };
        let index = self.polygons.len() as u32;
        self.polygons.push((region.prepare(), [west, south - MARGIN_DEGREES, east, north + MARGIN_DEGREES]));
        self.indices.insert(text.to_owned(), index);
        Ok(index)
    }

    fn test_points(
        &self,
        lon: &Float64Array,
        lat: &Float64Array,
        indices: &ArrayRef,
    ) -> Result<BooleanArray> {
        let mut verdicts = BooleanBufferBuilder::new(lon.len());
        for rows in partition(std::slice::from_ref(indices))?.ranges() {
            if indices.is_null(rows.start) {
                verdicts.append_n(rows.len(), false);
                continue;
            }
            let (region, _) = &self.polygons[indices.as_primitive::<UInt32Type>().value(rows.start) as usize];
            let [lon, lat] = [lon, lat].map(|values| values.slice(rows.start, rows.len()));
            verdicts.append_buffer(region.test_points(&lon, &lat).map_err(wrap_error)?.values());
        }
        let is_on_earth = |row| lon.value(row).abs() <= 180.0 && lat.value(row).abs() <= 90.0;
        let verdicts = &verdicts.finish() & &BooleanBuffer::collect_bool(lon.len(), is_on_earth);
        let nulls = NullBuffer::union(lon.nulls(), lat.nulls());
        Ok(BooleanArray::new(verdicts, NullBuffer::union(nulls.as_ref(), indices.nulls())))
    }
}

impl PartialEq for PolygonFunction {
    fn eq(&self, other: &Self) -> bool {
        self.step == other.step && Arc::ptr_eq(&self.set, &other.set)
    }
}

impl Eq for PolygonFunction {}

impl Hash for PolygonFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.step.hash(state);
    }
}

impl ScalarUDFImpl for PolygonFunction {
    fn name(&self) -> &str {
        match self.step {
            Step::Prepare => "prepare_polygon",
            Step::Bound(side) => ["polygon_west", "polygon_south", "polygon_east", "polygon_north"][side],
            Step::Test => "in_polygon",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(match self.step {
            Step::Prepare => DataType::UInt32,
            Step::Bound(_) => DataType::Float64,
            Step::Test => DataType::Boolean,
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = ColumnarValue::values_to_arrays(&call.args)?;
        let results: ArrayRef = match self.step {
            Step::Prepare => {
                let texts = cast_array(&arguments[0], &DataType::Utf8View)?;
                let mut set = self.set.write();
                let add_text =
                    |text: Option<&str>| text.map(|it| set.add_polygon(it, self.are_real)).transpose();
                Arc::new(texts.as_string_view().iter().map(add_text).collect::<Result<UInt32Array>>()?)
            }
            Step::Bound(side) => {
                let set = self.set.read();
                let indices = arguments[0].as_primitive::<UInt32Type>().iter();
                Arc::new(
                    indices
                        .map(|index| Some(set.polygons[index? as usize].1[side]))
                        .collect::<Float64Array>(),
                )
            }
            Step::Test => {
                let [lon, lat] = [0, 1].map(|index| arguments[index].as_primitive::<Float64Type>());
                Arc::new(self.set.read().test_points(lon, lat, &arguments[2])?)
            }
        };
        Ok(match call.args.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_))) {
            true => ColumnarValue::Scalar(datafusion::common::ScalarValue::try_from_array(&results, 0)?),
            false => ColumnarValue::Array(results),
        })
    }
}

impl OptimizerRule for PreparePolygonsBelowJoins {
    fn name(&self) -> &str {
        "prepare_polygons_below_joins"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Join(mut join) = plan else { return Ok(Transformed::no(plan)) };
        let mut added_columns = [Vec::new(), Vec::new()];
        let move_step = |expr: Expr| {
            let has_columns = |input: &&Arc<LogicalPlan>| {
                expr.any_column_refs()
                    && expr.column_refs().iter().all(|column| input.schema().has_column(column))
            };
            let is_movable = find_step(&expr).is_some_and(|step| step != Step::Test) && !expr.is_volatile();
            let Some(side) =
                is_movable.then(|| [&join.left, &join.right].iter().position(has_columns)).flatten()
            else {
                return Ok(Transformed::no(expr));
            };
            let name = config.alias_generator().next("Polygon");
            added_columns[side].push(expr.alias(&name));
            Ok(Transformed::new(Column::from_name(name).into(), true, TreeNodeRecursion::Jump))
        };
        let filter = join.filter.take().map(|filter| filter.transform_down(move_step)).transpose()?;
        join.filter = filter.map(|filter| filter.data);
        if added_columns.iter().all(Vec::is_empty) {
            return Ok(Transformed::no(LogicalPlan::Join(join)));
        }
        for (input, added) in [&mut join.left, &mut join.right].into_iter().zip(added_columns) {
            if !added.is_empty() {
                let columns = [list_columns(input.schema()), added].concat();
                *input = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, input.clone())?));
            }
        }
        let columns = list_columns(&join.schema);
        let input = Arc::new(LogicalPlan::Join(join).recompute_schema()?);
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, input)?)))
    }
}
