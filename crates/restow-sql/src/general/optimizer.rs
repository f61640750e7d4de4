//! DataFusion's logical optimizer, without the rewrites that would break an invariant.

use std::sync::Arc;

use chrono::{DateTime, Utc};
use datafusion::common::alias::AliasGenerator;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, lit};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};

use super::bounded::{bound_list_search, expose_struct_fields};
use super::dependencies::{ClearDependencies, DEPENDENT_RULES};
use super::floats::canonicalize_operands;
use super::join_inference::push_without_fallible_inference;
use super::join_row_order::{keep_left_inputs, keep_right_join_inputs, keep_written_order};
use super::null_safe_joins::move_keys_to_filter;
use super::ordinal::ORDINAL;
use super::polygon_columns::PreparePolygonsBelowJoins;
use super::programs::{contains_program_call, split_filter};
use super::session::SESSION;
use super::volatility::{has_random_predicate, separate_volatile_conjuncts};

const MAX_SUBSTITUTED_NODES: usize = 1024;
/// Naming an expression overflows a 2 MiB stack at about 700 levels. A filter and a projection can add up.
const MAX_MERGED_DEPTH: usize = 256;

type Rule = Arc<dyn OptimizerRule + Send + Sync>;

/// One of DataFusion's rules, with steps before or after it.
#[derive(Debug)]
struct WrappedRule {
    rule: Rule,
    apply: fn(&Rule, LogicalPlan, &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>>,
}

/// One of DataFusion's rules, with a replacement for some nodes.
#[derive(Debug)]
struct OverriddenRule {
    rule: Rule,
    is_overridden: fn(&LogicalPlan) -> bool,
    replacement: fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
}

pub(super) fn create_optimizer_rules() -> Vec<Rule> {
    let adapt_rule = |rule: Rule| -> Option<Rule> {
        Some(match rule.name() {
            // It moves expressions into a projection, where they are neither pushed down nor filtered first.
            "common_sub_expression_eliminate" => return None,
            // `subqueries` has done their work.
            "rewrite_set_comparison"
            | "decorrelate_predicate_subquery"
            | "scalar_subquery_to_join"
            | "decorrelate_lateral_join" => return None,
            "simplify_expressions" => Arc::new(WrappedRule { rule, apply: fold_constants }),
            "eliminate_join" => Arc::new(WrappedRule {
                rule,
                apply: |rule, plan, config| keep_left_inputs(plan, |plan| rule.rewrite(plan, config)),
            }),
            "eliminate_cross_join" => Arc::new(WrappedRule {
                rule,
                apply: |rule, plan, config| keep_written_order(plan, &|plan| rule.rewrite(plan, config)),
            }),
            "push_down_limit" => Arc::new(WrappedRule {
                rule,
                apply: |rule, plan, config| keep_right_join_inputs(plan, |plan| rule.rewrite(plan, config)),
            }),
            "extract_equijoin_predicate" => Arc::new(WrappedRule { rule, apply: extract_equality_keys }),
            // It turns `sum(DISTINCT x)` into a grouping by `x`, which a scan can compute, but it would compute a
            // plain `sum` beside it as a sum of rounded sums. A scan computes `count(DISTINCT x)` itself.
            "single_distinct_aggregation_to_group_by" => Arc::new(OverriddenRule {
                rule,
                is_overridden: has_plain_aggregate_or_only_counts,
                replacement: |plan| Ok(Transformed::no(plan)),
            }),
            "push_down_filter" => Arc::new(OverriddenRule {
                rule: Arc::new(WrappedRule {
                    rule,
                    apply: |rule, plan, config| {
                        push_without_fallible_inference(plan, |plan| rule.rewrite(plan, config))
                    },
                }),
                is_overridden: |plan| {
                    calls_program_on_combined_rows(plan)
                        || has_random_predicate(plan)
                        || is_too_large_to_substitute(plan)
                        || filters_total_row(plan)
                },
                replacement: |plan| {
                    if has_random_predicate(&plan) {
                        separate_volatile_conjuncts(plan)
                    } else {
                        split_filter(plan)
                    }
                },
            }),
            _ => rule,
        })
    };
    let prepare_rule = |rule: Rule| {
        let preparation = DEPENDENT_RULES.contains(&rule.name()).then(|| Arc::new(ClearDependencies) as Rule);
        // That rule then drops the texts of the polygons from the inputs of the joins.
        let polygons =
            (rule.name() == "optimize_projections").then(|| Arc::new(PreparePolygonsBelowJoins) as Rule);
        polygons.into_iter().chain(preparation).chain([rule])
    };
    Optimizer::new().rules.into_iter().filter_map(adapt_rule).flat_map(prepare_rule).collect()
}

fn has_plain_aggregate_or_only_counts(plan: &LogicalPlan) -> bool {
    let is_distinct = |expr: &Expr| matches!(expr, Expr::AggregateFunction(call) if call.params.distinct);
    let is_count = |expr: &Expr| matches!(expr, Expr::AggregateFunction(call) if call.func.name() == "count");
    matches!(plan, LogicalPlan::Aggregate(node) if !node.aggr_expr.iter().all(is_distinct) || node.aggr_expr.iter().all(is_count))
}

/// Below a join, a grouping or an `unnest`, the program could trap on a row that the query drops (invariant I8).
fn calls_program_on_combined_rows(mut plan: &LogicalPlan) -> bool {
    let mut has_call = false;
    while let LogicalPlan::Filter(filter) = plan {
        has_call |= contains_program_call(&filter.predicate);
        plan = &filter.input;
    }
    has_call
        && matches!(
            plan,
            LogicalPlan::Join(_)
                | LogicalPlan::AsOfJoin(_)
                | LogicalPlan::Aggregate(_)
                | LogicalPlan::Unnest(_)
        )
}

/// An aggregation without keys has a row even for no input, so not even a constant filter can move below it.
fn filters_total_row(mut plan: &LogicalPlan) -> bool {
    let is_filter = matches!(plan, LogicalPlan::Filter(_));
    while let LogicalPlan::Filter(filter) = plan {
        plan = &filter.input;
    }
    is_filter
        && matches!(plan, LogicalPlan::Aggregate(node) if matches!(node.group_expr[..], [] | [Expr::GroupingSet(_)]))
}

/// Moving a filter below a projection substitutes the projection's expressions, which can double its size at
/// every level.
fn is_too_large_to_substitute(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Filter(filter) = plan else { return false };
    let mut node_count = 0;
    let exceeds_limit = |expr: &Expr| {
        node_count += usize::from(expr.as_literal().is_none());
        Ok(node_count > MAX_SUBSTITUTED_NODES)
    };
    matches!(*filter.input, LogicalPlan::Projection(_))
        && (measure_depth(&filter.predicate) > MAX_MERGED_DEPTH
            || filter.predicate.exists(exceeds_limit).unwrap_or(true))
}

/// Puts a filter that keeps every row between projections that would otherwise merge into an expression deep
/// enough to overflow the stack. Returns the depth that the top projections can reach by merging.
pub(super) fn separate_deep_projections(plan: LogicalPlan) -> Result<(LogicalPlan, usize)> {
    let plan =
        plan.map_subqueries(|subquery| Ok(Transformed::yes(separate_deep_projections(subquery)?.0)))?.data;
    let own_depth = match &plan {
        LogicalPlan::Projection(node) => node.expr.iter().map(measure_depth).max().unwrap_or(0),
        _ => 0,
    };
    let mut input_depth = 0;
    let plan = plan.map_children(|input| {
        let (input, depth) = separate_deep_projections(input)?;
        if own_depth > 0 && depth > 0 && own_depth + depth > MAX_MERGED_DEPTH {
            let barrier = Filter::try_new(ORDINAL.call(Vec::new()).gt_eq(lit(0i64)), Arc::new(input))?;
            return Ok(Transformed::yes(LogicalPlan::Filter(barrier)));
        }
        input_depth = input_depth.max(depth);
        Ok(Transformed::yes(input))
    })?;
    Ok((plan.data, own_depth + input_depth))
}

fn measure_depth(expr: &Expr) -> usize {
    let mut depth = 0;
    let _ = expr.apply_children(|operand| {
        depth = depth.max(measure_depth(operand) + usize::from(!matches!(expr, Expr::Alias(_))));
        Ok(TreeNodeRecursion::Continue)
    });
    depth
}

impl OptimizerRule for OverriddenRule {
    fn name(&self) -> &str {
        self.rule.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.rule.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if (self.is_overridden)(&plan) { (self.replacement)(plan) } else { self.rule.rewrite(plan, config) }
    }
}

impl OptimizerRule for WrappedRule {
    fn name(&self) -> &str {
        self.rule.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.rule.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        (self.apply)(&self.rule, plan, config)
    }
}

/// Leaves `IS NOT DISTINCT FROM` in the filter of a join.
fn extract_equality_keys(
    rule: &Rule,
    plan: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    if matches!(&plan, LogicalPlan::Join(join) if join.filter.is_none()) {
        return Ok(Transformed::no(plan));
    }
    let extracted = rule.rewrite(plan, config)?;
    let restored = move_keys_to_filter(extracted.data);
    Ok(Transformed::new_transformed(restored.data, extracted.transformed && !restored.transformed))
}

/// Applies the float order of invariant I7 to the constants that other rules have substituted for columns.
fn fold_constants(
    rule: &Rule,
    plan: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&plan);
    let canonicalize = |node: Expr| match node {
        Expr::BinaryExpr(_) | Expr::InList(_) | Expr::Case(_) | Expr::ScalarFunction(_)
            if !node.any_column_refs() =>
        {
            canonicalize_operands(node, &DFSchema::empty())
        }
        _ => Ok(Transformed::no(node)),
    };
    let has_special_float =
        |node: &Expr| Ok(matches!(node.as_literal(), Some(value) if is_special_float(value)));
    let plan = plan.map_expressions(|expr| {
        let exposed = expr.transform_up(|node| Ok(expose_struct_fields(bound_list_search(node))))?;
        if !exposed.data.exists(has_special_float)? {
            return Ok(exposed);
        }
        let name = names.save(&exposed.data);
        Ok(exposed.data.transform_up(canonicalize)?.update_data(|expr| name.restore(expr)))
    })?;
    plan.transform_data(|plan| rule.rewrite(plan, config))
}

