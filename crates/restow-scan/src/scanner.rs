//! Scans one page: the targets in order, and the steps of each, until the page is full.

use std::ops::Bound::{self, Excluded, Included};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_format::{DeletedRows, ValueSet};
use restow_scheduler::{estimate_thread_cpu_time, read_thread_cpu_time};
use restow_types::{ColumnId, ColumnType, ContainerId, Error, MAX_CONTAINER_ROWS, Result, RowIdSet, Value};

use crate::access_path::{AccessPath, Step, plan_container};
use crate::block_columns::BlockColumns;
use crate::block_scan::BlockScan;
use crate::columns::ROW_ID_SLOT;
use crate::function_input::SlotUses;
use crate::interruption::{LimitGuard, limit_page_time};
use crate::output::{OutputBuffer, OutputKind};
use crate::partial_cache::{BlockGroups, BoundedRows, GroupKey, MIN_CACHED_ROWS, TimeRange};
use crate::predicate::{ColumnTest, Predicate, RowSetBounds};
use crate::row_builder::RowBuilder;
use crate::selectivity::Selectivity;
use crate::{
    ArrayTarget, CompiledScan, Page, PageOptions, ScanCache, ScanCursor, ScanStatistics, ScanTarget,
};

/// A page that waits for a core or for the disk may last this many times its `max_duration`.
const MAX_WALL_TIME_FACTOR: u32 = 5;
/// A page scans for at least this many times the CPU time of its setup, which every page of the scan repeats.
const SETUP_TIME_FACTOR: u32 = 3;
/// A batch costs a dozen small arrays for each conjunct.
const RESIDUAL_BATCH_ROWS: usize = 8192;
/// Smaller blocks are mostly recent appends, which are in memory.
const MIN_PREFETCHED_BLOCK_BYTES: u64 = 128 << 10;

/// The page being built.
pub(crate) struct PageState<'a> {
    pub output: OutputBuffer,
    /// Collects the input of the residual conjuncts. It is empty between groups of zones.
    pub residual_rows: RowBuilder,
    pub statistics: ScanStatistics,
    pub selectivity: Selectivity,
    /// The row of the current zone at which to continue. `None` unless a program is slow.
    pub row_index: Option<u32>,
    pub options: &'a PageOptions,
    /// The page is not out of time before this instant, so that it uses the rows that it has already filtered.
    pub min_end_time: Option<Instant>,
    start_time: Instant,
    start_cpu_time: Duration,
    max_duration: Duration,
    is_set_up: bool,
    limit_guard: Option<LimitGuard>,
    /// Set once a block has had too many groups to cache, as the others then will.
    has_many_groups: bool,
}

impl PageState<'_> {
    /// Starts the page's time once its first target is planned. An index lookup or a long `IN` list could otherwise
    /// take all of that time, and leave one zone for each page.
    fn finish_setup(&mut self, scan: &CompiledScan) {
        if std::mem::replace(&mut self.is_set_up, true) {
            return;
        }
        let cpu_time = estimate_thread_cpu_time();
        let setup_time = scan.compile_time + cpu_time.saturating_sub(self.start_cpu_time);
        if !self.max_duration.is_zero() {
            self.max_duration = self.max_duration.max(setup_time * SETUP_TIME_FACTOR);
        }
        self.start_time = Instant::now();
        self.start_cpu_time = cpu_time;
        if scan.work_limit < u64::MAX {
            self.limit_guard = Some(limit_page_time(cpu_time, self.max_duration));
        }
    }

    /// The caller has counted the block.
    fn add_block_groups(&mut self, groups: &BlockGroups) -> Result<()> {
        self.statistics += ScanStatistics { blocks_read: 0, ..groups.statistics };
        self.output.merge_groups(&groups.columns)
    }

    pub fn is_inside_zone(&self) -> bool {
        self.row_index > Some(0)
    }

    pub fn is_output_full(&self) -> bool {
        self.statistics.rows_matched > 0 && self.output.has_reached_limits(self.options)
    }

    pub fn is_full(&self) -> bool {
        self.is_output_full() || self.is_out_of_time()
    }

    /// By wall time alone, a busy machine would cut short queries into pages, each of which adds work.
    fn is_out_of_time(&self) -> bool {
        let elapsed = self.start_time.elapsed();
        let limit = self.max_duration;
        elapsed >= limit
            && (limit.is_zero() || self.min_end_time.is_none_or(|time| self.start_time + elapsed >= time))
            && (elapsed / MAX_WALL_TIME_FACTOR >= limit
                || elapsed >= PageOptions::MAX_WALL_TIME
                || read_thread_cpu_time().saturating_sub(self.start_cpu_time) >= limit)
    }
}

