//! Projects the zones of a container on two columns, with the number of recorded queries that overlap each.

use arrow::array::AsArray;
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use restow_format::DataBlockReader;
use restow_rewrite::ContainerView;
use restow_types::{
    Column, ColumnId, ColumnStatistics, ColumnType, Error, IndexDefinition, KeyInterval, QuerySample, Result,
    TimeUnit, Value,
};
use serde::Serialize;

use crate::workload::{Query, prepare_queries};

/// Zones are listed for the first blocks, until either limit is reached. A block takes two reads.
const MAX_ZONE_COUNT: usize = 20_000;
const MAX_OPENED_BLOCK_COUNT: usize = 256;
/// Past this, a zone with a NaN or an infinity keeps that value as its bound.
const MAX_DECODED_CHUNK_COUNT: usize = 256;

#[derive(Clone, Debug, Serialize)]
pub struct LayoutMap {
    /// The names of the columns on the horizontal and the vertical axis.
    pub axes: [String; 2],
    /// The decayed number of recorded queries.
    pub query_count: f64,
    pub blocks: Vec<MapCell>,
    /// The zones of the first `opened_block_count` blocks.
    pub zones: Vec<MapCell>,
    pub opened_block_count: usize,
    /// The blocks that are left out, because they have no value on an axis.
    pub hidden_block_count: usize,
    /// Such zones, in `counted_block_count` blocks. Those are the opened blocks and the first hidden ones.
    pub hidden_zone_count: usize,
    pub counted_block_count: usize,
}

/// A data block or a zone. One whose values on an axis are all null is left out.
#[derive(Clone, Debug, Serialize)]
pub struct MapCell {
    /// The least and greatest x, then y. Dates and timestamps are in milliseconds since the Unix epoch.
    pub bounds: [[f64; 2]; 2],
    pub row_count: u64,
    /// The decayed number of recorded queries that the cell's bounds, on all columns, do not exclude.
    pub heat: f64,
}

/// Returns the factor from a stored value to a coordinate, or `None` for a type that cannot be an axis.
pub fn get_coordinate_scale(column_type: &ColumnType) -> Option<f64> {
    Some(match column_type {
        ColumnType::Boolean | ColumnType::String | ColumnType::Binary => return None,
        ColumnType::Decimal { scale, .. } => 10f64.powi(-i32::from(*scale)),
        ColumnType::Date => 86_400e3,
        ColumnType::Timestamp { unit: TimeUnit::Second, .. } => 1e3,
        ColumnType::Timestamp { unit: TimeUnit::Microsecond, .. } => 1e-3,
        ColumnType::Timestamp { unit: TimeUnit::Nanosecond, .. } => 1e-6,
        _ => 1.0,
    })
}

/// Returns the coordinates of the least and the greatest value.
pub fn convert_bounds(column: &Column, statistics: &ColumnStatistics) -> Option<[f64; 2]> {
    let scale = get_coordinate_scale(&column.column_type)?;
    let convert_value = |value: &Option<Value>| match value.as_ref()? {
        Value::Int(value) => Some(*value as f64 * scale),
        Value::UInt(value) => Some(*value as f64 * scale),
        Value::Decimal(value) => Some(*value as f64 * scale),
        Value::Float(value) => Some(*value),
        Value::Boolean(_) | Value::Bytes(_) => None,
    };
    Some([convert_value(&statistics.min)?, convert_value(&statistics.max)?])
}

/// Returns the coordinates of the part of an ordered axis's `interval` that is within `statistics`, if there is one.
pub fn convert_key_interval(
    column: &Column,
    statistics: &ColumnStatistics,
    interval: KeyInterval,
) -> Option<[f64; 2]> {
    let (min, max) = statistics.min.as_ref().zip(statistics.max.as_ref())?;
    let start = interval.min.max(min.get_coarse_key());
    let end = interval.max.min(max.get_coarse_key());
    let convert_key = |key: i64| match min {
        Value::Float(_) => Value::Float(f64::from_bits((key ^ ((key >> 63) & i64::MAX)) as u64)),
        Value::UInt(_) => Value::UInt((key ^ i64::MIN) as u64),
        _ => Value::Int(key),
    };
    let bounds =
        ColumnStatistics { null_count: 0, min: Some(convert_key(start)), max: Some(convert_key(end)) };
    convert_bounds(column, &bounds).filter(|_| start <= end)
}

/// Prefers the columns of a quad-tree, then those of `kd_tree_columns`, the most tested ones, and floats.
fn choose_axes<'a>(
    view: &ContainerView<'a>,
    queries: &[Query],
    kd_tree_columns: &[ColumnId],
) -> Result<[&'a Column; 2]> {
    let tree_columns = view.manifest.iter_index_blocks().find_map(|(_, index)| match index.definition {
        IndexDefinition::QuadTree { x, y } => Some([x, y]),
        _ => None,
    });
    let columns = view.schema.columns.iter();
    let mut columns: Vec<_> =
        columns.filter(|column| get_coordinate_scale(&column.column_type).is_some()).collect();
    columns.sort_by_cached_key(|column| {
        let tests = queries.iter().filter(|query| query.find_set(column.id).is_some());
        std::cmp::Reverse((
            tree_columns.is_some_and(|ids| ids.contains(&column.id)),
            kd_tree_columns.contains(&column.id),
            tests.map(|query| query.weight).sum::<f64>().ceil() as u64,
            matches!(column.column_type, ColumnType::Float32 | ColumnType::Float64),
        ))
    });
    match columns[..] {
        [] => {
            Err(Error::invalid_input("a map needs a numeric, date or timestamp column; the table has none"))
        }
        [column] => Ok([column, column]),
        [x, y, ..] if x.name.to_ascii_lowercase().starts_with("lat") => Ok([y, x]),
        [x, y, ..] => Ok([x, y]),
    }
}

