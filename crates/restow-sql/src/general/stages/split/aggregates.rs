//! Places a grouping that no scan has absorbed.

use std::sync::Arc;

use datafusion::common::{Column, DFSchema, Result};
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use super::fragment::{Fragment, is_partition_key};
use super::{Placement, Splitter, project_columns};
use crate::general::pushdown::find_call;
use crate::general::row_order::{is_order_sensitive, list_columns};
use crate::general::stages::partial_aggregates::divide_call;

fn group_rows(input: LogicalPlan, keys: Vec<Expr>, aggregates: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(input), keys, aggregates)?))
}

/// Returns the columns of `plan`, the first of which get the names of `schema`.
pub(super) fn list_renamed_columns(plan: &LogicalPlan, schema: &DFSchema) -> Vec<Expr> {
    let mut names = schema.columns().into_iter();
    let rename_column = |column: Expr| match names.next() {
        Some(name) => column.alias_qualified(name.relation, name.name),
        None => column,
    };
    list_columns(plan.schema()).into_iter().map(rename_column).collect()
}

/// Returns the argument, if every aggregate is a `count(DISTINCT x)` or the like of the same one.
fn find_distinct_argument(node: &Aggregate) -> Option<&Expr> {
    let find_argument = |expr| {
        let call = find_call(expr).filter(|call| call.params.distinct && call.params.filter.is_none())?;
        let [argument] = &call.params.args[..] else { return None };
        (!is_order_sensitive(expr)).then_some(argument)
    };
    let arguments: Vec<_> = node.aggr_expr.iter().map(find_argument).collect::<Option<_>>()?;
    let first = *arguments.first()?;
    (arguments.iter().all(|argument| *argument == first) && is_partition_key(first, node.input.schema()))
        .then_some(first)
}

impl Splitter {
    pub(super) fn place_aggregate(
        &mut self,
        node: &Aggregate,
        input: Fragment,
        is_order_needed: bool,
    ) -> Result<Option<Placement>> {
        if node.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) {
            return Ok(None);
        }
        let input = Fragment { is_reduced: true, ..input };
        let keys = &node.group_expr;
        let first_row = input.get_order_column().filter(|_| is_order_needed && !keys.is_empty()).map(min);
        let order_name = first_row.as_ref().map(|_| self.create_order_name());
        if order_name.is_none()
            && !input.is_partitioned_by(keys)
            && keys.iter().all(|key| is_partition_key(key, node.input.schema()))
            && let Some(argument) = find_distinct_argument(node)
        {
            return self.place_distinct_aggregate(node, argument, input);
        }
        let first_row = first_row.zip(order_name.as_ref()).map(|(call, name)| call.alias(name));
        let aggregates = Vec::from_iter(node.aggr_expr.iter().cloned().chain(first_row));
        let calls = aggregates.iter().map(|expr| divide_call(find_call(expr)?, input.plan.schema()));
        let can_exchange =
            keys.is_empty() || keys.iter().any(|key| is_partition_key(key, input.plan.schema()));
        let Some(calls) =
            calls.collect::<Option<Vec<_>>>().filter(|_| can_exchange && !input.is_partitioned_by(keys))
        else {
            let Some(mut rows) = self.partition_rows(input, keys)? else { return Ok(None) };
            if node.aggr_expr.iter().any(is_order_sensitive) {
                rows = rows.sort_by_order();
            }
            let mut groups =
                Fragment { plan: group_rows(rows.plan, keys.clone(), aggregates)?, order_name, ..rows };
            groups.map_partition_columns(keys);
            return Ok(Some(groups.into()));
        };

        let name_column = |(index, expr): (usize, Expr)| expr.unalias().alias(format!("Partial{index}"));
        let (partial_calls, merges): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
        let mut partial_keys =
            Vec::from_iter(keys.iter().cloned().chain(partial_calls).enumerate().map(name_column));
        let partial_calls = partial_keys.split_off(keys.len());
        let plan = group_rows(input.plan, partial_keys, partial_calls)?;
        let schema = plan.schema().clone();
        let partial_groups = Fragment { plan, order_name: None, partition_columns: Vec::new(), ..input };

        let mut key_columns = list_columns(&schema);
        let states = key_columns.split_off(keys.len());
        let mut merges =
            Vec::from_iter(merges.into_iter().zip(states).map(|(merge, state)| merge.call(vec![state])));
        if keys.is_empty() {
            let states = self.gather_rows(partial_groups, Vec::new(), None, &schema)?;
            let total = group_rows(states, Vec::new(), merges)?;
            let columns = list_renamed_columns(&total, &node.schema);
            return project_columns(total, columns).map(|plan| Some(Placement::Client(plan)));
        }
        if let Some(name) = &order_name {
            let first_row = merges.pop();
            merges.extend(first_row.map(|call| call.alias(name)));
        }
        let mut groups =
            self.partition_rows(partial_groups, &key_columns)?.expect("a key can partition the groups");
        groups.plan = group_rows(groups.plan, key_columns, merges)?;
        let columns = list_renamed_columns(&groups.plan, &node.schema);
        Ok(Some(Fragment { order_name, ..groups.project_rows(&columns)? }.into()))
    }

    /// Removes the duplicates first, by an exchange of the values, so that few groups still use all nodes.
    fn place_distinct_aggregate(
        &mut self,
        node: &Aggregate,
        argument: &Expr,
        input: Fragment,
    ) -> Result<Option<Placement>> {
        let name_key = |(index, key): (usize, &Expr)| key.clone().unalias().alias(format!("Distinct{index}"));
        let keys = node.group_expr.iter().chain([argument]).enumerate().map(name_key).collect();
        let pairs = Aggregate::try_new(node.input.clone(), keys, Vec::new())?;
        let Some(Placement::Nodes(pair_rows)) = self.place_aggregate(&pairs, input, false)? else {
            unreachable!("a grouping by partition keys runs on the nodes");
        };
        let mut keys = list_columns(&pairs.schema);
        let value = Vec::from_iter(keys.pop());
        let remove_distinct = |(index, expr): (usize, &Expr)| {
            let mut call = find_call(expr).expect("`find_distinct_argument` has found a call").clone();
            call.params.distinct = false;
            call.params.args = value.clone();
            Expr::AggregateFunction(call).alias(format!("Total{index}"))
        };
        let aggregates = node.aggr_expr.iter().enumerate().map(remove_distinct).collect();
        let total = Aggregate::try_new(Arc::new(LogicalPlan::Aggregate(pairs.clone())), keys, aggregates)?;
        let names = total.schema.columns().into_iter().zip(node.schema.columns());
        let rename_column =
            |(column, name): (Column, Column)| Expr::Column(column).alias_qualified(name.relation, name.name);
        let columns: Vec<_> = names.map(rename_column).collect();
        let plan = match self.place_aggregate(&total, (*pair_rows).clone(), false)? {
            Some(Placement::Nodes(groups)) => return Ok(Some(groups.project_rows(&columns)?.into())),
            Some(Placement::Client(plan)) => plan,
            None => {
                let rows = self.gather_rows(*pair_rows, Vec::new(), None, &pairs.schema)?;
                group_rows(rows, total.group_expr, total.aggr_expr)?
            }
        };
        project_columns(plan, columns).map(|plan| Some(Placement::Client(plan)))
    }
}
