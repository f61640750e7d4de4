//! Runs a correlated subquery once for all outer rows, by joining its leaves with its domain.
//!
//! The domain is the set of distinct values of the outer columns. Each step of the subquery carries the domain's
//! columns along and groups or partitions by them (Neumann and Kemper, "Unnesting Arbitrary Queries", 2015).

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprFunctionExt, FetchType, Join, Limit, LogicalPlan, LogicalPlanBuilder,
    SkipType, Union, lit,
};

use super::references::{bind_node, is_lateral, list_columns_outside, list_outer_columns, rename_outside};
use super::{
    ROW_NUMBER_PREFIX, Rewriter, add_filter, calls_random, complete_aggregate, join_plans, list_columns,
    needs_join, project_plan, reject_subquery,
};
use crate::general::null_safe_joins::compare_null_safely;

pub(super) struct Domain {
    /// The distinct values, under the names `keys`.
    rows: LogicalPlan,
    outer_columns: Vec<Column>,
    pub keys: Vec<Column>,
}

impl Domain {
    fn list_keys(&self) -> Vec<Expr> {
        self.keys.iter().cloned().map(Expr::Column).collect()
    }

    fn find_key(&self, outer_column: &Column) -> Option<Column> {
        Some(self.keys[self.outer_columns.iter().position(|column| column == outer_column)?].clone())
    }

    /// Returns the conditions under which a row with the domain's keys belongs to an outer row.
    pub fn list_conditions(&self) -> Vec<Expr> {
        let compare_key = |(column, key): (&Column, Expr)| {
            let field = Arc::new(arrow::datatypes::Field::new("", arrow::datatypes::DataType::Null, true));
            compare_null_safely(Expr::OuterReferenceColumn(field, column.clone()), key)
        };
        self.outer_columns.iter().zip(self.list_keys()).map(compare_key).collect()
    }
}

fn is_single_row(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::EmptyRelation(node) if node.produce_one_row && node.schema.fields().is_empty())
}

/// Returns whether the lateral subquery `plan` reads no table, and only projects and unnests.
pub(super) fn is_unnest_of_outer_row(mut plan: &LogicalPlan) -> bool {
    let mut has_unnest = false;
    loop {
        has_unnest |= matches!(plan, LogicalPlan::Unnest(_));
        plan = match plan {
            LogicalPlan::Projection(node)
                if !node.expr.iter().any(|it| it.is_volatile() || needs_join(it)) =>
            {
                &node.input
            }
            LogicalPlan::Subquery(node) => &node.subquery,
            LogicalPlan::SubqueryAlias(node) => &node.input,
            LogicalPlan::Unnest(node) => &node.input,
            _ => return has_unnest && is_single_row(plan),
        };
    }
}

impl Rewriter {
    pub(super) fn create_domain(
        &mut self,
        outer_rows: &LogicalPlan,
        subquery: &LogicalPlan,
    ) -> Result<Domain> {
        let mut outer_columns = list_outer_columns(subquery);
        if calls_random(subquery) {
            let columns = outer_rows.schema().columns().into_iter();
            outer_columns.extend(columns.filter(|column| column.name.starts_with(ROW_NUMBER_PREFIX)));
        }
        let domain = self.project_keys(outer_rows, outer_columns)?;
        Ok(Domain { rows: LogicalPlanBuilder::from(domain.rows).distinct()?.build()?, ..domain })
    }

    /// Returns the inner join of `outer_rows` with `subquery`, for which [`is_unnest_of_outer_row`] is true. Its domain is
    /// the outer rows themselves, so that nothing is joined.
    pub(super) fn unnest_outer_rows(
        &mut self,
        outer_rows: &LogicalPlan,
        subquery: LogicalPlan,
    ) -> Result<LogicalPlan> {
        let kept_columns = outer_rows.schema().columns();
        let outer_columns = [kept_columns.clone(), list_outer_columns(&subquery)].concat();
        let domain = self.project_keys(outer_rows, outer_columns)?;
        let restore_name = |(key, column): (Expr, Column)| key.alias_qualified(column.relation, column.name);
        let columns = domain.list_keys().into_iter().zip(kept_columns).map(restore_name);
        let columns = Vec::from_iter(columns.chain(list_columns(subquery.schema())));
        project_plan(self.join_domain(subquery, &domain)?, columns)
    }

