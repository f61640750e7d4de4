//! Scans the zones of one data block, covering index block or [`crate::ArrayTarget`].
//!
//! Zones are processed in groups, one step at a time: each predicate, the residual conjuncts, then the
//! output. A step loads, with one call to the source, only the chunks of zones that still have selected rows.

use std::sync::Arc;
use std::time::Instant;

use restow_format::{Bitmask, DeletedRows};
use restow_types::{ContentHash, Result};

use crate::CompiledScan;
use crate::block_columns::BlockColumns;
use crate::columns::{ColumnList, ROW_ID_SLOT, Slot};
use crate::expression::evaluate::Evaluator;
use crate::filter_cache::{EmptyZones, FilterCache, MIN_CACHED_ZONE_COUNT};
use crate::index_lookup::IndexedRows;
use crate::interruption::check_interruption;
use crate::predicate::Predicate;
use crate::scanner::PageState;
use crate::selectivity::Selectivity;
use crate::zone::{Zone, ZoneIndexes};
use crate::zone_pruning::{ZoneBounds, retain_undecided_zones, retain_zones};

/// Amortizes a call to the source, while a group's chunks still fit the L2 cache.
const MAX_GROUP_ROWS: usize = 1 << 16;
const MAX_GROUP_ZONES: usize = 64;
/// Of this many zones or fewer, the output columns are requested from the disk and the cache before the filter has run.
const MAX_SPECULATIVE_ZONES: usize = 16;

pub(crate) struct BlockScan<'a> {
    pub scan: &'a CompiledScan,
    pub predicates: Vec<&'a Predicate>,
    /// `None` if the block has none of them.
    deleted_rows: Option<&'a DeletedRows>,
    /// With the hash of the block.
    filter_cache: Option<(&'a FilterCache, ContentHash)>,
    indexed_rows: Option<&'a IndexedRows>,
    pub columns: BlockColumns<'a>,
}

impl<'a> BlockScan<'a> {
    pub fn new(
        scan: &'a CompiledScan,
        columns: BlockColumns<'a>,
        predicates: Vec<&'a Predicate>,
        deleted_rows: Option<&'a DeletedRows>,
        filter_cache: Option<(&'a FilterCache, ContentHash)>,
    ) -> Self {
        Self { scan, predicates, deleted_rows, filter_cache, indexed_rows: None, columns }
    }

    /// The index already skips the zones that the filter cache would.
    pub fn restrict_to_rows(&mut self, rows: &'a IndexedRows) {
        self.indexed_rows = Some(rows);
        self.filter_cache = None;
    }

    fn get_read_columns(&self) -> &'a ColumnList {
        self.scan.get_block_columns(self.deleted_rows.is_some())
    }

    fn is_indexed_test(&self, predicate: &Predicate) -> bool {
        self.indexed_rows
            .zip(predicate.as_test())
            .is_some_and(|(rows, test)| Arc::ptr_eq(&rows.set, &test.set))
    }

    pub fn create_zone(&self, index: usize, list_position: usize) -> Zone {
        let mut zone = Zone::new(index, list_position, self.columns.get_zone_rows(index));
        if let Some(rows) = self.indexed_rows
            && let Some(selection) = rows.find_selection(index, zone.positions.len())
        {
            zone.retain_rows(selection);
            zone.is_selected_by_index = rows.is_exact;
        }
        zone
    }

    /// Scans the zones from `start_position` of the zone list, and returns the position at which the page
    /// became full, or `None` at the end.
    pub fn scan_zones(self, start_position: usize, page: &mut PageState) -> Result<Option<usize>> {
        let zones = self.list_zones()?;
        self.scan_listed_zones(&zones, start_position, page)
    }

