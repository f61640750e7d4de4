//! Scans a few rows at a time, so that a page can end inside a zone.
//!
//! A program may take milliseconds per row, and so seconds per zone. A page whose program the sandbox finds slow
//! is discarded and scanned again here. Its cursors then name a row, which keeps the later pages here too.

use std::time::{Duration, Instant};

use arrow::buffer::BooleanBuffer;
use restow_types::Result;

use crate::block_scan::BlockScan;
use crate::expression::evaluate::evaluate_conjuncts;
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
        &self,
        zone_list: &[usize],
        start_position: usize,
        page: &mut PageState,
    ) -> Result<Option<usize>> {
        let (mut slice_rows, mut has_advanced) = (MIN_SLICE_ROWS, false);
        for (position, &index) in zone_list.iter().enumerate().skip(start_position) {
            if has_advanced && page.is_full() {
                return Ok(Some(position));
            }
            let positions = self.reader.get_zone_rows(index);
            let row_count = positions.len();
            let mut zones = vec![Zone::new(index, position, &self.scan.columns, positions, self.row_id_base)];
            for predicate in &self.predicates {
                self.apply_predicate(predicate, &mut zones)?;
            }
            if let Some(zone) = zones.first_mut() {
                self.read_chunks(&mut [&mut *zone], &self.scan.residual_slots)?;
                self.read_chunks(&mut [&mut *zone], &self.scan.output_slots)?;
                let rows =
                    zone.get_selected_rows().map_or_else(|| (0..row_count as u32).collect(), <[u32]>::to_vec);
                let mut start = rows.partition_point(|row| Some(*row) < page.row_index);
                while start < rows.len() {
                    let (slice, start_time) = (start..rows.len().min(start + slice_rows), Instant::now());
                    self.scan_slice(
                        zone,
                        BooleanBuffer::collect_bool(rows.len(), |row| slice.contains(&row)),
                        page,
                    )?;
                    if start_time.elapsed() < SHORT_SLICE_DURATION {
                        slice_rows = MAX_SLICE_ROWS.min(slice_rows * 2);
                    }
                    start = slice.end;
                    if start < rows.len() && page.is_full() {
                        page.row_index = Some(rows[start]);
                        return Ok(Some(position));
                    }
                }
            }
            (page.row_index, has_advanced) = (Some(0), true);
            page.statistics.zones_read += 1;
            page.statistics.rows_scanned += row_count as u64;
        }
        Ok(None)
    }

    /// `is_in_slice` has one bit per selected row of `zone`.
    fn scan_slice(&self, zone: &Zone, is_in_slice: BooleanBuffer, page: &mut PageState) -> Result<()> {
        let mut slice = zone.clone();
        slice.retain_selected_rows(&is_in_slice);
        if !self.scan.residual.is_empty() {
            let rows = slice.decode_slots(&self.scan.residual_slots)?;
            slice.retain_selected_rows(&evaluate_conjuncts(&self.scan.residual, &rows)?);
        }
        if slice.get_selected_count() > 0 {
            page.add_zone(&slice)?;
        }
        Ok(())
    }
}
