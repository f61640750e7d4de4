//! Infers the types of placeholders, for drivers that must know them before they bind values.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::expression::rewrite_expressions;

/// All their arguments are numbers, which their signatures do not say.
const DEGREE_FUNCTIONS: [&str; 3] = ["distance_m", "within_box", "within_radius"];

/// A placeholder has the type of its first use that gives one.
pub(super) fn infer_types(plan: LogicalPlan) -> Result<HashMap<String, Option<DataType>>> {
    let plan = rewrite_expressions(plan, |expr, schema| {
        Ok(Transformed::yes(expr.clone().infer_placeholder_types(schema).map_or(expr, |(typed, _)| typed)))
    })?;
    let mut types: HashMap<String, Option<DataType>> = HashMap::new();
    plan.apply_with_subqueries(|node| {
        let is_limit = matches!(node, LogicalPlan::Limit(_));
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                let (operand, cast_type) = match expr {
                    Expr::Cast(cast) => (&*cast.expr, Some(cast.field.data_type().clone())),
                    _ => (expr, is_limit.then_some(DataType::Int64)),
                };
                if let Expr::ScalarFunction(call) = expr
                    && DEGREE_FUNCTIONS.contains(&call.name())
                {
                    for argument in &call.args {
                        if let Expr::Placeholder(placeholder) = argument {
                            types.entry(placeholder.id.clone()).or_default().get_or_insert(DataType::Float64);
                        }
                    }
                }
                if let Expr::Placeholder(placeholder) = operand {
                    let own_type = placeholder.field.as_ref().map(|field| field.data_type().clone());
                    let data_type = types.entry(placeholder.id.clone()).or_default();
                    *data_type = data_type.take().or(cast_type).or(own_type.filter(|it| !it.is_null()));
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(types)
}