    /// Like [`Self::scan_zones`], for the result of [`Self::list_zones`].
    pub fn scan_listed_zones(
        mut self,
        zones: &[usize],
        start_position: usize,
        page: &mut PageState,
    ) -> Result<Option<usize>> {
        if start_position == 0 && !page.is_inside_zone() {
            page.statistics.zones_pruned += (self.columns.get_zone_count() - zones.len()) as u64;
        }
        if zones.is_empty() {
            return Ok(None);
        }
        if let Some(reader) = self.columns.get_reader() {
            reader.load_chunk_locations(&self.get_read_columns().ids)?;
        }
        if page.row_index.is_some() {
            return self.scan_zones_in_slices(zones, start_position, page);
        }
        let empty_zones = self.find_empty_zones(zones.len());
        self.plan_read_ahead(zones.get(start_position..).unwrap_or_default());
        let mut position = start_position;
        let max_length = (MAX_GROUP_ROWS / self.columns.get_zone_rows(zones[0]).len()).min(MAX_GROUP_ZONES);
        // The first zones of a top-k scan tighten the bound that prunes the others.
        let mut group_length = if self.scan.get_prunable_top_k().is_some() { 1 } else { max_length };
        while position < zones.len() {
            if position > start_position {
                if page.is_full() {
                    return Ok(Some(position));
                }
                self.columns.release_chunks(zones[position]);
            }
            let end = zones.len().min(position + group_length);
            position = self.scan_group(&zones[..end], position, empty_zones.as_deref(), page)?;
            group_length = max_length.min(group_length * 2);
        }
        Ok(None)
    }

    fn plan_read_ahead(&mut self, zones: &[usize]) {
        let scan = self.scan;
        // A top-k scan skips most of its zones, and the only zone of a block is about one disk request.
        if scan.get_prunable_top_k().is_none() && self.columns.get_zone_count() > 1 {
            let is_output_likely = zones.len() <= MAX_SPECULATIVE_ZONES || scan.filter_columns.is_empty();
            self.columns.plan_read_ahead(
                if is_output_likely { &self.get_read_columns().ids } else { &scan.filter_columns },
                zones,
            );
        }
    }

    fn find_empty_zones(&self, listed_zone_count: usize) -> Option<Arc<EmptyZones>> {
        let (cache, block_hash) = self.filter_cache?;
        if listed_zone_count < MIN_CACHED_ZONE_COUNT && self.scan.residual.is_empty() {
            return None;
        }
        let key = (self.scan.filter_identity.as_ref()?.get_hash(), block_hash, self.columns.row_id_base);
        Some(cache.get_or_create(key, self.columns.get_zone_count()))
    }

    /// Returns the zones to scan.
    ///
    /// Cursors refer to this list, so it does not depend on the top-k bound.
    pub fn list_zones(&self) -> Result<Vec<usize>> {
        let zone_count = self.columns.get_zone_count();
        let row_id_base = self.columns.row_id_base;
        // The only zone of a block has the bounds of the block, which the access path has tested.
        let Some(reader) = self.columns.get_reader().filter(|_| self.scan.use_pruning && zone_count > 1)
        else {
            return Ok((0..zone_count).collect());
        };
        let mut candidates = Bitmask::new_filled(zone_count, self.indexed_rows.is_none());
        match self.indexed_rows {
            Some(IndexedRows { rows, .. }) => {
                let zones = rows.iter().map(|source| source.zone as usize);
                zones.filter(|zone| *zone < zone_count).for_each(|zone| candidates.set_bit(zone, true));
            }
            None => reader.load_columns(&self.scan.filter_columns)?,
        }
        for predicate in self.predicates.iter().filter(|predicate| !self.is_indexed_test(predicate)) {
            retain_zones(reader, row_id_base, predicate, &mut candidates)?;
            if candidates.count_set_bits() == 0 {
                return Ok(Vec::new());
            }
        }
        let mut zones = candidates.map_set_bits(|zone| zone);
        if let Some(top_k) = self.scan.get_prunable_top_k() {
            let bounds = ZoneBounds::load(reader, top_k.get_first_column(), row_id_base)?;
            zones.sort_by_cached_key(|zone| top_k.rank_statistics(&bounds.get_statistics(*zone)));
        }
        Ok(zones)
    }

