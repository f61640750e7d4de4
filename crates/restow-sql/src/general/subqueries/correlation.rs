//! Splits a correlated subquery into rows that name no outer column, and the conditions that join them to the
//! outer rows.
//!
//! Where only filters name outer columns, they become the conditions. Any other subquery is joined with its
//! domain, which reads the outer rows a second time.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator,
};

use super::references::{
    bind_expression, has_expression, has_subquery, list_expression_columns, list_outer_columns,
};
use super::{Rewriter, add_filter, list_columns, project_plan, reject_subquery};
use crate::scan::find_or_append;

pub(super) struct Correlation {
    pub rows: LogicalPlan,
    /// On the columns of `rows` and on outer columns.
    pub conditions: Vec<Expr>,
}

/// A subquery whose columns have names that no outer row has.
pub(super) struct JoinInput {
    pub rows: LogicalPlan,
    /// The condition and the values are on the columns of a join of the outer rows with `rows`.
    pub condition: Option<Expr>,
    pub values: Vec<Expr>,
}

impl Rewriter {
    /// The rows keep the columns of `subquery`.
    pub(super) fn correlate_rows(
        &mut self,
        subquery: LogicalPlan,
        outer_rows: &LogicalPlan,
    ) -> Result<Correlation> {
        if let Some(correlation) = self.pull_up_filters(&subquery)? {
            return Ok(correlation);
        }
        let domain = self.create_domain(outer_rows, &subquery)?;
        Ok(Correlation { rows: self.join_domain(subquery, &domain)?, conditions: domain.list_conditions() })
    }

    /// `node` has no `GROUP BY`. An outer row matches one of the rows, or none if its group is empty.
    pub(super) fn correlate_aggregate(
        &mut self,
        node: Aggregate,
        outer_rows: &LogicalPlan,
    ) -> Result<Correlation> {
        let is_correlated = |call: &Expr| !list_expression_columns(call, node.input.schema()).is_empty();
        if node.aggr_expr.iter().any(|call| call.contains_outer() && !call.any_column_refs()) {
            return reject_subquery("an aggregate of only outer columns in a subquery");
        }
        if !node.aggr_expr.iter().any(|call| is_correlated(call) || call.is_volatile())
            && let Some(Correlation { rows, conditions }) = self.pull_up_filters(&node.input)?
            && let Some(keys) = find_equality_keys(&conditions, rows.schema(), outer_rows.schema())
        {
            let groups = Aggregate::try_new(rows.into(), keys, node.aggr_expr)?;
            return Ok(Correlation { rows: LogicalPlan::Aggregate(groups), conditions });
        }
        let subquery = LogicalPlan::Aggregate(node);
        let domain = self.create_domain(outer_rows, &subquery)?;
        Ok(Correlation { rows: self.join_domain(subquery, &domain)?, conditions: domain.list_conditions() })
    }

    /// Returns `None` if more than filters name outer columns, or if they cannot move to the root. A program
    /// must not see the rows that they drop (invariant I8).
    fn pull_up_filters(&mut self, plan: &LogicalPlan) -> Result<Option<Correlation>> {
        if list_outer_columns(plan).is_empty() {
            return Ok(Some(Correlation { rows: plan.clone(), conditions: Vec::new() }));
        }
        let input = match plan {
            _ if has_expression(plan, &Expr::is_volatile_node) => return Ok(None),
            LogicalPlan::Filter(node) => &node.input,
            LogicalPlan::Projection(node) => &node.input,
            _ => return Ok(None),
        };
        let is_correlated = |expr: &&Expr| !list_expression_columns(expr, input.schema()).is_empty();
        let Some(Correlation { rows, mut conditions }) = self.pull_up_filters(input)? else {
            return Ok(None);
        };
        match plan {
            LogicalPlan::Filter(node) => {
                let (correlated, local): (Vec<_>, Vec<_>) =
                    split_conjunction(&node.predicate).into_iter().partition(is_correlated);
                if correlated.iter().copied().any(has_subquery) {
                    return Ok(None);
                }
                conditions.extend(correlated.into_iter().cloned());
                Ok(Some(Correlation { rows: add_filter(rows, local.into_iter().cloned())?, conditions }))
            }
            LogicalPlan::Projection(node) if !node.expr.iter().any(|expr| is_correlated(&expr)) => {
                let renamed = self.rename_columns(&mut conditions, None)?;
                Ok(Some(Correlation {
                    rows: project_plan(rows, node.expr.iter().cloned().chain(renamed))?,
                    conditions,
                }))
            }
            _ => Ok(None),
        }
    }

