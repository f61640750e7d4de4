//! The part of a query that is pushed down to one table.

use std::sync::Arc;

use parking_lot::Mutex;
use restow_sandbox::Program;
use restow_scan::{
    Aggregate, AggregateFunction, CompiledScan, Expression, GroupLimit, MAX_TOP_K_ROWS, ScanOutput, ScanPlan,
    ScanSummary, SortKey,
};
use restow_types::{ColumnId, ColumnType, Result};

use super::query::{QueryTable, ScanId};
use crate::BatchStream;
use crate::sort::SortField;

/// The size of the rows that are sorted in memory at one time, by an estimate from their types.
const MAX_BUFFERED_BYTES: u64 = 128 << 20;
/// The general planner sorts more groups on several cores, and can spill them.
const MAX_BUFFERED_GROUP_COUNT: u64 = 4 << 20;
const ESTIMATED_STRING_BYTES: u64 = 64;

#[derive(Clone)]
pub(crate) struct Scan {
    id: ScanId,
    pub table: Arc<QueryTable>,
    /// The operands of a conjunction.
    pub filters: Vec<Expression>,
    pub output: ScanOutput,
    /// For a grouping of sorted rows, the keys that precede `_row_id` in their order.
    pub input_order: Vec<SortKey>,
}

/// The stored columns and the programs that a scan refers to.
#[derive(Default)]
struct References {
    columns: Vec<ColumnId>,
    has_program_call: bool,
}

impl Scan {
    pub fn new(table: Arc<QueryTable>, output: ScanOutput) -> Self {
        Self {
            id: table.query.allocate_scan_id(),
            table,
            filters: Vec::new(),
            output,
            input_order: Vec::new(),
        }
    }

    /// Returns the aggregate that orders the groups by their first rows, and its type.
    pub fn create_first_row_aggregate(&self) -> (Aggregate, ColumnType) {
        if self.input_order.is_empty() {
            return (create_first_row_id_aggregate(), ColumnType::Int64);
        }
        let value = Expression::Column(ColumnId::ROW_ID).into();
        let argument = Some(Expression::EncodeRow { sort_keys: self.input_order.clone(), value });
        (Aggregate { function: AggregateFunction::Min, argument }, ColumnType::Binary)
    }

    /// Returns whether the scan is within the limits of the scan engine.
    pub fn is_supported(&self) -> bool {
        let (plan, programs) = self.create_plan();
        CompiledScan::new(&plan, programs).is_ok()
    }

    /// Returns true unless the scan engine knows that no row makes one of `filters` fail.
    pub fn can_filters_fail(&self, filters: &[Expression]) -> bool {
        let (plan, programs) = Self { filters: filters.to_vec(), ..self.clone() }.create_plan();
        !CompiledScan::new(&plan, programs).is_ok_and(|scan| scan.is_filter_infallible())
    }

    /// Fails if the scan is not supported. The order of the rows is undefined unless the output has a top-k.
    pub fn execute(&self) -> Result<BatchStream> {
        let query = &self.table.query;
        let (plan, programs) = self.create_plan();
        let scan = self.table.reader.start_scan(plan, programs, query.options.no_pushdown)?;
        query.track_scan(self.id, scan.summary);
        Ok(scan.batches)
    }

    /// Returns the statistics of a run that the nodes do without [`Self::execute`].
    pub fn track_new_run(&self) -> Arc<Mutex<ScanSummary>> {
        let summary = Arc::<Mutex<_>>::default();
        self.table.query.track_scan(self.id, summary.clone());
        summary
    }

    pub fn create_plan(&self) -> (ScanPlan, Vec<Arc<Program>>) {
        let options = &self.table.query.options;
        let schema = self.table.get_schema();
        let references = self.collect_references();
        let plan = ScanPlan {
            columns: references.columns.iter().filter_map(|id| schema.get_column(*id)).cloned().collect(),
            filter: (!self.filters.is_empty()).then(|| Expression::And(self.filters.clone())),
            output: self.output.clone(),
            use_pruning: !options.no_index,
        };
        let programs = options.programs.iter().filter(|_| references.has_program_call);
        (plan, programs.map(|(_, program)| program.clone()).collect())
    }

    /// Returns `None` if the scan has not run.
    pub fn get_statistics(&self) -> Option<ScanSummary> {
        self.table.query.sum_statistics(Some(self.id))
    }