    /// Scans `zone_list[start..]`. Returns the position after the last zone scanned, which is above `start`.
    fn scan_group(
        &mut self,
        zone_list: &[usize],
        start: usize,
        empty_zones: Option<&EmptyZones>,
        page: &mut PageState,
    ) -> Result<usize> {
        let bound = page.output.get_bound_predicate().cloned();
        let mut bound_zones = None;
        if let Some((bound, reader)) = bound.as_ref().zip(self.columns.get_reader()) {
            let candidates = bound_zones.insert(Bitmask::new_filled(reader.get_zone_count(), true));
            retain_zones(reader, self.columns.row_id_base, bound, candidates)?;
        }
        let mut zones = Vec::with_capacity(zone_list.len() - start);
        let mut read_flags = [false; MAX_GROUP_ZONES];
        for (position, &index) in (start..).zip(&zone_list[start..]) {
            if bound_zones.as_ref().is_none_or(|zones| zones.get_bit(index))
                && empty_zones.is_none_or(|zones| !zones.contains(index))
            {
                zones.push(self.create_zone(index, position));
                read_flags[position - start] = true;
            }
        }
        let zone_count = zones.len();
        if zone_count <= MAX_SPECULATIVE_ZONES && page.selectivity.is_match_likely() {
            let indexes = ZoneIndexes::from_iter(zones.iter().map(|zone| zone.index));
            self.columns.take_cached_chunks(&self.get_read_columns().slots, &indexes)?;
        }
        let start_time = Instant::now();
        // A bound soon rejects nearly every row, so it goes first.
        if let Some(bound) = &bound {
            self.apply_predicate(bound, &mut zones, None)?;
        }
        let masked_zones = self.apply_predicates(&mut zones, &mut page.selectivity)?;
        page.selectivity.record_zones(zone_count, zones.len());
        // The next page would repeat the predicates for the zones that this one leaves.
        let filter_end_time = Instant::now();
        page.min_end_time = Some(filter_end_time + (filter_end_time - start_time));
        let mut end = zone_list.len();
        if !self.scan.residual.is_empty() {
            end = self.apply_residual(&mut zones, page)?.unwrap_or(end);
        }
        // A top-k bound, a row count limit or a deletion may have rejected rows that the filter itself matches.
        let is_filter_alone = bound.is_none() && self.predicates.len() == self.scan.predicates.len();
        if let Some(empty_zones) = empty_zones.filter(|_| is_filter_alone) {
            let mut matching = zones.iter().map(|zone| zone.index).peekable();
            let is_empty =
                |zone: &&usize| matching.next_if_eq(*zone).is_none() && !masked_zones.contains(zone);
            zone_list[start..end].iter().filter(is_empty).for_each(|zone| empty_zones.insert(*zone));
        }
        end = self.output_zones(&zones, page)?.unwrap_or(end);
        page.min_end_time = None;
        for (zone, is_read) in zone_list[start..end].iter().zip(read_flags) {
            if is_read {
                page.statistics.zones_read += 1;
                page.statistics.rows_scanned += self.columns.get_zone_rows(*zone).len() as u64;
            } else {
                page.statistics.zones_pruned += 1;
            }
        }
        Ok(end)
    }

    /// Deselects the deleted rows too, so no residual conjunct sees them. Removes the zones in which no row remains.
    /// Returns the zones in which a deleted row has passed the predicates.
    pub fn apply_predicates(
        &mut self,
        zones: &mut Vec<Zone>,
        selectivity: &mut Selectivity,
    ) -> Result<ZoneIndexes> {
        selectivity.sort_predicates(&mut self.predicates, &self.scan.columns);
        (0..self.predicates.len())
            .try_for_each(|index| self.apply_predicate(self.predicates[index], zones, Some(selectivity)))?;
        let mut masked_zones = ZoneIndexes::new();
        let Some(deleted_rows) = self.deleted_rows else { return Ok(masked_zones) };
        self.load_chunks(&[ROW_ID_SLOT], zones)?;
        for index in 0..zones.len() {
            zones.get(index + 1).inspect(|next| self.prefetch_selection(&[ROW_ID_SLOT], next));
            let zone = &mut zones[index];
            let selected_count = zone.get_selected_count();
            self.columns.deselect_rows(deleted_rows, zone)?;
            masked_zones.extend((zone.get_selected_count() < selected_count).then_some(zone.index));
        }
        zones.retain(|zone| zone.get_selected_count() > 0);
        Ok(masked_zones)
    }

