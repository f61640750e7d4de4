//! A stage that is still growing, and the exchange that ends it.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::can_hash;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, SortExpr};
use restow_scan::ScanOutput;
use restow_types::{ColumnId, ColumnType};

use super::{Splitter, project_columns, replace_inputs, sort_plan};
use crate::exchange::StageInput;
use crate::general::provider::{ESTIMATED_REDUCTION, ScanProvider};
use crate::general::pushdown::find_column;
use crate::general::row_order::list_columns;
use crate::general::stages::leaf::Leaf;
use crate::general::stages::{Stage, StageOutput};
use crate::scan::find_or_append;

#[derive(Clone)]
pub(super) struct Fragment {
    pub plan: LogicalPlan,
    pub scan: Option<ScanProvider>,
    pub inputs: Vec<StageInput>,
    /// The name of the order column. See [`crate::general::stages::order_column`].
    pub order_name: Option<String>,
    /// Unless it is empty, rows that are equal in these columns are in the same run of the stage.
    pub partition_columns: Vec<Column>,
    /// The rows of the largest table that it reads.
    pub table_row_count: u64,
    /// Whether a grouping or a filter above the scans may have left far fewer rows than those.
    pub is_reduced: bool,
    /// Whether it does more than the client's own scan would. Otherwise it has no earlier stage.
    pub is_worthwhile: bool,
}

/// Returns whether rows can be partitioned by `key`.
pub(super) fn is_partition_key(key: &Expr, schema: &DFSchema) -> bool {
    key.any_column_refs()
        && key.get_type(schema).is_ok_and(|data_type| can_hash(&data_type) && !data_type.is_nested())
}

impl Fragment {
    /// Returns `None` for a scan whose result is small.
    pub fn for_scan(mut provider: ScanProvider, order_name: Option<String>) -> Result<Option<Self>> {
        let (first_row, first_row_type) = provider.scan.create_first_row_aggregate();
        let column_count = provider.scan.get_column_count();
        let (order_index, order_type) = match &mut provider.scan.output {
            _ if provider.row_ids.is_some() || column_count != provider.schema.fields().len() => {
                return Ok(None);
            }
            ScanOutput::Rows { projection, top_k: None } => (
                order_name.as_ref().map(|_| find_or_append(projection, &ColumnId::ROW_ID)),
                ColumnType::Int64,
            ),
            ScanOutput::Aggregates { group_keys, aggregates, limit: None, .. } if !group_keys.is_empty() => (
                order_name.as_ref().map(|_| group_keys.len() + find_or_append(aggregates, &first_row)),
                first_row_type,
            ),
            _ => return Ok(None),
        };
        if !provider.scan.is_supported() {
            return Ok(None);
        }
        let mut columns = list_columns(&provider.schema);
        if let Some(name) = order_name.as_ref().filter(|_| order_index == Some(column_count)) {
            let order_schema = Schema::new(vec![Field::new(name, order_type.to_arrow(), true)]);
            provider.schema = Arc::new(provider.schema.join(&DFSchema::try_from(order_schema)?)?);
        }
        let table_row_count = provider.scan.table.get_row_count();
        let leaf = Leaf {
            index: 0,
            source_stage: None,
            is_broadcast: false,
            schema: provider.schema.clone(),
            row_decoders: provider.row_decoders.clone(),
            estimated_row_count: table_row_count,
            source_statistics: None,
        };
        let mut plan = leaf.into_plan();
        if let Some((name, index)) =
            order_name.as_ref().zip(order_index).filter(|(_, index)| *index < column_count)
        {
            columns.push(columns[index].clone().alias(name));
            plan = project_columns(plan, columns)?;
        }
        Ok(Some(Self {
            plan,
            is_reduced: matches!(provider.scan.output, ScanOutput::Aggregates { .. }),
            scan: Some(provider),
            inputs: Vec::new(),
            order_name,
            partition_columns: Vec::new(),
            table_row_count,
            is_worthwhile: false,
        }))
    }

    pub fn has_scanned_groups(&self) -> bool {
        self.scan
            .as_ref()
            .is_some_and(|provider| matches!(provider.scan.output, ScanOutput::Aggregates { .. }))
    }

    pub fn count_leaves(&self) -> usize {
        usize::from(self.scan.is_some()) + self.inputs.len()
    }

    pub fn get_order_column(&self) -> Option<Expr> {
        self.order_name.as_ref().map(|name| Column::from_name(name).into())
    }

    pub fn get_order_key(&self) -> Option<SortExpr> {
        self.get_order_column().map(|column| column.sort(true, false))
    }

    /// An operator that needs another order merges this sort into its own.
    pub fn sort_by_order(self) -> Self {
        let keys = Vec::from_iter(self.get_order_key());
        Self { plan: sort_plan(self.plan, keys, None), ..self }
    }