    pub fn get_column_count(&self) -> usize {
        match &self.output {
            ScanOutput::Rows { projection, .. } => projection.len(),
            ScanOutput::Aggregates { group_keys, aggregates, .. } => group_keys.len() + aggregates.len(),
        }
    }

    /// Returns the size of the values that may be sorted in memory at one time. A sort holds them three times.
    pub fn get_max_buffered_bytes(&self) -> usize {
        (self.table.query.limits.get_limit_bytes() / 3).min(MAX_BUFFERED_BYTES as usize)
    }

    /// Returns how many of the scan's rows may be sorted in memory at one time.
    pub fn get_max_buffered_rows(&self) -> u64 {
        let ScanOutput::Rows { projection, .. } = &self.output else {
            return MAX_BUFFERED_GROUP_COUNT;
        };
        let estimate_bytes =
            |id: &ColumnId| match self.table.get_column(*id).map(|column| &column.column_type) {
                Some(ColumnType::String | ColumnType::Binary) => ESTIMATED_STRING_BYTES,
                Some(ColumnType::Decimal { .. }) => 16,
                _ => 8,
            };
        MAX_BUFFERED_BYTES / projection.iter().map(estimate_bytes).sum::<u64>().max(1)
    }

    fn collect_references(&self) -> References {
        let mut references = References::default();
        references.add_expressions(&self.filters);
        match &self.output {
            ScanOutput::Rows { projection, top_k } => {
                references.columns.extend(projection);
                references.add_expressions(
                    top_k.iter().flat_map(|top_k| &top_k.sort_keys).map(|key| &key.expression),
                );
            }
            ScanOutput::Aggregates { group_keys, aggregates, unnest, .. } => {
                references.columns.extend(unnest.iter().map(|unnest| unnest.column));
                references.add_expressions(unnest.iter().flat_map(|unnest| &unnest.filter));
                references.add_expressions(group_keys);
                references.add_expressions(aggregates.iter().flat_map(|aggregate| &aggregate.argument));
            }
        }
        references.columns.sort_unstable();
        references.columns.dedup();
        references
    }
}

impl References {
    fn add_expressions<'a>(&mut self, expressions: impl IntoIterator<Item = &'a Expression>) {
        expressions.into_iter().for_each(|expression| self.add_expression(expression));
    }

    fn add_expression(&mut self, expression: &Expression) {
        match expression {
            Expression::Column(id) => self.columns.push(*id),
            Expression::Program { .. } => self.has_program_call = true,
            _ => {}
        }
        self.add_expressions(expression.list_operands());
    }
}

pub(crate) fn parse_aggregate_function(name: &str) -> Option<AggregateFunction> {
    Some(match name.to_ascii_lowercase().as_str() {
        "count" => AggregateFunction::Count,
        "sum" => AggregateFunction::Sum,
        "min" => AggregateFunction::Min,
        "max" => AggregateFunction::Max,
        "avg" => AggregateFunction::Avg,
        _ => return None,
    })
}

/// Returns `min(_row_id)`, which orders the groups that nothing else orders.
pub(crate) fn create_first_row_id_aggregate() -> Aggregate {
    Aggregate { function: AggregateFunction::Min, argument: Some(Expression::Column(ColumnId::ROW_ID)) }
}

/// Returns `None` if a scan cannot keep the first `row_count` groups itself.
pub(crate) fn create_group_limit(fields: &[SortField], row_count: usize) -> Option<Box<GroupLimit>> {
    let convert_field = |(index, options): &SortField| restow_scan::SortField {
        index: *index,
        descending: options.descending,
        nulls_first: options.nulls_first,
    };
    let row_count =
        Some(row_count as u64).filter(|count| (1..=MAX_TOP_K_ROWS).contains(count) && !fields.is_empty())?;
    Some(Box::new(GroupLimit { sort_fields: fields.iter().map(convert_field).collect(), row_count }))
}

/// Returns the index of `item` in `items`, to which it is appended if it is absent.
pub(crate) fn find_or_append<T: PartialEq + Clone>(items: &mut Vec<T>, item: &T) -> usize {
    items.iter().position(|candidate| candidate == item).unwrap_or_else(|| {
        items.push(item.clone());
        items.len() - 1
    })
}

/// Returns `CASE WHEN condition THEN value END`.
pub(crate) fn restrict_value(
    value: Expression,
    column_type: ColumnType,
    condition: Expression,
) -> Expression {
    let otherwise = Expression::Literal { value: None, column_type }.into();
    Expression::Case { branches: vec![(condition, value)], otherwise }
}
