//! One scan, and the local steps that finish its result.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::SortOptions;
use arrow::datatypes::SchemaRef;
use futures::{StreamExt, stream};
use restow_nested::decode_if_array;
use restow_scan::{Aggregate, Expression, MAX_TOP_K_ROWS, ScanOutput, SortKey, TopK};
use restow_types::{ColumnId, Result};

use crate::BatchStream;
use crate::explain::describe_scan;
use crate::general::{ReusablePlan, is_known_to_move};
use crate::query::QueryTable;
use crate::scan::{Scan, create_first_row_id_aggregate, create_group_limit, find_or_append};
use crate::sort::{SortField, collect_within, sort_batches};

/// A value in the select list or in `ORDER BY`.
#[derive(Clone, PartialEq)]
pub(super) enum Term {
    Scalar(Expression),
    Aggregate(Aggregate),
    /// An array column, whose stored bytes do not compare as its values do.
    Array(ColumnId),
}

pub(super) struct ResolvedSelect {
    pub terms: Vec<Term>,
    /// One field per term.
    pub schema: SchemaRef,
    pub filters: Vec<Expression>,
    pub group_keys: Vec<Expression>,
    pub sort_keys: Vec<(Term, SortOptions)>,
    pub limit: Option<usize>,
    pub offset: usize,
}

pub(crate) struct DirectPlan {
    pub schema: SchemaRef,
    scan: Scan,
    remainder: Remainder,
}

/// The local steps.
enum Remainder {
    Columns {
        layout: Layout,
        /// The number of rows to keep before `offset` is applied.
        row_limit: Option<usize>,
        offset: usize,
    },
    Reused(Arc<ReusablePlan>),
}

/// Where the values are in the batches of the scan.
struct Layout {
    output_indices: Vec<usize>,
    /// Empty if the scan's own order is final.
    sort_fields: Vec<SortField>,
}

impl DirectPlan {
    pub(super) fn new(select: ResolvedSelect, table: &Arc<QueryTable>) -> Option<Self> {
        let row_limit = select.limit.map(|limit| limit + select.offset);
        if row_limit.is_none() && select.offset > 0 || select.limit == Some(0) {
            return None;
        }
        let has_aggregate = select.terms.iter().any(|term| matches!(term, Term::Aggregate(_)));
        let (output, layout) = if has_aggregate || !select.group_keys.is_empty() {
            plan_aggregates(&select, row_limit)?
        } else {
            plan_rows(&select, row_limit)?
        };
        let mut scan = Scan::new(table.clone(), output);
        scan.filters = select.filters;
        // Only the general planner sorts on the nodes.
        if !layout.sort_fields.is_empty() && is_known_to_move(&scan) {
            return None;
        }
        let remainder = Remainder::Columns { layout, row_limit, offset: select.offset };
        Some(Self { schema: select.schema, scan, remainder })
    }

    pub(super) fn from_reusable_plan(
        plan: Arc<ReusablePlan>,
        table: &Arc<QueryTable>,
        filters: Vec<Expression>,
    ) -> Self {
        Self {
            schema: plan.schema.clone(),
            scan: plan.create_scan(table, filters),
            remainder: Remainder::Reused(plan),
        }
    }

