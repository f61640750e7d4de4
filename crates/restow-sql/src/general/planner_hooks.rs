//! Expressions and relations that DataFusion's planner would reject or misplan before any later stage could correct them.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannedRelation, PlannerResult, RawBinaryExpr, RawDictionaryExpr, RawScalarExpr,
    RelationPlanner, RelationPlannerContext, RelationPlanning, TypePlanner,
};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Subquery, cast, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, ExactNumberInfo, TableFactor};

use super::common_type::{UNIFYING_FUNCTIONS, convert_text_alternatives, convert_text_literals};
use super::dependencies::clear_dependencies;
use super::functions::{LABEL, SCALE_INTERVAL, call_function};
use super::labels::DEFAULT_TIMESTAMP_LABEL;
use super::subqueries::list_outer_columns;

/// Text that is no field of the tuple that it starts. It is random, so that no statement can have it.
pub(super) static TUPLE_PREFIX: LazyLock<String> =
    LazyLock::new(|| format!("tuple {:x}", RandomState::new().hash_one(())));

#[derive(Debug)]
pub(super) struct PlannerHooks;

impl RelationPlanner for PlannerHooks {
    fn plan_relation(
        &self,
        mut relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        // Without its alias, the relation passes through here to DataFusion's own planner.
        let (alias, is_lateral) = match &mut relation {
            TableFactor::Derived { alias: alias @ Some(_), lateral, .. } => (alias.take(), *lateral),
            TableFactor::Table { name, alias, args: None, .. }
                if let Some(plan) =
                    context.get_cte(&context.object_name_to_table_reference(name.clone())?) =>
            {
                let plan = plan.clone().transform_up(clear_dependencies)?.data;
                return Ok(RelationPlanning::Planned(PlannedRelation::new(plan, alias.take()).into()));
            }
            _ => return Ok(RelationPlanning::Original(relation.into())),
        };
        let mut plan = context.plan(relation)?.transform_up(clear_dependencies)?.data;
        // DataFusion marks a lateral subquery only if an outer column appears outside its own subqueries.
        if is_lateral && plan.all_out_ref_exprs().is_empty() && !list_outer_columns(&plan).is_empty() {
            plan = LogicalPlan::Subquery(Subquery {
                subquery: plan.into(),
                outer_ref_columns: Vec::new(),
                spans: Default::default(),
            });
        }
        Ok(RelationPlanning::Planned(PlannedRelation::new(plan, alias).into()))
    }
}

impl TypePlanner for PlannerHooks {
    fn plan_type_field(&self, sql_type: &ast::DataType) -> Result<Option<FieldRef>> {
        match sql_type {
            ast::DataType::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(1..=24)) => Ok(None),
            ast::DataType::Float(ExactNumberInfo::Precision(25..=53)) => {
                Ok(Some(Field::new("", DataType::Float64, true).into()))
            }
            ast::DataType::Float(_) => {
                plan_err!("the type {sql_type} must have a precision of 1 to 53 bits; use REAL or DOUBLE")
            }
            _ => Ok(None),
        }
    }
}

/// A scalar subquery gets its final zone before the expression around it does.
fn may_differ_in_zone(operands: [&Expr; 2], schema: &DFSchema) -> bool {
    let [
        Ok(DataType::Timestamp(left_unit, Some(left_zone))),
        Ok(DataType::Timestamp(right_unit, Some(right_zone))),
    ] = operands.map(|operand| operand.get_type(schema))
    else {
        return false;
    };
    let has_subquery =
        |operand: &Expr| operand.exists(|node| Ok(matches!(node, Expr::ScalarSubquery(_)))).unwrap_or(false);
    let keeps_coarse_unit = left_unit == right_unit && left_unit < TimeUnit::Microsecond;
    left_zone != right_zone || !keeps_coarse_unit && operands.into_iter().any(has_subquery)
}