impl CompiledScan {
    /// Scans `targets` in order, from their cursors, until they end or the page reaches a limit of `options`.
    ///
    /// The first target always advances. Nothing is kept between pages, so any replica can scan the next.
    pub fn scan_page(
        &self,
        targets: &[ScanTarget],
        cache: &ScanCache,
        options: &PageOptions,
    ) -> Result<Page> {
        self.scan_page_with_arrays(&[], targets, cache, options)
    }

    /// Like [`Self::scan_page`], with `arrays` as the first targets.
    pub fn scan_page_with_arrays(
        &self,
        arrays: &[ArrayTarget],
        targets: &[ScanTarget],
        cache: &ScanCache,
        options: &PageOptions,
    ) -> Result<Page> {
        let scan_targets = |row_index| self.scan_targets(arrays, targets, cache, options, row_index);
        if iter_cursors(arrays, targets).any(|cursor| cursor.row_index.is_some()) {
            return scan_targets(Some(0));
        }
        restow_sandbox::run_unless_slow(|| scan_targets(None)).unwrap_or_else(|| scan_targets(Some(0)))
    }

    fn scan_targets(
        &self,
        arrays: &[ArrayTarget],
        targets: &[ScanTarget],
        cache: &ScanCache,
        options: &PageOptions,
        row_index: Option<u32>,
    ) -> Result<Page> {
        let mut output = OutputBuffer::new(self)?;
        if let Some(bound) = &options.top_k_bound {
            output.set_bound(bound)?;
        }
        let mut page = PageState {
            output,
            residual_rows: RowBuilder::for_expressions(
                &self.residual_slots,
                &self.columns,
                &SlotUses::from_expressions(&self.residual),
            )
            .with_batch_rows(RESIDUAL_BATCH_ROWS),
            statistics: ScanStatistics::default(),
            selectivity: Selectivity::default(),
            row_index,
            options,
            start_time: Instant::now(),
            start_cpu_time: estimate_thread_cpu_time(),
            min_end_time: None,
            max_duration: options.max_duration,
            is_set_up: false,
            limit_guard: None,
            has_many_groups: false,
        };
        let mut cursors: Vec<_> = iter_cursors(arrays, targets).map(Some).collect();
        let mut target_row_counts = Vec::with_capacity(cursors.len());
        for (index, cursor) in cursors.iter_mut().enumerate() {
            let ScanStatistics { rows_scanned, rows_matched, .. } = page.statistics;
            *cursor = match arrays.get(index) {
                Some(target) => self.scan_arrays(target, &mut page)?,
                None => self.scan_target(&targets[index - arrays.len()], cache, &mut page)?,
            };
            target_row_counts.push((
                page.statistics.rows_scanned - rows_scanned,
                page.statistics.rows_matched - rows_matched,
            ));
            if cursor.is_some() || page.is_full() {
                break;
            }
        }
        let batches =
            if page.statistics.rows_matched > 0 { page.output.into_page_batches()? } else { Vec::new() };
        Ok(Page { batches, cursors, statistics: page.statistics, target_row_counts })
    }

