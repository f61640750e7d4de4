//! Cuts a plan into stages, from its scans upward, until an operator needs all its rows in one process.

mod aggregates;
mod fragment;
mod global_windows;
mod joins;
mod ranges;
mod unions;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{
    Expr, FetchType, LogicalPlan, LogicalPlanBuilder, Projection, SkipType, Sort, SortExpr, Window,
};

use self::fragment::{Fragment, is_partition_key};
use super::leaf::Leaf;
use super::order_column::{create_order_name, encode_order};
use super::{Stage, StageOutput};
use crate::exchange::ExchangeOptions;
use crate::general::null_safe_joins::extract_null_safe_keys;
use crate::general::physical::MAX_TOP_K_ROWS;
use crate::general::polygon_columns::is_polygon_step;
use crate::general::provider::ScanProvider;
use crate::general::row_order::{list_columns, needs_input_order};

/// Their results depend on the batches of their input, which differ between the client and the nodes.
const BATCH_SENSITIVE_AGGREGATES: [&str; 3] =
    ["approx_median", "approx_percentile_cont", "approx_percentile_cont_with_weight"];

pub(super) struct SplitPlan {
    /// Each follows its inputs, and its index is its id.
    pub stages: Vec<Stage>,
    /// The stage of each leaf of `remainder`, by the leaf's index.
    pub result_stages: Vec<usize>,
    /// The client's part. It can have scans of its own.
    pub remainder: LogicalPlan,
}

enum Placement {
    Nodes(Box<Fragment>),
    Client(LogicalPlan),
}

struct Splitter {
    options: ExchangeOptions,
    stages: Vec<Stage>,
    result_stages: Vec<usize>,
    order_name_count: usize,
}

/// Returns `None` if nothing is gained on the nodes. The scans of `plan` are pushed down.
///
/// With `stores_rows`, the last stage has the whole result, in its order, and the remainder is not run. It then returns `None`
/// if any operator needs the client.
pub(super) fn split_plan(
    plan: LogicalPlan,
    options: ExchangeOptions,
    stores_rows: bool,
) -> Result<Option<SplitPlan>> {
    let is_batch_sensitive = |expr: &Expr| matches!(expr, Expr::AggregateFunction(call) if BATCH_SENSITIVE_AGGREGATES.contains(&call.func.name()));
    if plan.exists(|node| has_expression(node, is_batch_sensitive))? {
        return Ok(None);
    }
    let plan = extract_null_safe_keys(plan)?;
    let mut splitter =
        Splitter { options, stages: Vec::new(), result_stages: Vec::new(), order_name_count: 0 };
    let remainder = match splitter.place_plan(&plan, stores_rows && is_sorted(&plan), false)? {
        Placement::Nodes(rows) if stores_rows => splitter.store_rows(*rows, plan.schema())?,
        Placement::Client(_) if stores_rows => return Ok(None),
        placement => splitter.move_to_client(placement, &plan)?,
    };
    let Splitter { stages, result_stages, .. } = splitter;
    Ok((!stages.is_empty()).then_some(SplitPlan { stages, result_stages, remainder }))
}

/// Returns whether the client would return the rows of `plan` in the order of a sort.
fn is_sorted(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => {
            is_sorted(plan.inputs()[0])
        }
        _ => matches!(plan, LogicalPlan::Sort(_)),
    }
}

fn has_expression(node: &LogicalPlan, predicate: impl Fn(&Expr) -> bool) -> Result<bool> {
    let visit_expression = |expr: &Expr| {
        let is_found = expr.exists(|operand| Ok(predicate(operand)))?;
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    Ok(node.apply_expressions(visit_expression)? == TreeNodeRecursion::Stop)
}

/// A task may run twice, and has no rows but those of its inputs.
fn needs_client(expr: &Expr) -> bool {
    expr.is_volatile_node()
        || is_polygon_step(expr)
        || matches!(
            expr,
            Expr::ScalarSubquery(_)
                | Expr::Exists(_)
                | Expr::InSubquery(_)
                | Expr::SetComparison(_)
                | Expr::OuterReferenceColumn(..)
        )
}

fn replace_inputs(plan: &LogicalPlan, inputs: impl IntoIterator<Item = LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    Ok(plan.clone().map_children(|input| Ok(Transformed::yes(inputs.next().unwrap_or(input))))?.data)
}

fn project_columns(plan: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Projection(Projection::try_new(exprs, Arc::new(plan))?))
}

