//! A scan of rows together with the projections and sorts above it.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, NullHandling};
use datafusion::logical_expr::{LogicalPlan, SortExpr};
use restow_scan::{Expression, ScanOutput, SortKey, Unnest};
use restow_types::{ColumnId, ColumnType};

use super::RowOrder;
use crate::general::conversion::ExpressionConverter;
use crate::general::programs::contains_program_call;
use crate::general::provider::ScanProvider;

/// A plan that has one row for each row of a scan that only filters and projects.
pub(in crate::general) struct RowSource<'a> {
    plan: &'a LogicalPlan,
    pub provider: &'a ScanProvider,
    /// For expressions over the output of `plan`.
    pub converter: ExpressionConverter<'a>,
    /// The order of the output of `plan`.
    pub order: RowOrder,
}

impl<'a> RowSource<'a> {
    pub fn from_plan(plan: &'a LogicalPlan) -> Option<Self> {
        match plan {
            LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
                Self::from_plan(plan.inputs()[0])?.apply_projection(plan)
            }
            LogicalPlan::Sort(node) if node.fetch.is_none() => {
                let source = Self::from_plan(&node.input)?;
                Some(Self { plan, order: source.convert_order(&node.expr)?, ..source })
            }
            _ => {
                let provider =
                    ScanProvider::find_in_plan(plan).filter(|provider| provider.row_ids.is_none())?;
                let is_plain = matches!(provider.scan.output, ScanOutput::Rows { top_k: None, .. });
                Some(Self {
                    plan,
                    provider,
                    converter: provider.get_converter().filter(|_| is_plain)?,
                    order: RowOrder::default(),
                })
            }
        }
    }

    /// For a plan that has one row for each element of an array column. Only an aggregation can absorb it.
    pub(super) fn from_unnested_plan(plan: &'a LogicalPlan) -> Option<(Self, Unnest)> {
        let node = match plan {
            LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
                let (source, unnest) = Self::from_unnested_plan(plan.inputs()[0])?;
                return Some((source.apply_projection(plan)?, unnest));
            }
            LogicalPlan::Filter(node) if !contains_program_call(&node.predicate) => {
                let (source, mut unnest) = Self::from_unnested_plan(&node.input)?;
                let filter = source.converter.convert_expression(&node.predicate)?;
                unnest.filter = Some(Expression::And(unnest.filter.into_iter().chain([filter]).collect()));
                return Some((Self { plan, ..source }, unnest));
            }
            LogicalPlan::Unnest(node)
                if node.options.null_handling == NullHandling::Drop
                    && node.struct_type_columns.is_empty() =>
            {
                node
            }
            _ => return None,
        };
        let [(array_index, _)] = node.list_type_columns[..] else { return None };
        let Self { provider, converter, mut order, .. } = Self::from_plan(&node.input)?;
        let array = Column::from(node.input.schema().qualified_field(array_index));
        let &Expression::Column(column) = converter.find_stored_value(&array)? else { return None };
        let get_value = |index: &usize| match *index == array_index {
            true => Some(Expression::Column(Unnest::ELEMENT)),
            false => {
                converter.find_stored_value(&node.input.schema().qualified_field(*index).into()).cloned()
            }
        };
        let values = node.dependency_indices.iter().map(get_value).collect();
        for (id, key_type) in
            [(ColumnId::ROW_ID, ColumnType::Int64), (Unnest::ELEMENT_INDEX, ColumnType::UInt32)]
        {
            order.keys.push(SortKey {
                expression: Expression::Column(id),
                descending: false,
                nulls_first: false,
            });
            order.key_types.push(key_type);
        }
        let converter = converter.replace_columns(values, plan.schema());
        Some((Self { plan, provider, converter, order }, Unnest { column, filter: None }))
    }

    /// `plan` is a projection or an alias of this source.
    fn apply_projection(self, plan: &'a LogicalPlan) -> Option<Self> {
        let exprs = match plan {
            LogicalPlan::Projection(node) if node.expr.iter().any(|expr| expr.is_volatile()) => return None,
            LogicalPlan::Projection(node) => Some(&node.expr[..]),
            _ => None,
        };
        Some(Self { plan, converter: self.converter.project_columns(exprs, plan.schema()), ..self })
    }

    /// Returns the order of the rows after a stable sort by `keys`.
    pub fn convert_order(&self, keys: &[SortExpr]) -> Option<RowOrder> {
        let key_types = keys.iter().map(|key| self.converter.get_column_type(&key.expr));
        Some(RowOrder {
            keys: [self.converter.convert_sort_keys(keys)?, self.order.keys.clone()].concat(),
            key_types: key_types
                .chain(self.order.key_types.iter().cloned().map(Some))
                .collect::<Option<_>>()?,
        })
    }

    /// Returns the plan with its scan changed by `modify`, or `None` if the scan engine does not support the result.
    pub fn modify_scan(&self, modify: impl FnOnce(&mut ScanProvider)) -> Option<Arc<LogicalPlan>> {
        let mut provider = self.provider.clone();
        modify(&mut provider);
        provider.scan.is_supported().then(|| replace_scan(self.plan, provider))?
    }
}

/// Replaces the only leaf of `plan` by a scan with the same schema.
pub(in crate::general) fn replace_scan(
    plan: &LogicalPlan,
    provider: ScanProvider,
) -> Option<Arc<LogicalPlan>> {
    let scan = provider.into_plan();
    let replace_leaf = |node: LogicalPlan| {
        Ok(if node.inputs().is_empty() { Transformed::yes(scan.clone()) } else { Transformed::no(node) })
    };
    Some(Arc::new(plan.clone().transform_up(replace_leaf).ok()?.data))
}
