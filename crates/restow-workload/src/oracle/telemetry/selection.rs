//! The parts of the map that some window covers. No other row is generated in full.

use std::collections::HashMap;

use crate::telemetry::MAX_POSITION_ERROR;
use crate::workload::Window;

pub const CHUNK_ROWS: usize = 256;
const CELLS_PER_DEGREE: f64 = 4.0;
const COLUMN_COUNT: usize = 360 * CELLS_PER_DEGREE as usize + 1;
const ROW_COUNT: usize = 180 * CELLS_PER_DEGREE as usize + 1;

#[derive(Clone, Copy)]
struct Area {
    min_lat: f64,
    max_lat: f64,
    min_lon: f64,
    max_lon: f64,
}

pub struct Selection {
    /// For each cell of a grid, an index into `area_lists`.
    cells: Vec<u32>,
    /// The areas that overlap a cell. The first list is empty.
    area_lists: Vec<Vec<Area>>,
}

/// The conversion saturates at 0, so every latitude has a row and the rows keep their order.
fn find_row(lat: f64) -> usize {
    (((lat + 90.0) * CELLS_PER_DEGREE) as u32 as usize).min(ROW_COUNT - 1)
}

fn find_column(lon: f64) -> usize {
    (((lon + 180.0) * CELLS_PER_DEGREE) as u32 as usize).min(COLUMN_COUNT - 1)
}

/// Returns a key that is equal only for windows of a similar size and position.
pub fn compute_area_key(window: &Window) -> (i64, i64, i32) {
    let side = (window.max_lat - window.min_lat).max(window.max_lon - window.min_lon);
    let level = side.max(MAX_POSITION_ERROR).log2().floor();
    let quantize = |min: f64, max: f64| ((min + max) / 2.0 / level.exp2()).floor() as i64;
    (quantize(window.min_lat, window.max_lat), quantize(window.min_lon, window.max_lon), level as i32)
}

impl Selection {
    /// Windows with the same key are merged into their bounding box.
    pub fn new<'a>(windows: impl Iterator<Item = ((i64, i64, i32), &'a Window)>) -> Self {
        let mut areas = HashMap::<_, Area>::new();
        for (key, &Window { min_lat, max_lat, min_lon, max_lon, .. }) in windows {
            let area = areas.entry(key).or_insert(Area { min_lat, max_lat, min_lon, max_lon });
            area.min_lat = area.min_lat.min(min_lat - MAX_POSITION_ERROR);
            area.max_lat = area.max_lat.max(max_lat + MAX_POSITION_ERROR);
            area.min_lon = area.min_lon.min(min_lon - MAX_POSITION_ERROR);
            area.max_lon = area.max_lon.max(max_lon + MAX_POSITION_ERROR);
        }
        let mut selection = Self { cells: vec![0; ROW_COUNT * COLUMN_COUNT], area_lists: vec![Vec::new()] };
        for area in areas.into_values() {
            for row in find_row(area.min_lat)..=find_row(area.max_lat) {
                for column in find_column(area.min_lon)..=find_column(area.max_lon) {
                    let list_index = &mut selection.cells[row * COLUMN_COUNT + column];
                    if *list_index == 0 {
                        *list_index = selection.area_lists.len() as u32;
                        selection.area_lists.push(Vec::new());
                    }
                    selection.area_lists[*list_index as usize].push(area);
                }
            }
        }
        selection
    }

    /// Yields the index of each of up to [`CHUNK_ROWS`] estimated positions whose row can be in one of the windows.
    pub fn iter_selected(&self, positions: &[(f64, f64)]) -> impl Iterator<Item = usize> {
        // This loop has no branch, so its cache misses overlap.
        let mut candidates = [(0, 0); CHUNK_ROWS];
        let mut candidate_count = 0;
        for (index, &(lat, lon)) in positions.iter().enumerate() {
            let list_index = self.cells[find_row(lat) * COLUMN_COUNT + find_column(lon)];
            candidates[candidate_count % CHUNK_ROWS] = (index as u32, list_index);
            candidate_count += usize::from(list_index != 0);
        }
        // A device stays at a depot for many rounds, and depots are in the cells with the most areas.
        let mut previous_position = (f64::NAN, f64::NAN);
        let mut is_selected = false;
        candidates.into_iter().take(candidate_count).filter_map(move |(index, list_index)| {
            let (lat, lon) = positions[index as usize];
            if (lat, lon) != previous_position {
                previous_position = (lat, lon);
                is_selected = self.area_lists[list_index as usize].iter().any(|area| {
                    (area.min_lat <= lat)
                        & (lat <= area.max_lat)
                        & (area.min_lon <= lon)
                        & (lon <= area.max_lon)
                });
            }
            is_selected.then_some(index as usize)
        })
    }
}
