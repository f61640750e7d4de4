//! Scans a few rows at a time, so that a page can end inside a zone.
//!
//! A program may take milliseconds per row, and so seconds per zone. A page whose program the sandbox finds slow
//! is discarded and scanned again here. Its cursors then name a row, which keeps the later pages here too.

use std::time::{Duration, Instant};

use restow_format::Bitmask;
use restow_types::Result;

use crate::block_scan::BlockScan;
use crate::scanner::PageState;
use crate::zone::Zone;

const MIN_SLICE_ROWS: usize = 2;
/// Bounds a page's overrun if quick rows are followed by the slowest possible ones.
const MAX_SLICE_ROWS: usize = 64;
/// A slice that takes less is followed by a larger one.
const SHORT_SLICE_DURATION: Duration = Duration::from_millis(1);

impl BlockScan<'_> {
    /// Like [`Self::scan_zones`], from `page.row_index` of the first zone. Leaves the row to resume at there.
    pub fn scan_zones_in_slices(
        &mut self,
        zone_list: &[usize],
        start_position: usize,
        page: &mut PageState,
    ) -> Result<Option<usize>> {
        let mut slice_rows = MIN_SLICE_ROWS;
        let mut has_advanced = false;
        for (position, &index) in zone_list.iter().enumerate().skip(start_position) {
            if has_advanced && page.is_full() {
                return Ok(Some(position));
            }
            let row_count = self.columns.get_zone_rows(index).len();
            let first_row = page.row_index.unwrap_or(0);
            let mut zones = vec![self.create_zone(index, position)];
            self.columns.release_chunks(index);
            self.apply_predicates(&mut zones, &mut page.selectivity)?;
            if let Some(zone) = zones.first() {
                let rows = zone.map_selected_rows(|row| row as u32);
                let mut start = rows.partition_point(|row| Some(*row) < page.row_index);
                while start < rows.len() {
                    let slice = start..rows.len().min(start + slice_rows);
                    let start_time = Instant::now();
                    let is_in_slice = |row| (rows[slice.start]..=rows[slice.end - 1]).contains(&row);
                    self.scan_slice(zone, Bitmask::from_values(&rows, is_in_slice), page)?;
                    if start_time.elapsed() < SHORT_SLICE_DURATION {
                        slice_rows = MAX_SLICE_ROWS.min(slice_rows * 2);
                    }
                    start = slice.end;
                    if start < rows.len() && page.is_full() {
                        page.row_index = Some(rows[start]);
                        page.statistics.rows_scanned += u64::from(rows[start] - first_row);
                        return Ok(Some(position));
                    }
                }
            }
            page.row_index = Some(0);
            has_advanced = true;
            page.statistics.zones_read += 1;
            page.statistics.rows_scanned += (row_count as u64).saturating_sub(first_row.into());
        }
        Ok(None)
    }

    /// `is_in_slice` has one bit per selected row of `zone`.
    fn scan_slice(&mut self, zone: &Zone, is_in_slice: Bitmask, page: &mut PageState) -> Result<()> {
        let mut slices = vec![zone.clone()];
        slices[0].retain_selected_rows(&is_in_slice, 0);
        if !self.scan.residual.is_empty() {
            self.apply_residual(&mut slices, page)?;
        }
        self.output_zones(&slices, page).map(drop)
    }
}