    /// `values` are on the columns of the correlation's rows and on outer columns.
    pub(super) fn create_join_input(
        &mut self,
        correlation: Correlation,
        values: Vec<Expr>,
    ) -> Result<JoinInput> {
        let relation = self.create_column().name;
        let value_count = values.len();
        let mut values = [values, correlation.conditions].concat();
        let mut columns = self.rename_columns(&mut values, Some(&relation))?;
        if columns.is_empty() {
            // The mark of a join takes its qualifier from a column.
            columns.push(datafusion::logical_expr::lit(true).alias(self.create_column().name));
        }
        let rows = project_plan(correlation.rows, columns)?;
        let rows = LogicalPlanBuilder::from(rows)
            .alias(datafusion::common::TableReference::bare(relation))?
            .build()?;
        let mut values = values.into_iter().map(bind_expression).collect::<Result<Vec<_>>>()?;
        Ok(JoinInput { rows, condition: conjunction(values.split_off(value_count)), values })
    }

    /// Gives the columns in `exprs` new names, and returns the select list that defines those.
    fn rename_columns(&mut self, exprs: &mut [Expr], relation: Option<&str>) -> Result<Vec<Expr>> {
        let mut columns = Vec::new();
        let mut names = Vec::new();
        let mut rename_column = |expr| {
            let Expr::Column(column) = &expr else { return Ok(Transformed::no(expr)) };
            let index = find_or_append(&mut columns, column);
            names.resize_with(columns.len(), || self.create_column().name);
            let relation = relation.map(datafusion::common::TableReference::bare);
            Ok(Transformed::yes(Column::new(relation, &names[index]).into()))
        };
        for expr in exprs {
            *expr = std::mem::take(expr).transform_up(&mut rename_column)?.data;
        }
        Ok(columns.into_iter().zip(names).map(|(column, name)| Expr::Column(column).alias(name)).collect())
    }
}

/// Returns the inner columns if each condition equates one with an outer column, without a lossy conversion.
fn find_equality_keys(conditions: &[Expr], schema: &DFSchema, outer_schema: &DFSchema) -> Option<Vec<Expr>> {
    let mut keys = Vec::new();
    for condition in conditions {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return None };
        let ((key @ Expr::Column(_), Expr::OuterReferenceColumn(_, outer_column))
        | (Expr::OuterReferenceColumn(_, outer_column), key @ Expr::Column(_))) = (&**left, &**right)
        else {
            return None;
        };
        let key_type = key.get_type(schema).ok()?;
        let outer_type = Expr::from(outer_column.clone()).get_type(outer_schema).ok()?;
        if key_type != outer_type && !(key_type.is_integer() && outer_type.is_integer()) {
            return None;
        }
        find_or_append(&mut keys, key);
    }
    Some(keys)
}

/// Returns the columns of `subquery` as expressions on a plan, which is below its select list if that allows.
pub(super) fn split_select_list(subquery: &LogicalPlan) -> (LogicalPlan, Vec<Expr>) {
    match subquery {
        LogicalPlan::Projection(node)
            if !node.expr.iter().any(|expr| has_subquery(expr) || expr.is_volatile()) =>
        {
            (
                node.input.as_ref().clone(),
                node.expr.iter().map(|expr| expr.clone().unalias_nested().data).collect(),
            )
        }
        _ => (subquery.clone(), list_columns(subquery.schema())),
    }
}
