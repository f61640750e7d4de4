//! Lets a top-k break its ties by ordinals, so that its input need not be sorted by them first.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::projection::{ProjectionExec, ProjectionExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

use super::ordinal::create_ordinal_name;

type Plan = Arc<dyn ExecutionPlan>;

/// Sorts are stable, so a sort of sorted rows equals one sort by the outer keys and then the inner ones.
pub(super) fn merge_ordinal_sort(plan: Plan) -> Result<Plan> {
    let Some(top_k) = plan.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_some()) else {
        return Ok(plan);
    };
    let Some((input, ordinal_keys)) = remove_ordinal_sort(top_k.input())? else { return Ok(plan) };
    let mut keys = top_k.expr().clone();
    keys.extend(ordinal_keys);
    let merged = SortExec::new(keys, input).with_preserve_partitioning(true).with_fetch(top_k.fetch());
    let schema = plan.schema();
    let columns = schema.fields().iter().enumerate().map(|(index, field)| {
        (Arc::new(Column::new(field.name(), index)) as Arc<dyn PhysicalExpr>, field.name().clone())
    });
    Ok(Arc::new(ProjectionExec::try_new(columns, Arc::new(merged))?))
}

/// If `plan` projects rows that are sorted by ordinals, returns it without that sort, and the sort's keys. The columns of
/// `plan` keep their indexes.
fn remove_ordinal_sort(plan: &Plan) -> Result<Option<(Plan, Vec<PhysicalSortExpr>)>> {
    if let Some(sort) = plan.downcast_ref::<SortExec>() {
        let first_column = sort.expr().first().expr.downcast_ref::<Column>();
        // A top-k can stop early on an ordered input, and would then miss the errors of later rows.
        let is_removable = first_column.is_some_and(|it| it.name().starts_with(&create_ordinal_name("")))
            && sort.fetch().is_none()
            && sort.input().output_ordering().is_none();
        return Ok(is_removable.then(|| (sort.input().clone(), sort.expr().to_vec())));
    }
    let Some(projection) = plan.downcast_ref::<ProjectionExec>() else { return Ok(None) };
    // A volatile function, such as an ordinal, can depend on the order of its input.
    if projection.expr().iter().any(|item| is_volatile(&item.expr)) {
        return Ok(None);
    }
    let Some((input, mut keys)) = remove_ordinal_sort(projection.input())? else { return Ok(None) };
    let mut columns = projection.expr().to_vec();
    for key in &mut keys {
        let name = create_ordinal_name(format_args!("Key{}", columns.len()));
        let expr = std::mem::replace(&mut key.expr, Arc::new(Column::new(&name, columns.len())));
        columns.push(ProjectionExpr::new(expr, name));
    }
    Ok(Some((Arc::new(ProjectionExec::try_new(columns, input)?), keys)))
}
