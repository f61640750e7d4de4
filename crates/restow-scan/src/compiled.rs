//! A validated scan plan.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use restow_sandbox::Program;
use restow_scheduler::estimate_thread_cpu_time;
use restow_types::{Column, ColumnId, ContainerId, Result, Statistics};

use crate::columns::{ColumnList, ROW_ID_SLOT, Slot, SlotTable, deduplicate_slots};
use crate::expression::compile::{Compiler, Node, Stage, check_limit};
use crate::expression::function::NODE_WORK_LIMIT;
use crate::filter_cache::FilterIdentity;
use crate::index_lookup::IndexableTest;
use crate::manifest_summary::KeyRange;
use crate::output::{OutputKind, OutputPlan, TopKPlan};
use crate::partial_cache::ReusableAggregation;
use crate::plan::MAX_PLAN_BYTES;
use crate::predicate::{Predicate, RowSetBounds, split_filter};
use crate::{ScanPlan, SpillBudget, TopKBound};

/// A plan that has been checked and prepared. Threads can share it.
pub struct CompiledScan {
    /// Indexed by slot.
    pub(crate) columns: Vec<Column>,
    pub(crate) use_pruning: bool,
    /// For the expressions of one batch of rows.
    pub(crate) work_limit: u64,
    /// Past this size, a [`crate::ResultMerger`] spills its partial groups.
    pub(crate) max_merge_bytes: usize,
    pub(crate) spill_budget: Arc<SpillBudget>,
    /// The CPU time of [`Self::new`], which a node spends for each page.
    pub(crate) compile_time: Duration,
    /// Identifies the filter in the filter cache.
    pub(crate) filter_identity: Option<FilterIdentity>,
    /// Set unless the partial groups of its blocks are never cached.
    pub(crate) reusable_aggregation: Option<ReusableAggregation>,
    /// A row matches if it passes every predicate and then every residual conjunct.
    pub(crate) predicates: Vec<Predicate>,
    pub(crate) residual: Vec<Node>,
    pub(crate) output: Arc<OutputPlan>,
    /// The columns of the predicates and the residual conjuncts.
    pub(crate) filter_columns: Vec<ColumnId>,
    pub(crate) residual_slots: Vec<Slot>,
    pub(crate) output_slots: Vec<Slot>,
    /// Those of the filter and the output.
    pub(crate) read_columns: ColumnList,
    /// The same and `_row_id`.
    read_columns_with_row_id: ColumnList,
    /// A block can match only if its bounds overlap each of these ranges.
    pub(crate) key_ranges: Vec<(ColumnId, KeyRange)>,
    /// Whether `key_ranges` exclude every block that `predicates` would.
    pub(crate) are_key_ranges_sufficient: bool,
    /// Whether they do so for a block whose bounds tie with none of them.
    pub(crate) are_single_ranges: bool,
    /// Sorted by column.
    indexable_tests: Vec<IndexableTest>,
}

impl CompiledScan {
    /// Checks an untrusted `plan`. [`crate::Expression::Program`] refers to `programs` by position.
    ///
    /// Every error is `InvalidInput`. No program is compiled until a page calls it.
    pub fn new(plan: &ScanPlan, programs: Vec<Arc<Program>>) -> Result<Self> {
        let start_cpu_time = estimate_thread_cpu_time();
        let scan = Self::compile_plan(plan, programs, NODE_WORK_LIMIT)?;
        Ok(Self { compile_time: estimate_thread_cpu_time().saturating_sub(start_cpu_time), ..scan })
    }

    /// Like [`Self::new`], for a client's own plan. Its pages never fail by [`crate::is_work_limit_error`].
    pub fn without_work_limit(plan: &ScanPlan, programs: Vec<Arc<Program>>) -> Result<Self> {
        Self::compile_plan(plan, programs, u64::MAX)
    }

    /// Lowers the memory in which a [`crate::ResultMerger`] holds partial groups.
    pub fn limit_merge_memory(self, byte_count: usize) -> Self {
        Self { max_merge_bytes: self.max_merge_bytes.min(byte_count), ..self }
    }

    /// Charges the groups that a [`crate::ResultMerger`] spills to `spill_budget`.
    pub fn with_spill_budget(self, spill_budget: Arc<SpillBudget>) -> Self {
        Self { spill_budget, ..self }
    }