    /// Returns a domain that can have equal rows.
    fn project_keys(&mut self, outer_rows: &LogicalPlan, outer_columns: Vec<Column>) -> Result<Domain> {
        let keys: Vec<_> = outer_columns.iter().map(|_| self.create_column()).collect();
        let columns =
            outer_columns.iter().zip(&keys).map(|(column, key)| Expr::from(column.clone()).alias(&key.name));
        Ok(Domain { rows: project_plan(outer_rows.clone(), columns)?, outer_columns, keys })
    }

    /// Returns the rows of `plan` for every row of `domain`, with the domain's keys as further columns.
    pub(super) fn join_domain(&mut self, plan: LogicalPlan, domain: &Domain) -> Result<LogicalPlan> {
        if is_single_row(&plan) {
            return self.copy_plan(&domain.rows);
        }
        if list_outer_columns(&plan).is_empty() {
            return join_plans(self.copy_plan(&domain.rows)?, plan, JoinType::Inner, None);
        }
        let original_columns = list_columns(plan.schema());
        let mut plan = match plan {
            LogicalPlan::Join(join) => return self.join_domain_to_sides(join, domain),
            LogicalPlan::Values(_) | LogicalPlan::RecursiveQuery(_) | LogicalPlan::AsOfJoin(_) => {
                return reject_subquery("an outer column in VALUES, a recursive query or an ASOF join");
            }
            _ => plan.map_children(|input| self.join_domain(input, domain).map(Transformed::yes))?.data,
        };
        plan = bind_node(plan, &|column| domain.find_key(column))?;
        match &mut plan {
            LogicalPlan::Projection(node) => node.expr.extend(domain.list_keys()),
            LogicalPlan::Aggregate(node) => return self.group_by_domain(node.clone(), domain),
            LogicalPlan::Window(node) => {
                for expr in &mut node.window_expr {
                    let name = NamePreserver::new_for_projection().save(expr);
                    let mut function = std::mem::take(expr).unalias();
                    if let Expr::WindowFunction(call) = &mut function {
                        call.params.partition_by.extend(domain.list_keys());
                    }
                    *expr = name.restore(function);
                }
            }
            LogicalPlan::Limit(node) => return self.limit_each_key(node, domain),
            LogicalPlan::Distinct(Distinct::On(node)) => {
                node.on_expr.splice(0..0, domain.list_keys());
                node.select_expr.extend(domain.list_keys());
                if let Some(sort_keys) = &mut node.sort_expr {
                    sort_keys.splice(0..0, domain.list_keys().into_iter().map(|key| key.sort(true, false)));
                }
            }
            LogicalPlan::SubqueryAlias(node) => {
                let restore_key = |key: &Column| {
                    Expr::from(Column::new(Some(node.alias.clone()), &key.name)).alias(&key.name)
                };
                let keys: Vec<_> = domain.keys.iter().map(restore_key).collect();
                return project_plan(plan.recompute_schema()?, original_columns.into_iter().chain(keys));
            }
            LogicalPlan::Union(node) => {
                let put_keys_last = |input: &Arc<LogicalPlan>| {
                    let mut columns = input.schema().columns();
                    columns.retain(|column| !domain.keys.contains(column));
                    let columns = columns.into_iter().map(Expr::Column).chain(domain.list_keys());
                    project_plan(input.as_ref().clone(), columns).map(Arc::new)
                };
                let inputs = node.inputs.iter().map(put_keys_last).collect::<Result<_>>()?;
                return Union::try_new_with_loose_types(inputs).map(LogicalPlan::Union);
            }
            LogicalPlan::Subquery(node) => return Ok(node.subquery.as_ref().clone()),
            _ => {}
        }
        plan.recompute_schema()
    }