    fn apply_predicate(
        &mut self,
        predicate: &Predicate,
        zones: &mut Vec<Zone>,
        mut selectivity: Option<&mut Selectivity>,
    ) -> Result<()> {
        check_interruption()?;
        let is_indexed_test = self.is_indexed_test(predicate);
        let untested_zones = zones.iter().filter(|zone| !(is_indexed_test && zone.is_selected_by_index));
        let mut undecided: ZoneIndexes = untested_zones.map(|zone| zone.index).collect();
        if undecided.is_empty() {
            return Ok(());
        }
        if let Some(reader) = self.columns.get_reader().filter(|_| self.scan.use_pruning) {
            retain_undecided_zones(reader, self.columns.row_id_base, predicate, &mut undecided)?;
        }
        let slots = predicate.list_slots();
        self.columns.load_chunks(&slots, &undecided)?;
        undecided.first().inspect(|zone| self.columns.prefetch_chunks(&slots, **zone, None));
        let mut undecided = undecided.iter().copied().peekable();
        for zone in zones.iter_mut() {
            if undecided.next_if_eq(&zone.index).is_some() {
                undecided.peek().inspect(|next| self.columns.prefetch_chunks(&slots, **next, None));
                let tested_count = zone.get_selected_count();
                zone.retain_rows(self.columns.evaluate_predicate(predicate, zone)?);
                if let Some((selectivity, test)) = selectivity.as_mut().zip(predicate.as_test()) {
                    selectivity.record_test(test.slot, zone.get_selected_count(), tested_count);
                }
            }
        }
        zones.retain(|zone| zone.get_selected_count() > 0);
        Ok(())
    }

    /// Removes the zones in which no row remains. If the page becomes full, removes the zones that were not
    /// evaluated, and returns the position after the last one that was.
    pub fn apply_residual(&mut self, zones: &mut Vec<Zone>, page: &mut PageState) -> Result<Option<usize>> {
        let slots = &self.scan.residual_slots;
        self.load_chunks(slots, zones)?;
        let mut batch_start = 0;
        let mut end = None;
        for index in 0..zones.len() {
            zones.get(index + 1).inspect(|next| self.prefetch_selection(slots, next));
            page.residual_rows.append_zone(&self.columns, &zones[index..])?;
            let is_page_full = page.is_full();
            if index + 1 < zones.len() && !page.residual_rows.has_full_batch() && !is_page_full {
                continue;
            }
            let rows = page.residual_rows.take_rows()?;
            let matches =
                Evaluator::new(&rows, self.scan.work_limit).evaluate_conjuncts(&self.scan.residual)?;
            let matches = Bitmask::from_buffer(&matches);
            zones[batch_start..=index]
                .iter_mut()
                .fold(0, |offset, zone| zone.retain_selected_rows(&matches, offset));
            batch_start = index + 1;
            if is_page_full {
                end = Some(zones[index].list_position + 1);
                break;
            }
        }
        zones.truncate(batch_start);
        zones.retain(|zone| zone.get_selected_count() > 0);
        Ok(end)
    }

    /// If the page becomes full, returns the position after the last zone that it took.
    pub fn output_zones(&mut self, zones: &[Zone], page: &mut PageState) -> Result<Option<usize>> {
        let slots = &self.scan.output_slots;
        self.load_chunks(slots, zones)?;
        for (index, zone) in zones.iter().enumerate() {
            zones.get(index + 1).inspect(|next| self.prefetch_selection(slots, next));
            page.statistics.rows_matched += zone.get_selected_count() as u64;
            page.output.add_zone(&self.columns, &zones[index..], page.options)?;
            if if self.scan.residual.is_empty() { page.is_full() } else { page.is_output_full() } {
                return Ok(Some(zone.list_position + 1));
            }
        }
        Ok(None)
    }

    fn load_chunks(&mut self, slots: &[Slot], zones: &[Zone]) -> Result<()> {
        self.columns.load_chunks(slots, &ZoneIndexes::from_iter(zones.iter().map(|zone| zone.index)))?;
        zones.first().inspect(|zone| self.prefetch_selection(slots, zone));
        Ok(())
    }

    fn prefetch_selection(&self, slots: &[Slot], zone: &Zone) {
        self.columns.prefetch_chunks(slots, zone.index, zone.get_selection());
    }
}