/// Returns whether `value` is a float from which arithmetic can make a NaN or a negative zero.
fn is_special_float(value: &ScalarValue) -> bool {
    match value {
        ScalarValue::Float32(Some(value)) => !value.is_normal(),
        ScalarValue::Float64(Some(value)) => !value.is_normal(),
        _ => false,
    }
}

/// The optimizer's state for one query.
pub(super) struct OptimizerState {
    started_at: DateTime<Utc>,
    aliases: Arc<AliasGenerator>,
    pub time_zone: Option<crate::SessionZone>,
}

impl OptimizerState {
    pub fn new(started_at: DateTime<Utc>) -> Self {
        Self { started_at, aliases: Arc::default(), time_zone: None }
    }

    pub fn for_query(context: &crate::query::QueryContext) -> Self {
        Self { time_zone: context.options.get_time_zone().cloned(), ..Self::new(context.started_at) }
    }
}

impl OptimizerConfig for OptimizerState {
    fn query_execution_start_time(&self) -> Option<DateTime<Utc>> {
        Some(self.started_at)
    }

    fn alias_generator(&self) -> &Arc<AliasGenerator> {
        &self.aliases
    }

    fn options(&self) -> Arc<ConfigOptions> {
        SESSION.config_options().clone()
    }

    fn function_registry(&self) -> Option<&dyn FunctionRegistry> {
        Some(&*SESSION)
    }
}