/// DataFusion's own planners of structs and maps bypass the functions of the session, which bound their types.
impl ExprPlanner for PlannerHooks {
    fn plan_struct_literal(
        &self,
        mut arguments: Vec<Expr>,
        is_named: bool,
    ) -> Result<PlannerResult<Vec<Expr>>> {
        arguments.retain(|argument| *argument != lit(&*TUPLE_PREFIX));
        Ok(PlannerResult::Planned(call_function(if is_named { "named_struct" } else { "struct" }, arguments)))
    }

    fn plan_dictionary_literal(
        &self,
        literal: RawDictionaryExpr,
        _: &DFSchema,
    ) -> Result<PlannerResult<RawDictionaryExpr>> {
        let arguments = literal.keys.into_iter().zip(literal.values).flat_map(<[Expr; 2]>::from);
        Ok(PlannerResult::Planned(call_function("named_struct", arguments.collect())))
    }

    fn plan_make_map(&self, arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        if !arguments.len().is_multiple_of(2) {
            return Ok(PlannerResult::Original(arguments));
        }
        let create_list = |start: usize| {
            call_function("make_array", arguments.iter().skip(start).step_by(2).cloned().collect())
        };
        Ok(PlannerResult::Planned(call_function("map", vec![create_list(0), create_list(1)])))
    }

    fn plan_binary_op(
        &self,
        mut expr: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{Divide, Eq, Minus, Multiply, NotEq, Plus};
        let is_interval = |operand: &Expr| {
            matches!(operand.get_type(schema), Ok(DataType::Interval(_) | DataType::Duration(_)))
        };
        let (interval, factors) = match expr.op {
            Multiply if is_interval(&expr.right) => (expr.right, [expr.left, lit(1)]),
            Multiply if is_interval(&expr.left) => (expr.left, [expr.right, lit(1)]),
            Divide if is_interval(&expr.left) => (expr.left, [lit(1), expr.right]),
            _ => {
                if matches!(expr.op, Plus | Minus)
                    && is_interval(&expr.right)
                    && matches!(expr.left.get_type(schema), Ok(DataType::Date32))
                {
                    expr.left = cast(expr.left, DataType::Timestamp(TimeUnit::Microsecond, None));
                } else if expr.op == Minus && may_differ_in_zone([&expr.left, &expr.right], schema) {
                    // The planner rejects two zones if the units differ too.
                    for operand in [&mut expr.left, &mut expr.right] {
                        let data_type = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
                        let instant = cast(std::mem::take(operand), data_type);
                        *operand = call_function(LABEL, vec![instant, lit(DEFAULT_TIMESTAMP_LABEL)]);
                    }
                } else if matches!(expr.op, Eq | NotEq) {
                    convert_text_literals(vec![&mut expr.left, &mut expr.right], schema, |data_type| {
                        *data_type == DataType::Boolean
                    });
                }
                return Ok(PlannerResult::Original(expr));
            }
        };
        let factors = factors.map(|factor| cast(factor, DataType::Float64));
        Ok(PlannerResult::Planned(call_function(
            SCALE_INTERVAL,
            [interval].into_iter().chain(factors).collect(),
        )))
    }

    fn plan_scalar(
        &self,
        mut call: RawScalarExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawScalarExpr>> {
        if UNIFYING_FUNCTIONS.contains(&call.func.name()) {
            let is_parsed = |data_type: &DataType| data_type.is_temporal() || *data_type == DataType::Boolean;
            convert_text_literals(call.args.iter_mut().collect(), schema, is_parsed);
        }
        // The planner would take such a `CASE` for text, and reject arithmetic on it.
        if let (LABEL, [Expr::Case(case), _]) = (call.func.name(), &mut call.args[..]) {
            let results = case.when_then_expr.iter_mut().map(|(_, result)| result).chain(&mut case.else_expr);
            convert_text_alternatives(&mut Vec::from_iter(results.map(Box::as_mut)), schema)?;
        }
        Ok(PlannerResult::Original(call))
    }
}