    fn group_by_domain(&mut self, node: Aggregate, domain: &Domain) -> Result<LogicalPlan> {
        if matches!(node.group_expr[..], [Expr::GroupingSet(_)]) {
            return reject_subquery("an outer column below grouping sets");
        }
        let keys = [node.group_expr.clone(), domain.list_keys()].concat();
        let groups =
            LogicalPlan::Aggregate(Aggregate::try_new(node.input.clone(), keys, node.aggr_expr.clone())?);
        if !node.group_expr.is_empty() {
            return Ok(groups);
        }
        // Without GROUP BY there is a row even for a key that matches nothing.
        let (groups, _, condition) = self.rename_keys(groups, domain)?;
        let plan = join_plans(self.copy_plan(&domain.rows)?, groups, JoinType::Left, condition)?;
        let complete_column = |(call, column): (&Expr, Column)| {
            complete_aggregate(call, column.clone().into()).alias(column.name)
        };
        let values = node.aggr_expr.iter().zip(node.schema.columns()).map(complete_column);
        project_plan(plan, values.chain(domain.list_keys()))
    }

    fn limit_each_key(&mut self, node: &Limit, domain: &Domain) -> Result<LogicalPlan> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (node.get_skip_type()?, node.get_fetch_type()?)
        else {
            return reject_subquery("a LIMIT or OFFSET that is not a number");
        };
        let position = self.create_column();
        let number = row_number().partition_by(domain.list_keys()).build()?.alias(&position.name);
        let numbered = LogicalPlanBuilder::from(node.input.clone()).window([number])?.build()?;
        let position = Expr::Column(position);
        let upper_bound = fetch.map(|fetch| position.clone().lt_eq(lit(skip.saturating_add(fetch) as u64)));
        let kept = add_filter(numbered, upper_bound.into_iter().chain([position.gt(lit(skip as u64))]))?;
        project_plan(kept, list_columns(node.input.schema()))
    }

    fn join_domain_to_sides(&mut self, mut join: Join, domain: &Domain) -> Result<LogicalPlan> {
        use JoinType::{Full, Inner, Left, LeftAnti, LeftMark, LeftSemi};
        let original_columns = list_columns(&join.schema);
        let keeps_left_rows = matches!(join.join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark);
        let replacement = |column: &Column| domain.find_key(column);
        let (left, mut right) = (Arc::unwrap_or_clone(join.left), Arc::unwrap_or_clone(join.right));
        let mut keys = domain.list_keys();
        if is_lateral(&right) {
            if !list_columns_outside(&right, left.schema()).is_empty() {
                right = rename_outside(&right, left.schema(), &replacement)?;
            }
        } else if !keeps_left_rows || !list_outer_columns(&right).is_empty() {
            let joined = self.join_domain(right, domain)?;
            let (renamed, right_keys, condition) = self.rename_keys(joined, domain)?;
            right = renamed;
            join.filter = conjunction(condition.into_iter().chain(join.filter));
            if !keeps_left_rows {
                let select_key = |(key, right_key): (&Column, Expr)| {
                    let value = if join.join_type == Full {
                        coalesce(vec![key.clone().into(), right_key])
                    } else {
                        right_key
                    };
                    value.alias(&key.name)
                };
                keys = domain.keys.iter().zip(right_keys).map(select_key).collect();
            }
        }
        let left = self.join_domain(left, domain)?;
        let plan = LogicalPlan::Join(Join { left: Arc::new(left), right: Arc::new(right), ..join });
        let plan = bind_node(plan, &replacement)?.recompute_schema()?;
        project_plan(plan, original_columns.into_iter().chain(keys))
    }

    /// Gives the domain's keys in `plan` new names. Also returns those, and the condition that they equal the old.
    fn rename_keys(
        &mut self,
        plan: LogicalPlan,
        domain: &Domain,
    ) -> Result<(LogicalPlan, Vec<Expr>, Option<Expr>)> {
        let mut columns = plan.schema().columns();
        columns.retain(|column| !domain.keys.contains(column));
        let new_keys: Vec<_> = domain.keys.iter().map(|_| self.create_column()).collect();
        let renamed =
            domain.list_keys().into_iter().zip(&new_keys).map(|(key, new_key)| key.alias(&new_key.name));
        let plan = project_plan(plan, columns.into_iter().map(Expr::Column).chain(renamed))?;
        let new_keys: Vec<_> = new_keys.into_iter().map(Expr::Column).collect();
        let conditions = domain.list_keys().into_iter().zip(new_keys.clone());
        Ok((plan, new_keys, conjunction(conditions.map(|(key, new_key)| compare_null_safely(key, new_key)))))
    }
}