    pub fn remove_order(mut self) -> Result<Self> {
        let Some(name) = self.order_name.take() else { return Ok(self) };
        let columns = self.plan.schema().columns().into_iter().filter(|column| column.name != name);
        self.plan = project_columns(self.plan, columns.map(Expr::Column).collect())?;
        Ok(self)
    }

    /// Applies the root of `plan`, which passes on all the columns of its input.
    pub fn add_operator(self, plan: &LogicalPlan) -> Result<Self> {
        Ok(Self { plan: replace_inputs(plan, [self.plan])?.recompute_schema()?, ..self })
    }

    pub fn project_rows(mut self, exprs: &[Expr]) -> Result<Self> {
        let order_column = self.get_order_column();
        self.plan = project_columns(self.plan, exprs.iter().cloned().chain(order_column).collect())?;
        self.map_partition_columns(exprs);
        Ok(self)
    }

    /// Follows the partition columns through the root of the plan, whose first columns are the values of `exprs`.
    pub fn map_partition_columns(&mut self, exprs: &[Expr]) {
        let find_output = |column: &Column| {
            let index = exprs.iter().position(|expr| find_column(expr) == Some(column))?;
            Some(self.plan.schema().qualified_field(index).into())
        };
        self.partition_columns =
            self.partition_columns.iter().map(find_output).collect::<Option<_>>().unwrap_or_default();
    }

    /// Applies `alias`, which leaves the order column without a qualifier.
    pub fn rename_columns(self, alias: &LogicalPlan) -> Result<Self> {
        let pairs = alias.inputs()[0].schema().columns().into_iter().zip(alias.schema().columns());
        let exprs =
            pairs.map(|(column, name)| Expr::Column(column).alias_qualified(name.relation, name.name));
        self.project_rows(&Vec::from_iter(exprs))
    }

    pub fn is_partitioned_by(&self, keys: &[Expr]) -> bool {
        let is_key = |column: &Column| keys.iter().any(|key| find_column(key) == Some(column));
        !self.partition_columns.is_empty() && self.partition_columns.iter().all(is_key)
    }
}

impl Splitter {
    /// Ends `rows` as a stage that is partitioned by `keys`. Returns the leaf that reads it.
    pub(super) fn add_stage(&mut self, rows: Fragment, keys: &[Expr], leaf_index: usize) -> Result<Leaf> {
        let schema = rows.plan.schema().clone();
        let mut columns = list_columns(&schema);
        let add_key = |key: &Expr| {
            find_column(key).and_then(|column| schema.maybe_index_of_column(column)).unwrap_or_else(|| {
                columns.push(key.clone().unalias().alias(format!("PartitionKey{}", columns.len())));
                columns.len() - 1
            })
        };
        let key_indices = keys.iter().map(add_key).collect();
        let column_count = schema.fields().len();
        self.stages.push(Stage {
            plan: if columns.len() > column_count { project_columns(rows.plan, columns)? } else { rows.plan },
            scan: rows.scan,
            inputs: rows.inputs,
            key_indices,
            column_count,
            output: StageOutput::Rows,
            statistics: Arc::default(),
        });
        Ok(Leaf {
            index: leaf_index,
            source_stage: Some(self.stages.len() - 1),
            is_broadcast: keys.is_empty(),
            schema,
            row_decoders: Vec::new(),
            estimated_row_count: rows.table_row_count / if rows.is_reduced { ESTIMATED_REDUCTION } else { 1 },
            source_statistics: None,
        })
    }

    /// Ends `rows` as a stage, and returns the same rows as the leaf `leaf_index` of another. Without keys, they are
    /// broadcast.
    pub(super) fn exchange_rows(
        &mut self,
        rows: Fragment,
        keys: &[Expr],
        leaf_index: usize,
    ) -> Result<Fragment> {
        let order_name = rows.order_name.clone();
        let Fragment { table_row_count, is_reduced, .. } = rows;
        let plan = self.add_stage(rows, keys, leaf_index)?.into_plan();
        let key_columns = keys.iter().map(|key| find_column(key).cloned());
        Ok(Fragment {
            plan,
            scan: None,
            inputs: vec![StageInput { stage: self.stages.len() - 1, is_broadcast: keys.is_empty() }],
            order_name,
            partition_columns: key_columns.collect::<Option<_>>().unwrap_or_default(),
            table_row_count,
            is_reduced,
            is_worthwhile: true,
        })
    }

    /// Brings together the rows that are equal in `keys`. Returns `None` if no key can partition them.
    pub(super) fn partition_rows(&mut self, rows: Fragment, keys: &[Expr]) -> Result<Option<Fragment>> {
        if rows.is_partitioned_by(keys) {
            return Ok(Some(rows));
        }
        let keys =
            Vec::from_iter(keys.iter().filter(|key| is_partition_key(key, rows.plan.schema())).cloned());
        (!keys.is_empty()).then(|| self.exchange_rows(rows, &keys, 0)).transpose()
    }
}
