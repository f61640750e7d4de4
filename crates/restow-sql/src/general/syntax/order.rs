//! Computes the keys of `ORDER BY` in the select list.
//!
//! DataFusion would look up the names in a key among the outputs first, and cannot add an input column that has
//! the name of an output, or one that only a subquery in the key names.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, OrderByKind, PipeOperator, Query, Select, SelectItem, SetExpr,
    UnaryOperator, Value, visit_expressions, visit_expressions_mut,
};
use restow_types::{Error, Result};

use super::scope_columns::Scope;
use super::{quote_name, skip_parentheses};

/// Parentheses do not change what a position or a name refers to.
pub(super) fn remove_parentheses(key: &mut Expr) {
    if let inner @ (Expr::Value(_) | Expr::Identifier(_)) = skip_parentheses(key) {
        *key = inner.clone();
    }
}

/// DataFusion would read a negative position as a constant.
pub(super) fn reject_negative_position(key: &Expr, clause: &str) -> Result<()> {
    if let Expr::UnaryOp { op: UnaryOperator::Minus, expr } = skip_parentheses(key)
        && let Expr::Value(literal) = skip_parentheses(expr)
        && matches!(&literal.value, Value::Number(digits, _) if digits.parse::<u64>().is_ok())
    {
        return Err(Error::invalid_input(format!(
            "{clause} {key} is not a position in the select list; positions start at 1"
        )));
    }
    Ok(())
}

/// Replaces each position in `DISTINCT ON` by the name of that output.
pub(super) fn resolve_distinct_keys(select: &mut Select) -> Result<()> {
    let Some(Distinct::On(keys)) = &mut select.distinct else { return Ok(()) };
    for key in keys {
        reject_negative_position(key, "DISTINCT ON")?;
        let Expr::Value(literal) = key else { continue };
        let Value::Number(digits, _) = &literal.value else { continue };
        let mut names = select.projection.iter().map_while(|item| match item {
            SelectItem::ExprWithAlias { alias, .. } => Some(Expr::Identifier(alias.clone())),
            _ => None,
        });
        let name = digits.parse::<usize>().ok().and_then(|position| names.nth(position.checked_sub(1)?));
        *key = name.ok_or_else(|| {
            Error::invalid_input(format!(
                "DISTINCT ON ({digits}) is not a position in the select list; name the key"
            ))
        })?;
    }
    Ok(())
}

/// `outputs` are the names of the select list, whose items all have an alias.
pub(super) fn select_sort_keys(query: &mut Query, outputs: &[String], scope: &Scope) -> Result<()> {
    let (SetExpr::Select(select), Some(OrderByKind::Expressions(keys))) =
        (&mut *query.body, query.order_by.as_mut().map(|order| &mut order.kind))
    else {
        return Ok(());
    };
    let has_distinct_keys = matches!(select.distinct, Some(Distinct::On(_)));
    let can_add_items = select.distinct.is_none() && !matches!(select.group_by, GroupByExpr::All(_));
    let items: Vec<_> = select.projection.iter().filter_map(get_aliased_expression).cloned().collect();
    let find_output = |name: &str| outputs.iter().position(|output| output == name);
    for key in keys {
        match &key.expr {
            Expr::Value(_) | Expr::Identifier(_) => continue,
            Expr::CompoundIdentifier(parts) if find_output(&parts[parts.len() - 1].value).is_none() => {
                continue;
            }
            _ => {}
        }
        if let Some(index) = items.iter().position(|item| *item == key.expr) {
            key.expr = Expr::Identifier(quote_name(&outputs[index]));
            continue;
        }
        let find_alias = |expr: &Expr| match expr {
            Expr::Identifier(name) if !scope.has_column(&name.value) => find_output(&name.value),
            _ => None,
        };
        let needs_input = |expr: &Expr| match expr {
            Expr::Identifier(_) if find_alias(expr).is_none() => ControlFlow::Break(()),
            Expr::CompoundIdentifier(_) | Expr::Subquery(_) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        if has_distinct_keys || visit_expressions(&key.expr, needs_input).is_continue() {
            continue;
        }
        let has_subquery = visit_expressions(&key.expr, |expr| match expr {
            Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        });
        if !can_add_items {
            if has_subquery.is_continue() {
                name_selected_inputs(&mut key.expr, &items, outputs, scope)?;
            }
            continue;
        }
        // A name in a subquery can be one of its own columns.
        if has_subquery.is_continue() {
            let _ = visit_expressions_mut(&mut key.expr, |expr| {
                if let Some(index) = find_alias(expr) {
                    *expr = items[index].clone();
                }
                ControlFlow::<()>::Continue(())
            });
        }
        let alias = quote_name(&format!("SortKey{}", select.projection.len()));
        let expr = std::mem::replace(&mut key.expr, Expr::Identifier(alias.clone()));
        select.projection.push(SelectItem::ExprWithAlias { expr, alias });
    }
    if select.projection.len() > outputs.len() {
        let exprs = outputs.iter().map(|name| SelectItem::UnnamedExpr(Expr::Identifier(quote_name(name))));
        query.pipe_operators.insert(0, PipeOperator::Select { exprs: exprs.collect() });
    }
    Ok(())
}

/// Replaces each input column in `key` that an output of another value hides by the output that selects it, if any.
fn name_selected_inputs(key: &mut Expr, items: &[Expr], outputs: &[String], scope: &Scope) -> Result<()> {
    let flow = visit_expressions_mut(key, |expr| {
        let Expr::Identifier(name) = expr else { return ControlFlow::Continue(()) };
        if !outputs.contains(&name.value) {
            return ControlFlow::Continue(());
        }
        let columns = Vec::from_iter(scope.columns.iter().filter(|column| column.name == name.value));
        let is_column = |item: &Expr| {
            let item = scope.normalize_expression(item);
            columns.iter().any(|column| column.to_expression() == item)
        };
        let selecting = items.iter().zip(outputs).filter(|(item, _)| is_column(item));
        match selecting.min_by_key(|(_, output)| **output != name.value) {
            Some((_, output)) if *output != name.value && columns.len() > 1 => {
                return ControlFlow::Break(Error::invalid_input(format!(
                    "the name {name} in an expression of ORDER BY is ambiguous, since several tables have that column; \
                     qualify it, or give the output another name"
                )));
            }
            Some((_, output)) => *name = quote_name(output),
            None => {}
        }
        ControlFlow::Continue(())
    });
    flow.break_value().map_or(Ok(()), Err)
}

fn get_aliased_expression(item: &SelectItem) -> Option<&Expr> {
    if let SelectItem::ExprWithAlias { expr, .. } = item { Some(expr) } else { None }
}

/// DataFusion would add a missing column to only some of the branches.
pub(super) fn check_set_operation_key(key: &mut Expr, names: &Option<Vec<String>>) -> Result<()> {
    let Some(names) = names else { return Ok(()) };
    let flow = visit_expressions_mut(key, |expr| {
        let name = match &*expr {
            Expr::Identifier(name) => name,
            Expr::CompoundIdentifier(parts) if !names.contains(&parts[0].value) => &parts[parts.len() - 1],
            _ => return ControlFlow::Continue(()),
        };
        if !names.contains(&name.value) {
            return ControlFlow::Break(Error::invalid_input(format!(
                "ORDER BY {expr} is not a column of the set operation; select it in every branch"
            )));
        }
        *expr = Expr::Identifier(name.clone());
        ControlFlow::Continue(())
    });
    flow.break_value().map_or(Ok(()), Err)
}
