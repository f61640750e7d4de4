//! Translates a `WHERE` clause into a scan's filters, by only those stages of the general planner that change an
//! expression. That takes a fraction of the time of planning its query.

use std::sync::{Arc, LazyLock};

use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::Volatility;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::optimizer::Optimizer;
use datafusion::sql::sqlparser::ast::Query;
use restow_scan::Expression;
use restow_types::{Value, serialize};

use super::analyze_plan;
use super::node_functions::{Operation, Step, install_scan_functions};
use super::optimizer::OptimizerState;
use super::provider::ScanProvider;
use super::reusable::{find_volatility, plan_one_table};
use super::session::SESSION;
use crate::query::QueryTable;

static SIMPLIFIER: LazyLock<Optimizer> = LazyLock::new(|| {
    let rules = SESSION.optimizer().rules.iter().find(|rule| rule.name() == "simplify_expressions");
    Optimizer::with_rules(Vec::from_iter(rules.cloned()))
});

pub(crate) struct ConvertedFilter {
    pub conjuncts: Vec<Expression>,
    /// Whether a later query would get the same conjuncts.
    pub is_immutable: bool,
}

/// `query` is `SELECT 1 FROM table WHERE ...`. Returns `None` unless a scan can evaluate its whole filter.
pub(crate) fn convert_filter(query: &Query, table: &Arc<QueryTable>) -> Option<ConvertedFilter> {
    let (LogicalPlan::Projection(projection), _) = plan_one_table(query, table)? else { return None };
    let plan = Arc::unwrap_or_clone(projection.input);
    let volatility = find_volatility(&plan).filter(|it| *it != Volatility::Volatile)?;
    let state = OptimizerState::for_query(&table.query);
    let plan = SIMPLIFIER.optimize(analyze_plan(plan, &state).ok()?.0, &state, |_, _| {}).ok()?;
    let LogicalPlan::Filter(filter) = &plan else { return None };
    let provider = ScanProvider::find_in_plan(match &*filter.input {
        LogicalPlan::SubqueryAlias(alias) => &alias.input,
        input => input,
    })?;
    let conjuncts =
        split_conjunction(&filter.predicate).into_iter().map(|it| provider.convert_table_filter(it));
    Some(ConvertedFilter {
        conjuncts: conjuncts.collect::<Option<_>>()?,
        is_immutable: volatility == Volatility::Immutable,
    })
}

/// Returns a scan's call of the function `name`, whose `operands` and result are all `DOUBLE`.
pub(crate) fn create_double_call(name: String, operands: Vec<Expression>) -> Option<Expression> {
    install_scan_functions();
    let operation = Operation::Function { name, operand_count: operands.len() };
    let mut steps = Vec::new();
    let mut arguments = Vec::new();
    for operand in operands {
        if let Expression::Literal { value: Some(Value::Float(value)), .. } = operand {
            steps.push(Step::from_literal(&value.into())?);
        } else {
            steps.push(Step::Argument(arguments.len()));
            arguments.push(operand);
        }
    }
    steps.push(Step::Operation(operation));
    Some(Expression::Call { definition: serialize(&steps), arguments })
}