    /// Returns `None` if the scan is not supported, or if its result is too large to sort in memory.
    pub async fn execute(&self) -> Result<Option<BatchStream>> {
        let (layout, row_limit, mut rows_to_skip) = match &self.remainder {
            Remainder::Columns { layout, row_limit, offset } => (layout, *row_limit, *offset),
            Remainder::Reused(plan) => {
                let batch = Box::pin(plan.execute(&self.scan)).await?;
                return Ok(batch.map(|batch| stream::iter([Ok(batch)]).boxed()));
            }
        };
        let Ok(mut batches) = self.scan.execute() else { return Ok(None) };
        if !layout.sort_fields.is_empty() {
            let max_row_count = self.scan.get_max_buffered_rows();
            let collected =
                collect_within(batches, max_row_count, self.scan.get_max_buffered_bytes()).await?;
            let Some(collected) = collected else { return Ok(None) };
            batches = sort_batches(&collected, &layout.sort_fields, row_limit)?;
        }
        let schema = self.schema.clone();
        let output_indices = layout.output_indices.clone();
        let finish_batch = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let skipped_count = rows_to_skip.min(batch.num_rows());
            rows_to_skip -= skipped_count;
            let columns = output_indices.iter().zip(schema.fields());
            let columns =
                columns.map(|(index, field)| decode_if_array(batch.column(*index), field.data_type()));
            let batch = RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)?;
            Ok(if skipped_count == 0 {
                batch
            } else {
                batch.slice(skipped_count, batch.num_rows() - skipped_count)
            })
        };
        Ok(Some(batches.map(finish_batch).boxed()))
    }

    pub fn describe_plan(&self) -> Vec<String> {
        let mut lines = vec!["Planner: direct".to_owned()];
        if let Remainder::Columns { layout, row_limit, offset } = &self.remainder {
            lines.extend((*offset > 0).then(|| format!("Skip {offset} rows")));
            if !layout.sort_fields.is_empty() {
                lines
                    .push(row_limit.map_or("Sort".to_owned(), |limit| format!("Sort and keep {limit} rows")));
            }
        }
        lines.extend(describe_scan(&self.scan));
        lines
    }
}

fn plan_rows(select: &ResolvedSelect, row_limit: Option<usize>) -> Option<(ScanOutput, Layout)> {
    let get_column_id = |term: &Term| match term {
        Term::Scalar(Expression::Column(id)) => Some(*id),
        _ => None,
    };
    let mut projection = Vec::new();
    let mut layout = Layout { output_indices: Vec::new(), sort_fields: Vec::new() };
    for term in &select.terms {
        let id = if let Term::Array(id) = term { *id } else { get_column_id(term)? };
        layout.output_indices.push(find_or_append(&mut projection, &id));
    }
    let mut sort_keys = Vec::new();
    for (term, SortOptions { descending, nulls_first }) in &select.sort_keys {
        sort_keys.push(SortKey {
            expression: Expression::Column(get_column_id(term)?),
            descending: *descending,
            nulls_first: *nulls_first,
        });
    }
    let mut top_k = None;
    match row_limit.map(|limit| limit as u64) {
        Some(row_count @ ..=MAX_TOP_K_ROWS) => top_k = Some(TopK { sort_keys, row_count }),
        Some(_) => return None,
        None if sort_keys.is_empty() => {}
        None => {
            for (term, options) in &select.sort_keys {
                layout.sort_fields.push((find_or_append(&mut projection, &get_column_id(term)?), *options));
            }
            layout
                .sort_fields
                .push((find_or_append(&mut projection, &ColumnId::ROW_ID), SortOptions::default()));
        }
    }
    Some((ScanOutput::Rows { projection, top_k }, layout))
}

fn plan_aggregates(select: &ResolvedSelect, row_limit: Option<usize>) -> Option<(ScanOutput, Layout)> {
    let mut group_keys = Vec::new();
    let mut aggregates = Vec::new();
    for key in &select.group_keys {
        find_or_append(&mut group_keys, key);
    }
    let mut locate_term = |term: &Term| match term {
        Term::Scalar(expression) => group_keys.iter().position(|key| key == expression),
        Term::Aggregate(aggregate) => Some(group_keys.len() + find_or_append(&mut aggregates, aggregate)),
        Term::Array(_) => None,
    };
    let output_indices = select.terms.iter().map(&mut locate_term).collect::<Option<_>>()?;
    let mut sort_fields = Vec::new();
    for (term, options) in &select.sort_keys {
        sort_fields.push((locate_term(term)?, *options));
    }
    let can_tie = (0..group_keys.len()).any(|key| sort_fields.iter().all(|(index, _)| *index != key));
    if can_tie && (select.limit.is_some() || !sort_fields.is_empty()) {
        let first_row_id = Term::Aggregate(create_first_row_id_aggregate());
        sort_fields.push((locate_term(&first_row_id)?, SortOptions::default()));
    }
    let limit = row_limit.and_then(|row_count| create_group_limit(&sort_fields, row_count));
    if limit.is_some() {
        sort_fields.clear();
    }
    Some((
        ScanOutput::Aggregates { unnest: None, group_keys, aggregates, limit },
        Layout { output_indices, sort_fields },
    ))
}
