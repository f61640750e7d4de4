//! Scans the zones of one data block or covering index block.
//!
//! Zones are processed in groups, one step at a time: each predicate, the residual conjuncts, then the
//! output. A step reads, with one call to the source, only the chunks of zones that still have selected rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use restow_format::DataBlockReader;
use restow_types::{ColumnId, ContentHash, Error, Result};

use crate::CompiledScan;
use crate::columns::{Slot, deduplicate_slots};
use crate::expression::evaluate::evaluate_conjuncts;
use crate::filter_cache::{EmptyZones, FilterCache, MIN_CACHED_ZONE_COUNT};
use crate::predicate::Predicate;
use crate::scanner::PageState;
use crate::zone::Zone;
use crate::zone_pruning::{ZoneBounds, find_zones, must_match_zone};

/// Amortizes a call to the source, while a group's chunks still fit the L2 cache.
const MAX_GROUP_ZONES: usize = 16;

pub(crate) struct BlockScan<'a> {
    pub scan: &'a CompiledScan,
    pub reader: &'a DataBlockReader,
    /// Added to a local row offset, gives `_row_id`.
    pub row_id_base: i64,
    pub predicates: Vec<&'a Predicate>,
    /// With the hash of the block.
    pub filter_cache: Option<(&'a FilterCache, ContentHash)>,
}

impl<'a> BlockScan<'a> {
    /// Scans the zones from `start_position` of the zone list, and returns the position at which the page
    /// became full, or `None` at the end. `indexed_zones` are the only zones in which an index found the key.
    pub fn scan_zones(
        mut self,
        indexed_zones: Option<&BTreeSet<u32>>,
        start_position: usize,
        page: &mut PageState,
    ) -> Result<Option<usize>> {
        let zones = self.list_zones(indexed_zones)?;
        if start_position == 0 && !page.is_inside_zone() {
            page.statistics.zones_pruned += (self.reader.get_zone_count() - zones.len()) as u64;
        }
        if zones.is_empty() {
            return Ok(None);
        }
        self.load_columns()?;
        if page.row_index.is_some() {
            return self.scan_zones_in_slices(&zones, start_position, page);
        }
        let empty_zones = self.find_empty_zones(zones.len());
        let mut position = start_position;
        // The first zones of a top-k scan tighten the bound that prunes the others.
        let mut group_length = if self.scan.get_prunable_top_k().is_some() { 1 } else { MAX_GROUP_ZONES };
        while position < zones.len() {
            if position > start_position && page.is_full() {
                return Ok(Some(position));
            }
            let end = zones.len().min(position + group_length);
            position = self.scan_group(&zones[..end], position, empty_zones.as_deref(), page)?;
            group_length = MAX_GROUP_ZONES.min(group_length * 2);
        }
        Ok(None)
    }

    fn find_empty_zones(&self, listed_zone_count: usize) -> Option<Arc<EmptyZones>> {
        let (cache, block_hash) = self.filter_cache?;
        let key = (self.scan.filter_hash?, block_hash, self.row_id_base);
        (listed_zone_count >= MIN_CACHED_ZONE_COUNT || !self.scan.residual.is_empty())
            .then(|| cache.get_or_create(key, self.reader.get_zone_count()))
    }

    /// Returns the zones to scan, and orders the predicates by how many zones they exclude.
    ///
    /// Cursors refer to this list, so it does not depend on the top-k bound.
    fn list_zones(&mut self, indexed_zones: Option<&BTreeSet<u32>>) -> Result<Vec<usize>> {
        let zone_count = self.reader.get_zone_count();
        if !self.scan.use_pruning {
            return Ok((0..zone_count).collect());
        }
        let tested_columns = self.scan.predicate_slots.iter().map(|slot| self.scan.columns[*slot].id);
        self.reader.load_columns(&tested_columns.collect::<Vec<_>>())?;
        let mut candidates = BooleanBuffer::new_set(zone_count);
        let mut ranked_predicates = Vec::with_capacity(self.predicates.len());
        for predicate in &self.predicates {
            let matches = find_zones(self.reader, self.row_id_base, predicate)?;
            ranked_predicates.push((matches.count_set_bits(), *predicate));
            candidates &= &matches;
        }
        ranked_predicates.sort_by_key(|(zone_count, _)| *zone_count);
        self.predicates = ranked_predicates.into_iter().map(|(_, predicate)| predicate).collect();
        let mut zones: Vec<usize> = candidates.set_indices().collect();
        if let Some(indexed_zones) = indexed_zones {
            zones.retain(|zone| indexed_zones.contains(&(*zone as u32)));
        }
        if let Some(top_k) = self.scan.get_prunable_top_k() {
            let bounds = ZoneBounds::load(self.reader, top_k.get_first_column(), self.row_id_base)?;
            zones.sort_by_cached_key(|zone| top_k.rank_statistics(&bounds.get_statistics(*zone)));
        }
        Ok(zones)
    }

    /// Loads the chunk locations with one read, and checks that the plan has the stored types.
    fn load_columns(&self) -> Result<()> {
        for column in &self.scan.columns {
            if let Some(stored) =
                self.reader.get_column_type(column.id).filter(|stored| **stored != column.column_type)
            {
                return Err(Error::invalid_input(format!(
                    "the scan plan gives column {:?} the type {}, but it is stored as {stored}",
                    column.name, column.column_type
                )));
            }
        }
        self.reader.load_columns(&self.scan.read_columns)
    }

