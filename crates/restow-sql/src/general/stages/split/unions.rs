//! Places a `UNION ALL`. A stage has at most one scan, so each branch is a stage, and the next one reads them all.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, Union, lit};

use super::aggregates::list_renamed_columns;
use super::fragment::{Fragment, is_partition_key};
use super::{Placement, Splitter, project_columns};
use crate::general::row_order::list_columns;
use crate::general::stages::order_column::pair_orders;

/// The stages of a query run one after another.
const MAX_BRANCH_COUNT: usize = 16;

impl Splitter {
    /// Returns `None`, and adds no stage, unless every branch is on the nodes and can be partitioned.
    pub(super) fn place_union(
        &mut self,
        plan: &LogicalPlan,
        inputs: &[Placement],
    ) -> Result<Option<Fragment>> {
        let get_fragment = |input: &Placement| match input {
            Placement::Nodes(rows) => Some((**rows).clone()),
            Placement::Client(_) => None,
        };
        let Some(branches) = inputs.iter().map(get_fragment).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let list_keys = |plan: &LogicalPlan| {
            Vec::from_iter(
                list_columns(plan.schema()).into_iter().filter(|key| is_partition_key(key, plan.schema())),
            )
        };
        if branches.len() > MAX_BRANCH_COUNT || branches.iter().any(|rows| list_keys(&rows.plan).is_empty()) {
            return Ok(None);
        }
        let is_reduced = branches.iter().all(|rows| rows.is_reduced);
        let order_name = branches[0].order_name.as_ref().map(|_| self.create_order_name());
        let (mut plans, mut stage_inputs, mut table_row_count) = (Vec::new(), Vec::new(), 0);
        for (index, rows) in branches.into_iter().enumerate() {
            // Any keys that spread the rows will do.
            let keys = rows.get_order_column().map_or_else(|| list_keys(&rows.plan), |column| vec![column]);
            let rows = self.exchange_rows(rows, &keys, index)?;
            let name_column = |(index, column): (usize, Expr)| column.alias(format!("Union{index}"));
            let values = list_columns(rows.plan.schema()).into_iter().take(plan.schema().fields().len());
            let order = rows.get_order_column().zip(order_name.as_ref());
            let order = order.map(|(column, name)| pair_orders(lit(index as i64), column).alias(name));
            let columns = values.enumerate().map(name_column).chain(order).collect();
            plans.push(Arc::new(project_columns(rows.plan, columns)?));
            stage_inputs.extend(rows.inputs);
            table_row_count += rows.table_row_count;
        }
        let union = LogicalPlan::Union(Union::try_new_with_loose_types(plans)?);
        let columns = list_renamed_columns(&union, plan.schema());
        Ok(Some(Fragment {
            plan: project_columns(union, columns)?,
            scan: None,
            inputs: stage_inputs,
            order_name,
            partition_columns: Vec::new(),
            table_row_count,
            is_reduced,
            is_worthwhile: true,
        }))
    }
}