fn sort_plan(plan: LogicalPlan, keys: Vec<SortExpr>, fetch: Option<usize>) -> LogicalPlan {
    if keys.is_empty() { plan } else { LogicalPlan::Sort(Sort { expr: keys, input: Arc::new(plan), fetch }) }
}

/// Returns the keys that every function of `node` partitions by.
fn list_window_keys(node: &Window) -> Vec<Expr> {
    let list_keys = |expr: &Expr| match expr.clone().unalias_nested().data {
        Expr::WindowFunction(call) => call.params.partition_by,
        _ => Vec::new(),
    };
    let lists = node.window_expr.iter().map(list_keys);
    let intersect =
        |keys: Vec<Expr>, others: Vec<Expr>| keys.into_iter().filter(|key| others.contains(key)).collect();
    lists.reduce(intersect).unwrap_or_default()
}

impl Splitter {
    fn create_order_name(&mut self) -> String {
        self.order_name_count += 1;
        create_order_name(self.order_name_count)
    }

    /// A fragment has the columns of `plan` and, exactly if `is_order_needed`, an order column. `has_consumer` tells
    /// whether a grouping or a window reads its rows.
    fn place_plan(
        &mut self,
        plan: &LogicalPlan,
        is_order_needed: bool,
        has_consumer: bool,
    ) -> Result<Placement> {
        if let Some(provider) = ScanProvider::from_plan(plan) {
            let order_name = is_order_needed.then(|| self.create_order_name());
            let fragment = Fragment::for_scan(provider, order_name)?;
            return Ok(fragment.map_or_else(|| Placement::Client(plan.clone()), Placement::from));
        }
        // Its terms run many times.
        if matches!(plan, LogicalPlan::RecursiveQuery(_)) {
            return Ok(Placement::Client(plan.clone()));
        }
        let needs_order = needs_input_order(plan, is_order_needed);
        let is_consumer = match plan {
            LogicalPlan::Aggregate(node) => !matches!(node.group_expr[..], [Expr::GroupingSet(_)]),
            LogicalPlan::Window(node) => !list_window_keys(node).is_empty(),
            _ => has_consumer,
        };
        let inputs = plan.inputs().into_iter().map(|input| self.place_plan(input, needs_order, is_consumer));
        let inputs: Vec<_> = inputs.collect::<Result<_>>()?;
        if !has_expression(plan, needs_client)? {
            let placement = match &inputs[..] {
                _ if has_consumer && matches!(plan, LogicalPlan::Union(_)) => {
                    self.place_union(plan, &inputs)?.map(Placement::from)
                }
                [Placement::Nodes(input)] => self.place_operator(plan, (**input).clone(), is_order_needed)?,
                [Placement::Nodes(left), Placement::Nodes(right)] => self
                    .place_join(plan, (**left).clone(), (**right).clone(), is_order_needed)?
                    .map(Placement::from),
                _ => None,
            };
            if let Some(placement) = placement {
                return Ok(placement);
            }
        }
        let inputs = inputs
            .into_iter()
            .zip(plan.inputs())
            .map(|(input, original)| self.move_to_client(input, original));
        replace_inputs(plan, inputs.collect::<Result<Vec<_>>>()?).map(Placement::Client)
    }