/// Reads the footers and zone bounds of blocks, and chunks whose bounds are not finite. Without `axis_names`, it chooses the axes.
pub fn create_layout_map(
    view: &ContainerView,
    samples: &[QuerySample],
    axis_names: Option<&[String; 2]>,
    kd_tree_columns: &[ColumnId],
) -> Result<LayoutMap> {
    let queries = prepare_queries(view.schema, samples);
    let axes = match axis_names {
        Some([x, y]) => [view.schema.find_column(x)?, view.schema.find_column(y)?],
        None => choose_axes(view, &queries, kd_tree_columns)?,
    };
    if let Some(column) = axes.iter().find(|column| get_coordinate_scale(&column.column_type).is_none()) {
        return Err(Error::invalid_input(format!(
            "column {:?} has type {}; an axis needs a number, a date or a timestamp",
            column.name, column.column_type
        )));
    }
    let mut map = LayoutMap {
        axes: axes.map(|column| column.name.clone()),
        query_count: queries.iter().map(|query| query.weight).sum(),
        blocks: Vec::new(),
        zones: Vec::new(),
        opened_block_count: 0,
        hidden_block_count: 0,
        hidden_zone_count: 0,
        counted_block_count: 0,
    };
    let mut chunk_budget = MAX_DECODED_CHUNK_COUNT;
    for (block, data) in view.manifest.iter_data_blocks() {
        let bounds = axes.map(|column| convert_bounds(column, &*data.statistics.get_column(column.id)?));
        let [Some(x), Some(y)] = bounds else {
            map.hidden_block_count += 1;
            if map.counted_block_count < MAX_OPENED_BLOCK_COUNT {
                map.counted_block_count += 1;
                map.hidden_zone_count += view.open_data_block(block)?.get_zone_count();
            }
            continue;
        };
        let queries: Vec<_> = queries.iter().filter(|query| query.may_match(&data.statistics)).collect();
        let heat = queries.iter().map(|query| query.weight).sum();
        map.blocks.push(MapCell { bounds: [x, y], row_count: data.statistics.row_count, heat });
        if map.zones.len() < MAX_ZONE_COUNT && map.opened_block_count < MAX_OPENED_BLOCK_COUNT {
            let reader = view.open_data_block(block)?;
            let zones = list_zones(&reader, axes, &queries, &mut chunk_budget)?;
            map.counted_block_count += 1;
            map.hidden_zone_count += reader.get_zone_count() - zones.len();
            map.zones.extend(zones);
            map.opened_block_count += 1;
        }
    }
    Ok(map)
}

fn list_zones(
    reader: &DataBlockReader,
    axes: [&Column; 2],
    queries: &[&Query],
    chunk_budget: &mut usize,
) -> Result<Vec<MapCell>> {
    let mut columns: Vec<_> = queries.iter().flat_map(|query| &query.sets).map(|(id, _)| *id).collect();
    columns.extend(axes.map(|column| column.id));
    columns.sort_unstable();
    columns.dedup();
    reader.load_columns(&columns)?;
    let mut heats = vec![0.0; reader.get_zone_count()];
    for query in queries {
        let mut zones = BooleanBuffer::new_set(heats.len());
        for (column, set) in &query.sets {
            if let Some(statistics) = reader.get_zone_statistics(*column)? {
                zones &= &statistics.find_overlapping_zones(set);
            }
        }
        zones.set_indices().for_each(|zone| heats[zone] += query.weight);
    }
    let (Some(x), Some(y)) =
        (reader.get_zone_statistics(axes[0].id)?, reader.get_zone_statistics(axes[1].id)?)
    else {
        return Ok(Vec::new());
    };
    let mut cells = Vec::new();
    for (zone, heat) in heats.into_iter().enumerate() {
        let mut bounds =
            [convert_bounds(axes[0], &x.get_zone(zone)), convert_bounds(axes[1], &y.get_zone(zone))];
        for (interval, column) in bounds.iter_mut().zip(axes) {
            if *chunk_budget > 0 && interval.is_some_and(|values| !values.into_iter().all(f64::is_finite)) {
                *chunk_budget -= 1;
                *interval = read_finite_bounds(reader, zone, column.id)?;
            }
        }
        if let [Some(x), Some(y)] = bounds {
            cells.push(MapCell { bounds: [x, y], row_count: reader.get_zone_rows(zone).len() as u64, heat });
        }
    }
    Ok(cells)
}

/// Returns `None` if the float column has no finite value in `zone`.
fn read_finite_bounds(reader: &DataBlockReader, zone: usize, column: ColumnId) -> Result<Option<[f64; 2]>> {
    let Some(chunk) = reader.read_chunks(&[(zone, column)])?.pop().flatten() else { return Ok(None) };
    let values = cast(&chunk.decode_all()?, &DataType::Float64).map_err(Error::internal)?;
    let finite_values =
        values.as_primitive::<Float64Type>().iter().flatten().filter(|value| value.is_finite());
    Ok(finite_values
        .map(|value| [value; 2])
        .reduce(|[min, max], [value, _]| [min.min(value), max.max(value)]))
}