    fn scan_arrays(&self, target: &ArrayTarget, page: &mut PageState) -> Result<Option<ScanCursor>> {
        let row_limit = target.visible_row_ids.map(create_row_id_predicate).transpose()?;
        let mut predicates = Vec::with_capacity(self.predicates.len() + 1);
        for predicate in &self.predicates {
            let test = predicate.as_test().filter(|_| self.use_pruning);
            match test
                .and_then(|test| Some((test, target.statistics.iter().find(|it| it.0 == test.column)?.1)))
            {
                Some((test, statistics)) if !test.may_match(statistics) => return Ok(None),
                Some((test, statistics)) if test.must_match(statistics) => {}
                _ => predicates.push(predicate),
            }
        }
        predicates.extend(&row_limit);
        page.finish_setup(self);
        page.row_index = page.row_index.map(|_| target.cursor.row_index.unwrap_or(0));
        let deleted_rows = Some(target.deleted_rows).filter(|rows| rows.may_overlap(0..u64::MAX));
        let block_scan = BlockScan::new(
            self,
            BlockColumns::for_arrays(target, &self.columns)?,
            predicates,
            deleted_rows,
            None,
        );
        let position = block_scan.scan_zones(target.cursor.zone_index as usize, page)?;
        Ok(position.map(|it| ScanCursor { step_index: 0, zone_index: it as u32, row_index: page.row_index }))
    }

    pub(crate) fn create_key_predicate(&self, target: &ScanTarget) -> Result<Option<Predicate>> {
        let Some((column, keys)) = target.possible_keys else { return Ok(None) };
        let mut tests = self.predicates.iter().filter_map(Predicate::as_test);
        let Some(test) = tests.find(|test| test.column == column) else { return Ok(None) };
        let set = ValueSet::from_values(&self.columns[test.slot].column_type, keys.iter().cloned())?;
        Ok(Some(Predicate::Test(ColumnTest { set: set.into(), ..test.clone() })))
    }

    fn scan_target(
        &self,
        target: &ScanTarget,
        cache: &ScanCache,
        page: &mut PageState,
    ) -> Result<Option<ScanCursor>> {
        if target.stripe.index >= target.stripe.count || target.container > ContainerId::MAX {
            return Err(Error::invalid_input(format!(
                "{:?} of container {} does not exist",
                target.stripe, target.container
            )));
        }
        let row_limit = match (create_row_limit_predicate(target)?, self.create_key_predicate(target)?) {
            (Some(row_limit), Some(keys)) => Some(Predicate::All(vec![keys, row_limit])),
            (row_limit, keys) => row_limit.or(keys),
        };
        let plan = plan_container(self, target, row_limit.as_ref(), cache)?;
        page.finish_setup(self);
        let first_step = target.cursor.step_index as usize;
        let is_start = target.cursor == ScanCursor::default();
        if is_start && target.stripe.index == 0 {
            page.statistics += plan.statistics;
        }
        if !is_start && first_step >= plan.steps.len() {
            return Err(Error::invalid_input(format!(
                "{:?} is past the end of the scan; resume with the plan, manifest and stripe that produced it",
                target.cursor
            )));
        }
        let needs_only_statistics = self.use_pruning
            && (self.predicates.is_empty() && self.residual.is_empty() && row_limit.is_none())
            && matches!(&self.output.kind, OutputKind::Aggregates(it) if it.is_given_by_statistics());
        let step_scan =
            StepScan { scan: self, target, cache, row_limit: row_limit.as_ref(), needs_only_statistics };
        let steps = plan.steps.iter().enumerate().skip(first_step);
        let steps = steps.filter(|(step_index, _)| target.stripe.contains_step(*step_index as u32));
        for (finished_count, (step_index, step)) in steps.enumerate() {
            let next_step = plan.steps.get(step_index.saturating_add(target.stripe.count as usize));
            let zone_position = if step_index == first_step { target.cursor.zone_index as usize } else { 0 };
            let zone_position =
                zone_position.saturating_sub(restow_types::InjectedBug::DuplicateOnResume.is_active().into());
            let resumed_row = target.cursor.row_index.filter(|_| step_index == first_step);
            page.row_index = page.row_index.map(|_| resumed_row.unwrap_or(0));
            let resume_position = if finished_count > 0 && page.is_full() {
                Some(0)
            } else {
                let is_block_start = zone_position == 0 && page.row_index.is_none();
                let key = step_scan.create_group_key(step, page).filter(|_| is_block_start);
                if let Some((key, None)) = &key
                    && let Some(groups) = cache.partial_groups.get_groups(key)
                {
                    page.statistics += groups.statistics;
                    page.output.merge_groups(&groups.columns)?;
                    continue;
                }
                next_step.inspect(|step| step_scan.prefetch_step(step));
                step_scan.scan_step(step, zone_position, key, page)?
            };
            if let Some(position) = resume_position {
                return Ok(Some(ScanCursor {
                    step_index: step_index as u32,
                    zone_index: position as u32,
                    row_index: page.row_index,
                }));
            }
        }
        Ok(None)
    }
}