    /// Returns `None`, and adds no stage, if the operator needs the client.
    fn place_operator(
        &mut self,
        plan: &LogicalPlan,
        mut input: Fragment,
        is_order_needed: bool,
    ) -> Result<Option<Placement>> {
        Ok(Some(match plan {
            LogicalPlan::Projection(node) => input.project_rows(&node.expr)?.into(),
            LogicalPlan::SubqueryAlias(_) => input.rename_columns(plan)?.into(),
            LogicalPlan::Filter(_) => {
                // A filter of scanned rows stays in the client, where it streams and a `LIMIT` can stop it.
                input.is_worthwhile |= input.has_scanned_groups();
                input.is_reduced = true;
                input.add_operator(plan)?.into()
            }
            LogicalPlan::Window(node) => {
                let output = match &list_window_keys(node)[..] {
                    [] => self.place_global_window(node, input)?,
                    keys => self
                        .partition_rows(input, keys)?
                        .map(|rows| rows.sort_by_order().add_operator(plan))
                        .transpose()?,
                };
                let Some(output) = output else { return Ok(None) };
                (if is_order_needed { output } else { output.remove_order()? }).into()
            }
            LogicalPlan::Aggregate(node) => return self.place_aggregate(node, input, is_order_needed),
            // Only a later operator needs this order, so the rows stay where they are.
            LogicalPlan::Sort(node)
                if is_order_needed
                    && node.fetch.is_none()
                    && node.expr.iter().all(|key| is_partition_key(&key.expr, plan.schema())) =>
            {
                let name = self.create_order_name();
                let order = encode_order(node.expr.iter().cloned().chain(input.get_order_key())).alias(&name);
                let columns = list_columns(plan.schema()).into_iter().chain([order]).collect();
                Fragment { plan: project_columns(input.plan, columns)?, order_name: Some(name), ..input }
                    .into()
            }
            LogicalPlan::Sort(node)
                if input.is_worthwhile || node.fetch.is_some() || self.prefers_ranges(&input, &node.expr) =>
            {
                Placement::Client(self.gather_rows(input, node.expr.clone(), node.fetch, plan.schema())?)
            }
            LogicalPlan::Limit(node) if input.is_worthwhile => {
                let (SkipType::Literal(skip), FetchType::Literal(Some(fetch @ 1..))) =
                    (node.get_skip_type()?, node.get_fetch_type()?)
                else {
                    return Ok(None);
                };
                let rows = self.gather_rows(input, Vec::new(), skip.checked_add(fetch), plan.schema())?;
                Placement::Client(replace_inputs(plan, [rows])?)
            }
            _ => return Ok(None),
        }))
    }

    /// `original` is the plan that `placement` was made of.
    fn move_to_client(&mut self, placement: Placement, original: &LogicalPlan) -> Result<LogicalPlan> {
        match placement {
            Placement::Client(plan) => Ok(plan),
            Placement::Nodes(rows) if rows.is_worthwhile => {
                self.gather_rows(*rows, Vec::new(), None, original.schema())
            }
            Placement::Nodes(_) => Ok(original.clone()),
        }
    }

    /// Returns a plan for the client with the columns of `schema`. Its rows are the first `fetch` in the order of `keys`
    /// and then of the order column.
    fn gather_rows(
        &mut self,
        mut rows: Fragment,
        mut keys: Vec<SortExpr>,
        fetch: Option<usize>,
        schema: &DFSchema,
    ) -> Result<LogicalPlan> {
        keys.extend(rows.get_order_key());
        if !keys.is_empty()
            && fetch.is_none_or(|count| count > MAX_TOP_K_ROWS)
            && self.prefers_ranges(&rows, &keys)
        {
            let sorted = self.sort_rows(rows, keys, schema)?;
            let leaf = self.add_result_stage(sorted, StageOutput::SortedRows)?;
            return if fetch.is_some() {
                LogicalPlanBuilder::from(leaf).limit(0, fetch)?.build()
            } else {
                Ok(leaf)
            };
        }
        if fetch.is_some() {
            rows.plan = sort_plan(rows.plan, keys.clone(), fetch);
        }
        let leaf = self.add_result_stage(rows, StageOutput::Rows)?;
        project_columns(sort_plan(leaf, keys, fetch), list_columns(schema))
    }

    fn store_rows(&mut self, mut rows: Fragment, schema: &DFSchema) -> Result<LogicalPlan> {
        if let Some(key) = rows.get_order_key() {
            rows = self.sort_rows(rows, vec![key], schema)?;
        }
        rows.plan = project_columns(rows.plan, list_columns(schema))?;
        self.add_result_stage(rows, StageOutput::StoredRows)
    }

    /// Returns the client's leaf for the output of the stage.
    fn add_result_stage(&mut self, rows: Fragment, output: StageOutput) -> Result<LogicalPlan> {
        let leaf = self.add_stage(rows, &[], self.result_stages.len())?;
        let stage = self.stages.len() - 1;
        self.stages[stage].output = output;
        self.result_stages.push(stage);
        Ok(Leaf { source_statistics: Some(self.stages[stage].statistics.clone()), ..leaf }.into_plan())
    }
}

impl From<Fragment> for Placement {
    fn from(fragment: Fragment) -> Self {
        Self::Nodes(Box::new(fragment))
    }
}
