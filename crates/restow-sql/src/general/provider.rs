//! Presents tables and scans to DataFusion's logical planner.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{DFSchema, DFSchemaRef, Result, internal_err};
use datafusion::datasource::DefaultTableSource;
use datafusion::logical_expr::{Expr, LogicalPlan, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use restow_scan::{Expression, ScanOutput};
use restow_types::{Column, ColumnId, TableSchema};

use super::conversion::ExpressionConverter;
use super::join_inference::can_fail;
use super::pushdown::RowDecoder;
use super::scan_exec::ScanExec;
use super::source_exec::create_table_scan;
use crate::query::QueryTable;
use crate::scan::Scan;

/// The limit of a scan on the values of its `IN` lists.
pub(super) const MAX_ROW_IDS_PER_SCAN: usize = 1 << 17;
/// A guess of how many times each filter or an aggregation reduces the rows. It selects the side of a join that is
/// held in memory or pushed down, and the operators that run on several cores.
pub(super) const ESTIMATED_REDUCTION: u64 = 5;

/// A scan as a leaf of a logical plan. It starts as a whole table, and then absorbs the nodes above it.
#[derive(Clone)]
pub(super) struct ScanProvider {
    pub scan: Scan,
    pub is_in_row_id_order: bool,
    /// The last column is the first `_row_id` of each group, and breaks the ties of a sort above the scan.
    pub is_sorted_later: bool,
    /// If given, only these rows are read. They are sorted.
    pub row_ids: Option<Arc<[i64]>>,
    /// For the output columns that hold encoded rows.
    pub row_decoders: Vec<(usize, RowDecoder)>,
    /// One field per output column of `scan`.
    pub schema: DFSchemaRef,
}

/// Returns the ids of a table's columns, and their fields with lowercase names and no metadata.
pub(super) fn convert_schema(schema: &TableSchema, has_row_id: bool) -> Result<(Vec<ColumnId>, DFSchemaRef)> {
    let row_id = has_row_id.then(Column::for_row_id);
    let convert_column = |column: &Column| {
        (column.id, Field::new(column.name.to_ascii_lowercase(), column.to_arrow().data_type().clone(), true))
    };
    let (ids, fields): (_, Vec<_>) = schema.columns.iter().chain(&row_id).map(convert_column).unzip();
    Ok((ids, Arc::new(DFSchema::try_from(Schema::new(fields))?)))
}

impl ScanProvider {
    pub fn for_table(table: &Arc<QueryTable>, has_row_id: bool) -> Result<Self> {
        let (projection, schema) = convert_schema(table.get_schema(), has_row_id)?;
        Ok(Self {
            scan: Scan::new(table.clone(), ScanOutput::Rows { projection, top_k: None }),
            is_in_row_id_order: false,
            is_sorted_later: false,
            row_ids: None,
            row_decoders: Vec::new(),
            schema,
        })
    }

    pub fn from_plan(plan: &LogicalPlan) -> Option<Self> {
        Self::find_in_plan(plan).cloned()
    }

    pub fn find_in_plan(plan: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::TableScan(node) = plan else { return None };
        node.source.downcast_ref::<DefaultTableSource>()?.table_provider.downcast_ref()
    }

    pub fn estimate_row_count(&self) -> u64 {
        let scan = &self.scan;
        let row_count =
            self.row_ids.as_ref().map_or_else(|| scan.table.get_row_count(), |row_ids| row_ids.len() as u64);
        let matched_count = row_count / ESTIMATED_REDUCTION.saturating_pow(scan.filters.len() as u32);
        match &scan.output {
            ScanOutput::Rows { top_k: None, .. } => matched_count,
            ScanOutput::Rows { top_k: Some(top_k), .. } => matched_count.min(top_k.row_count),
            ScanOutput::Aggregates { group_keys, .. } if group_keys.is_empty() => 1,
            ScanOutput::Aggregates { limit: Some(limit), .. } => matched_count.min(limit.row_count),
            ScanOutput::Aggregates { .. } => matched_count / ESTIMATED_REDUCTION,
        }
    }

    /// DataFusion compares plans without their providers, and runs equal subqueries once. So each plan has a
    /// unique table name, which stands for everything that its scan has absorbed.
    pub fn into_plan(self) -> LogicalPlan {
        let table = &self.scan.table;
        let unique_name = format!("{} {:?}", table.name, table.query.allocate_scan_id());
        create_table_scan(unique_name, self.schema.clone(), self)
    }

    /// Returns `None` if the scan aggregates.
    pub fn get_converter(&self) -> Option<ExpressionConverter<'_>> {
        let ScanOutput::Rows { projection, .. } = &self.scan.output else { return None };
        Some(ExpressionConverter::new(&self.schema, projection, &self.scan.table.query.options))
    }

    /// Converts a filter of a `TableScan`, whose columns have a qualifier that the table's fields lack.
    pub fn convert_table_filter(&self, filter: &Expr) -> Option<Expression> {
        let unqualified = datafusion::logical_expr::expr_rewriter::unnormalize_col(filter.clone());
        self.get_converter()?.convert_expression(&unqualified)
    }
}

/// Keeps out of the scan each filter that can fail on rows that a filter outside it, on the same column, would
/// drop first.
fn keep_guarded_filters(filters: &[&Expr], converted: &mut [Option<Expression>]) {
    let is_local = |index: &usize| converted[*index].is_none();
    let mut guards: Vec<_> = (0..filters.len()).filter(is_local).collect();
    for (index, filter) in filters.iter().enumerate() {
        let is_guard = |guard: &usize| {
            (*guard < index || !can_fail(filters[*guard]))
                && !filters[*guard].column_refs().is_disjoint(&filter.column_refs())
        };
        if converted[index].is_some() && !guards.is_empty() && can_fail(filter) && guards.iter().any(is_guard)
        {
            converted[index] = None;
            guards.push(index);
        }
    }
}

impl fmt::Debug for ScanProvider {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ScanProvider({})", self.scan.table.name)
    }
}

#[async_trait]
impl TableProvider for ScanProvider {
    fn schema(&self) -> SchemaRef {
        self.schema.inner().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        let mut converted: Vec<_> = filters.iter().map(|filter| self.convert_table_filter(filter)).collect();
        let mut scan = self.scan.clone();
        scan.filters = converted.iter().flatten().cloned().collect();
        if !scan.is_supported() {
            // The others still prune if one filter has a function that a node does not run.
            for filter in &mut converted {
                scan.filters = Vec::from_iter(filter.take());
                *filter = scan.is_supported().then(|| scan.filters.pop()).flatten();
            }
            scan.filters = converted.iter().flatten().cloned().collect();
            if !scan.is_supported() {
                converted.fill(None);
            }
        }
        keep_guarded_filters(filters, &mut converted);
        let classify_filter = |filter: &Option<Expression>| match filter {
            Some(_) => TableProviderFilterPushDown::Exact,
            None => TableProviderFilterPushDown::Unsupported,
        };
        Ok(converted.iter().map(classify_filter).collect())
    }

    async fn scan(
        &self,
        _session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        if projection.is_some() || !filters.is_empty() {
            return internal_err!("the projection and filters of {self:?} were not pushed down");
        }
        Ok(Arc::new(ScanExec::new(self.clone())))
    }
}