/// The key of the cached groups of a block and, if they have only some of its rows, all its times within the bounds.
type CachedRows = (GroupKey, Option<RangeInclusive<i64>>);

struct StepScan<'a> {
    scan: &'a CompiledScan,
    target: &'a ScanTarget<'a>,
    cache: &'a ScanCache,
    row_limit: Option<&'a Predicate>,
    /// Whether the manifest's statistics of each block give its part of the output.
    needs_only_statistics: bool,
}

impl StepScan<'_> {
    /// Returns `None` only if the block of `step` has no deleted row.
    fn find_deleted_rows(&self, step: &Step) -> Option<&DeletedRows> {
        let data = self.target.manifest.blocks[step.position].as_data();
        let offsets = data.map_or(0..MAX_CONTAINER_ROWS, |data| data.row_offsets.clone());
        let first_row_id = self.target.container.get_first_row_id() as u64;
        let row_ids = first_row_id + offsets.start..first_row_id + offsets.end;
        Some(self.target.deleted_rows).filter(|rows| rows.may_overlap(row_ids))
    }

    /// Returns `None` unless groups of the step can be cached.
    fn create_group_key(&self, step: &Step, page: &PageState) -> Option<CachedRows> {
        let aggregation = self.scan.reusable_aggregation.as_ref()?;
        let block = &self.target.manifest.blocks[step.position];
        let data = block.as_data().filter(|data| data.statistics.row_count >= MIN_CACHED_ROWS)?;
        let is_cacheable = page.options.use_filter_cache
            && !page.has_many_groups
            && self.row_limit.is_none()
            && !self.needs_only_statistics
            && !matches!(step.path, AccessPath::Covering { .. } | AccessPath::Lookup(_))
            && self.find_deleted_rows(step).is_none();
        let row_id_base = self.target.container.get_first_row_id() + data.row_offset_base as i64;
        let (cached, bounded) =
            match is_cacheable.then(|| aggregation.find_bounded_rows(&data.statistics))?? {
                BoundedRows::All => (None, None),
                BoundedRows::Divided { cached, bounded } => (Some(cached), Some(bounded)),
            };
        Some(((aggregation.hash, block.fingerprint.hash, row_id_base, cached), bounded))
    }

    /// Scans `zones` without adding to the page. Also returns the position at which the page became full.
    fn collect_groups(
        &self,
        block_scan: BlockScan,
        zones: &[usize],
        page: &mut PageState,
    ) -> Result<(BlockGroups, Option<usize>)> {
        let page_output = std::mem::replace(&mut page.output, OutputBuffer::new(self.scan)?);
        let page_statistics = std::mem::take(&mut page.statistics);
        let resume_position = block_scan.scan_listed_zones(zones, 0, page)?;
        let columns = std::mem::replace(&mut page.output, page_output).into_groups()?;
        let statistics =
            ScanStatistics { blocks_read: 1, ..std::mem::replace(&mut page.statistics, page_statistics) };
        Ok((BlockGroups { columns, statistics }, resume_position.filter(|position| *position < zones.len())))
    }

    /// Like [`Self::collect_groups`], and caches the groups if that can pay.
    fn collect_and_cache_groups(
        &self,
        block_scan: BlockScan,
        zones: &[usize],
        key: GroupKey,
        page: &mut PageState,
    ) -> Result<(Arc<BlockGroups>, Option<usize>)> {
        let (groups, resume_position) = self.collect_groups(block_scan, zones, page)?;
        let groups = Arc::new(groups);
        page.has_many_groups = !groups.is_small();
        if resume_position.is_none() && groups.is_small() && groups.statistics.rows_scanned >= MIN_CACHED_ROWS
        {
            self.cache.partial_groups.insert_groups(key, groups.clone());
        }
        Ok((groups, resume_position))
    }

    /// Returns the tests of the rows of `cached`, and of the other rows with a time in `bounded`.
    fn divide_times(
        &self,
        (column, cached): &TimeRange,
        bounded: &RangeInclusive<i64>,
    ) -> Result<[Predicate; 2]> {
        let slot = self.scan.columns.iter().position(|it| it.id == *column);
        let slot = slot.ok_or_else(|| Error::internal(format!("the scan does not read column {column}")))?;
        let create_test = |ranges: &[(Bound<&i64>, Bound<&i64>)]| {
            let convert_bound = |bound: Bound<&i64>| bound.map(|time| Value::Int(*time));
            let ranges = ranges.iter().map(|(start, end)| (convert_bound(*start), convert_bound(*end)));
            let set = ValueSet::from_ranges(&self.scan.columns[slot].column_type, ranges)?.into();
            Result::<_>::Ok(Predicate::Test(ColumnTest { slot, column: *column, set, matches_null: false }))
        };
        let earlier = (Included(bounded.start()), Excluded(cached.start()));
        let later = (Excluded(cached.end()), Included(bounded.end()));
        Ok([
            create_test(&[(Included(cached.start()), Included(cached.end()))])?,
            create_test(&[earlier, later])?,
        ])
    }

    /// For a scan of every zone, lets the disk read one block while the one before it is scanned. An error is left
    /// to the scan of that block.
    fn prefetch_step(&self, step: &Step) {
        let scan = self.scan;
        let block = &self.target.manifest.blocks[step.position];
        if scan.predicates.is_empty()
            && !self.needs_only_statistics
            && self.target.store.find_resident_block(block).is_none()
            && scan.get_prunable_top_k().is_none()
            && block.fingerprint.length >= MIN_PREFETCHED_BLOCK_BYTES
            && let Ok(reader) = self.cache.blocks.open_data_block(self.target.store, block)
        {
            let columns =
                if scan.filter_columns.is_empty() { &scan.read_columns.ids } else { &scan.filter_columns };
            let zones: Vec<usize> = (0..reader.get_zone_count()).collect();
            if reader.load_columns(columns).is_ok() {
                reader.prefetch_columns(columns, &zones);
            }
        }
    }

    /// Returns the position in the step's zone list at which the page became full, or `None` at its end.
    ///
    /// With `group_key`, the groups of the step are cached if that can pay.
    fn scan_step(
        &self,
        step: &Step,
        zone_position: usize,
        group_key: Option<CachedRows>,
        page: &mut PageState,
    ) -> Result<Option<usize>> {
        let scan = self.scan;
        let target = self.target;
        let block = &target.manifest.blocks[step.position];
        let first_row_id = target.container.get_first_row_id();
        let mut predicates: Vec<_> = scan.predicates.iter().chain(self.row_limit).collect();
        let bound = page.output.get_bound_predicate();
        let deleted_rows = self.find_deleted_rows(step);
        if let AccessPath::Covering { reader, source_test } = &step.path {
            predicates.extend(source_test);
            let columns = BlockColumns::new(reader, &scan.columns, first_row_id);
            return BlockScan::new(scan, columns, predicates, deleted_rows, None)
                .scan_zones(zone_position, page);
        }
        let data = block
            .as_data()
            .ok_or_else(|| Error::internal(format!("block {} is not a data block", block.id)))?;
        let may_match =
            bound.is_none_or(|bound| bound.may_match(&RowSetBounds::for_block(target.container, data)));
        let is_block_start = zone_position == 0 && !page.is_inside_zone();
        page.statistics.blocks_read += u64::from(is_block_start && may_match);
        page.statistics.blocks_pruned += u64::from(is_block_start && !may_match);
        if !may_match {
            return Ok(None);
        }
        if self.needs_only_statistics && is_block_start && deleted_rows.is_none() {
            page.statistics.rows_scanned += data.statistics.row_count;
            page.statistics.rows_matched += data.statistics.row_count;
            return page.output.add_statistics(&scan.columns, &data.statistics).map(|()| None);
        }
        let opened_reader;
        let reader = match target.store.find_resident_block(block) {
            Some(reader) => reader,
            None => {
                opened_reader = self.cache.blocks.open_data_block(target.store, block)?;
                &opened_reader
            }
        };
        reader
            .prefetch_directories(&scan.get_block_columns(deleted_rows.is_some()).ids, &scan.filter_columns);
        let row_id_base = first_row_id + data.row_offset_base as i64;
        let filter_cache =
            page.options.use_filter_cache.then_some((&self.cache.filters, block.fingerprint.hash));
        let columns = BlockColumns::new(reader, &scan.columns, row_id_base);
        let mut block_scan = BlockScan::new(scan, columns, predicates, deleted_rows, filter_cache);
        if let AccessPath::Lookup(rows) = &step.path {
            block_scan.restrict_to_rows(rows);
        }
        let zones = block_scan.list_zones()?;
        let count_rows = || zones.iter().map(|zone| reader.get_zone_rows(*zone).len() as u64).sum::<u64>();
        let Some((key, bounded)) = group_key.filter(|_| count_rows() >= MIN_CACHED_ROWS) else {
            return block_scan.scan_listed_zones(&zones, zone_position, page);
        };
        let Some((cached, bounded)) = key.3.as_ref().zip(bounded) else {
            let (groups, resume_position) = self.collect_and_cache_groups(block_scan, &zones, key, page)?;
            return page.add_block_groups(&groups).map(|()| resume_position);
        };
        let [cached_test, other_test] = self.divide_times(cached, &bounded)?;
        let create_scan = |time_test| {
            let columns = BlockColumns::new(reader, &scan.columns, row_id_base);
            let predicates = std::iter::once(time_test).chain(&scan.predicates).collect();
            BlockScan::new(scan, columns, predicates, None, filter_cache)
        };
        let (groups, resume_position) = match self.cache.partial_groups.get_groups(&key) {
            Some(groups) => (groups, None),
            None => self.collect_and_cache_groups(create_scan(&cached_test), &zones, key, page)?,
        };
        // A cursor cannot resume only some rows of a zone, so the other rows must end within a page's time of their own.
        let max_duration = page.max_duration;
        page.max_duration = max_duration.saturating_add(page.start_time.elapsed());
        let finished_zones = &zones[..resume_position.unwrap_or(zones.len())];
        let other_rows = self.collect_groups(create_scan(&other_test), finished_zones, page);
        page.max_duration = max_duration;
        let (other_groups, None) = other_rows? else { return block_scan.scan_listed_zones(&zones, 0, page) };
        page.statistics.rows_matched += other_groups.statistics.rows_matched;
        page.output.merge_groups(&other_groups.columns)?;
        page.add_block_groups(&groups).map(|()| resume_position)
    }
}