    fn compile_plan(plan: &ScanPlan, programs: Vec<Arc<Program>>, work_limit: u64) -> Result<Self> {
        let mut compiler = Compiler::new(SlotTable::new(&plan.columns)?, &programs, work_limit);
        let filter = plan.filter.as_ref().map(|filter| compiler.compile_boolean(filter)).transpose()?;
        // Skipping rows by the top-k bound would make a failure depend on the order of the scan.
        let is_infallible = filter.as_ref().is_none_or(|filter| filter.stage == Stage::Infallible);
        let output = OutputPlan::compile(&mut compiler, &plan.output, plan.use_pruning && is_infallible)?;
        check_limit("bytes", plan.measure_fields(), MAX_PLAN_BYTES)?;
        let columns = compiler.slots.into_columns();
        let (mut predicates, residual) =
            filter.map(|filter| split_filter(filter, &columns)).transpose()?.unwrap_or_default();
        if matches!(&output.kind, OutputKind::TopK(top_k) if top_k.row_count == 0) {
            predicates = vec![Predicate::from_boolean(false)];
        }

        let mut predicate_slots = Vec::new();
        let mut residual_slots = Vec::new();
        predicates.iter().for_each(|predicate| predicate.collect_slots(&mut predicate_slots));
        residual.iter().for_each(|conjunct| conjunct.collect_slots(&mut residual_slots));
        let output_slots = output.list_slots();
        let filter_slots = deduplicate_slots([&predicate_slots[..], &residual_slots].concat());
        let read_slots = [&filter_slots[..], &output_slots].concat();
        let tests =
            || predicates.iter().filter_map(Predicate::as_test).filter(|test| test.slot != ROW_ID_SLOT);
        let mut indexable_tests: Vec<_> = tests().cloned().map(IndexableTest::new).collect();
        indexable_tests.sort_by_key(|indexable| indexable.test.column);
        Ok(Self {
            use_pruning: plan.use_pruning,
            work_limit,
            max_merge_bytes: crate::aggregate::MAX_BUFFERED_BYTES,
            spill_budget: SpillBudget::new(u64::MAX),
            compile_time: Duration::ZERO,
            filter_identity: FilterIdentity::new(plan, &programs),
            reusable_aggregation: ReusableAggregation::new(plan).filter(|_| programs.is_empty()),
            output: Arc::new(output),
            filter_columns: filter_slots.into_iter().map(|slot| columns[slot].id).collect(),
            residual_slots: deduplicate_slots(residual_slots),
            output_slots,
            read_columns_with_row_id: ColumnList::new([&read_slots[..], &[ROW_ID_SLOT]].concat(), &columns),
            read_columns: ColumnList::new(read_slots, &columns),
            key_ranges: tests().filter_map(|test| Some((test.column, KeyRange::from_test(test)?))).collect(),
            are_key_ranges_sufficient: predicates
                .iter()
                .all(|predicate| predicate.as_test().is_some_and(KeyRange::is_sufficient)),
            are_single_ranges: predicates
                .iter()
                .all(|predicate| predicate.as_test().is_some_and(KeyRange::is_single_range)),
            indexable_tests,
            columns,
            predicates,
            residual,
        })
    }

    /// Returns true if no layout lets the scan skip many rows, so that its cost is proportional to the table.
    pub fn reads_most_rows(&self) -> bool {
        let is_unselective = |predicate: &Predicate| {
            predicate.as_test().is_some_and(|test| test.set.list_excluded_values(usize::MAX - 1).is_some())
        };
        !self.use_pruning || self.get_prunable_top_k().is_none() && self.predicates.iter().all(is_unselective)
    }

    /// Returns the columns that every matching row has within some ranges, other than a list of values.
    pub fn iter_range_columns(&self) -> impl Iterator<Item = ColumnId> {
        let tests = self.predicates.iter().filter_map(Predicate::as_test);
        tests.filter(|test| !test.set.is_list()).map(|test| test.column)
    }

    pub fn is_aggregation(&self) -> bool {
        matches!(&self.output.kind, OutputKind::Aggregates(_))
    }