    /// Scans `zone_list[start..]`. Returns the position after the last zone scanned, which is above `start`.
    fn scan_group(
        &self,
        zone_list: &[usize],
        start: usize,
        empty_zones: Option<&EmptyZones>,
        page: &mut PageState,
    ) -> Result<usize> {
        let bound = page.output.get_bound_predicate().cloned();
        let bound_zones =
            bound.as_ref().map(|bound| find_zones(self.reader, self.row_id_base, bound)).transpose()?;
        let read_flags: [bool; MAX_GROUP_ZONES] = std::array::from_fn(|index| {
            zone_list.get(start + index).is_some_and(|zone| {
                bound_zones.as_ref().is_none_or(|zones| zones.value(*zone))
                    && empty_zones.is_none_or(|zones| !zones.contains(*zone))
            })
        });
        let is_read = |position: &usize| read_flags[position - start];
        let create_zone = |position: usize| {
            let index = zone_list[position];
            Zone::new(index, position, &self.scan.columns, self.reader.get_zone_rows(index), self.row_id_base)
        };
        let mut zones: Vec<Zone> = (start..zone_list.len()).filter(is_read).map(create_zone).collect();
        for predicate in self.predicates.iter().copied().chain(&bound) {
            self.apply_predicate(predicate, &mut zones)?;
        }
        let mut end = zone_list.len();
        if !self.scan.residual.is_empty() {
            self.visit_zones(&mut zones, &self.scan.residual_slots, &mut end, |zone| {
                let rows = zone.decode_slots(&self.scan.residual_slots)?;
                zone.retain_selected_rows(&evaluate_conjuncts(&self.scan.residual, &rows)?);
                Ok(page.is_full())
            })?;
        }
        // A top-k bound or a row count limit may have rejected rows that the filter itself matches.
        let is_filter_alone = bound.is_none() && self.predicates.len() == self.scan.predicates.len();
        if let Some(empty_zones) = empty_zones.filter(|_| is_filter_alone) {
            let is_empty = |zone: &&usize| zones.iter().all(|other| other.index != **zone);
            zone_list[start..end].iter().filter(is_empty).for_each(|zone| empty_zones.insert(*zone));
        }
        self.visit_zones(&mut zones, &self.scan.output_slots, &mut end, |zone| {
            page.add_zone(zone)?;
            Ok(page.is_output_full() || (self.scan.residual.is_empty() && page.is_full()))
        })?;
        for (position, zone) in (start..end).zip(&zone_list[start..]) {
            if is_read(&position) {
                page.statistics.zones_read += 1;
                page.statistics.rows_scanned += self.reader.get_zone_rows(*zone).len() as u64;
            } else {
                page.statistics.zones_pruned += 1;
            }
        }
        Ok(end)
    }

    pub fn apply_predicate(&self, predicate: &Predicate, zones: &mut Vec<Zone>) -> Result<()> {
        let is_proven = |zone: &Zone| {
            self.scan.use_pruning && must_match_zone(self.reader, self.row_id_base, predicate, zone.index)
        };
        let mut undecided: Vec<&mut Zone> = zones.iter_mut().filter(|zone| !is_proven(zone)).collect();
        if undecided.is_empty() {
            return Ok(());
        }
        let mut slots = Vec::new();
        predicate.collect_slots(&mut slots);
        self.read_chunks(&mut undecided, &deduplicate_slots(slots))?;
        undecided.into_iter().try_for_each(|zone| zone.apply_predicate(predicate))?;
        zones.retain(|zone| zone.get_selected_count() > 0);
        Ok(())
    }

    /// Reads `slots`, and visits each zone until `visit` returns true. That zone then ends the group.
    fn visit_zones(
        &self,
        zones: &mut Vec<Zone>,
        slots: &[Slot],
        end: &mut usize,
        mut visit: impl FnMut(&mut Zone) -> Result<bool>,
    ) -> Result<()> {
        self.read_chunks(&mut zones.iter_mut().collect::<Vec<_>>(), slots)?;
        for zone in zones.iter_mut() {
            if visit(zone)? {
                *end = zone.list_position + 1;
                break;
            }
        }
        zones.retain(|zone| zone.list_position < *end && zone.get_selected_count() > 0);
        Ok(())
    }

    /// Reads the chunks of `slots` that `zones` do not have yet.
    pub fn read_chunks(&self, zones: &mut [&mut Zone], slots: &[Slot]) -> Result<()> {
        let mut requests: Vec<(usize, ColumnId)> = Vec::with_capacity(zones.len() * slots.len());
        let mut destinations = Vec::with_capacity(requests.capacity());
        for (zone_position, zone) in zones.iter().enumerate() {
            for slot in slots.iter().filter(|slot| zone.chunks[**slot].is_none()) {
                requests.push((zone.index, self.scan.columns[*slot].id));
                destinations.push((zone_position, *slot));
            }
        }
        if !requests.is_empty() {
            for ((zone_position, slot), chunk) in
                destinations.into_iter().zip(self.reader.read_chunks(&requests)?)
            {
                zones[zone_position].chunks[slot] = chunk;
            }
        }
        Ok(())
    }
}