fn iter_cursors(arrays: &[ArrayTarget], targets: &[ScanTarget]) -> impl Iterator<Item = ScanCursor> {
    arrays.iter().map(|target| target.cursor).chain(targets.iter().map(|target| target.cursor))
}

/// Appends only add rows, so the rows of an old version are those with the lowest row offsets.
fn create_row_limit_predicate(target: &ScanTarget) -> Result<Option<Predicate>> {
    let limit = target.row_count_limit.filter(|limit| *limit < target.manifest.row_count);
    let first_rows = limit.map(|limit| RowIdSet::for_container(target.container, 0..limit));
    target.visible_row_ids.or(first_rows.as_ref()).map(create_row_id_predicate).transpose()
}

fn create_row_id_predicate(row_ids: &RowIdSet) -> Result<Predicate> {
    let get_bound = |row_id: u64| Included(Value::Int(row_id as i64));
    let ranges = row_ids.get_ranges().iter().map(|range| (get_bound(range.start), get_bound(range.end - 1)));
    let set = ValueSet::from_ranges(&ColumnType::Int64, ranges)?;
    Ok(Predicate::Test(ColumnTest {
        slot: ROW_ID_SLOT,
        column: ColumnId::ROW_ID,
        set: set.into(),
        matches_null: false,
    }))
}