    /// Returns true if each page repeats the groups that it shares with others, so that fewer pages are less work.
    pub fn has_partial_groups(&self) -> bool {
        matches!(&self.output.kind, OutputKind::Aggregates(aggregation) if aggregation.has_groups_or_lists())
    }

    /// Returns true if a repeat of the scan is much cheaper on the replicas that have run it.
    pub fn prefers_same_replicas(&self) -> bool {
        self.reusable_aggregation.as_ref().is_some_and(|aggregation| aggregation.is_unselective)
    }

    /// Returns true if the result is every matching row, so that the results of disjoint rows need no merge.
    pub fn returns_all_matches(&self) -> bool {
        matches!(self.output.kind, OutputKind::Rows)
    }

    /// Returns whether reading the newest containers first is cheaper.
    pub fn prefers_later_rows(&self) -> bool {
        matches!(&self.output.kind, OutputKind::Aggregates(it) if it.prefers_later_rows())
    }

    pub fn is_filter_infallible(&self) -> bool {
        self.residual.iter().all(|conjunct| conjunct.stage == Stage::Infallible)
    }

    /// The schema of the batches of a [`crate::Page`].
    pub fn get_page_schema(&self) -> &SchemaRef {
        &self.output.page_schema
    }

    /// The schema of the batches of a [`crate::ResultMerger`].
    pub fn get_result_schema(&self) -> &SchemaRef {
        &self.output.result_schema
    }

    /// Returns false only if no row of `container`, whose rows `statistics` describe, can match.
    pub fn may_match(&self, container: ContainerId, statistics: &Statistics) -> bool {
        self.may_match_any(container..=container, statistics)
    }

    /// Like [`Self::may_match`], for the merged `statistics` of several containers.
    pub fn may_match_any(&self, containers: RangeInclusive<ContainerId>, statistics: &Statistics) -> bool {
        let bounds = RowSetBounds::for_containers(containers, statistics);
        !self.use_pruning
            || (statistics.row_count > 0
                && self.predicates.iter().all(|predicate| predicate.may_match(&bounds)))
    }

    /// Returns false only if no row of `block`, a data block of `container`, can match.
    pub fn may_match_block(&self, container: ContainerId, block: &restow_types::DataBlockInfo) -> bool {
        let bounds = RowSetBounds::for_block(container, block);
        !self.use_pruning || self.predicates.iter().all(|predicate| predicate.may_match(&bounds))
    }

    /// Like [`Self::may_match`], and also false if every row of `container` sorts after `bound`.
    pub fn may_match_within(
        &self,
        container: ContainerId,
        statistics: &Statistics,
        bound: &TopKBound,
    ) -> bool {
        let predicate = self.get_prunable_top_k().and_then(|top_k| top_k.create_bound_predicate(bound).ok());
        self.may_match(container, statistics)
            && predicate.is_none_or(|predicate| {
                predicate.may_match(&RowSetBounds::for_container(container, statistics))
            })
    }

    /// For a top-k scan that prunes, returns a number that is lowest for the containers to scan first.
    pub fn rank_container(&self, container: ContainerId, statistics: &Statistics) -> Option<i64> {
        let top_k = self.get_prunable_top_k()?;
        let bounds = RowSetBounds::for_container(container, statistics);
        Some(bounds.visit_column(top_k.get_first_column(), |statistics| top_k.rank_statistics(statistics)))
    }

    /// Returns the columns that the scan of a block reads.
    pub(crate) fn get_block_columns(&self, has_deleted_rows: bool) -> &ColumnList {
        if has_deleted_rows { &self.read_columns_with_row_id } else { &self.read_columns }
    }

    pub(crate) fn get_prunable_top_k(&self) -> Option<&TopKPlan> {
        self.output.get_prunable_top_k()
    }

    /// `column` may be the stored key of a hash index.
    pub(crate) fn find_indexable_test(&self, column: ColumnId) -> Option<&IndexableTest> {
        if let Some(column) = column.get_hashed_column() {
            return self.find_indexable_test(column)?.get_hash_test();
        }
        let index =
            self.indexable_tests.binary_search_by_key(&column, |indexable| indexable.test.column).ok()?;
        Some(&self.indexable_tests[index])
    }
}
