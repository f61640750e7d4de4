//! Writes `ROLLUP` and `CUBE` as `GROUPING SETS`, the only form in which DataFusion accepts a repeated key or a
//! list of keys in parentheses.

use std::collections::{BTreeSet, HashSet};

use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select, SelectItem, Value};

use super::comparisons::can_repeat;
use super::scope_columns::Scope;
use super::{add_label, skip_parentheses};

/// Replaces each key that is the alias of a constant by its position. The planner would read an integer's value as one.
pub(super) fn resolve_constant_aliases(select: &mut Select, is_input: impl Fn(&str) -> bool) {
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return };
    for key in keys {
        let Expr::Identifier(name) = key else { continue };
        let items = select.projection.iter().map_while(|item| match item {
            SelectItem::ExprWithAlias { expr, alias } => Some((skip_parentheses(expr), alias)),
            _ => None,
        });
        if let Some((index, (Expr::Value(_) | Expr::UnaryOp { .. }, _))) =
            items.enumerate().find(|(_, (_, alias))| alias.value == name.value)
            && !is_input(&name.value)
        {
            *key = Expr::value(Value::Number((index + 1).to_string(), false));
        }
    }
}

/// Labels each output that is a key of grouping sets and equals an earlier such output. The planner would merge the keys.
pub(super) fn label_equal_keys(select: &mut Select, scope: &Scope) {
    let GroupByExpr::Expressions(items, _) = &select.group_by else { return };
    if !items.iter().any(|item| matches!(item, Expr::GroupingSets(_))) {
        return;
    }
    let outputs = Vec::from_iter(select.projection.iter().map_while(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => {
            Some((scope.normalize_expression(expr), alias.value.clone()))
        }
        _ => None,
    }));
    let keys: HashSet<&Expr> = HashSet::from_iter(items.iter().flat_map(|item| match item {
        Expr::GroupingSets(sets) => sets.iter().flatten().collect(),
        key => vec![key],
    }));
    let find_output = |key: &Expr| match key {
        Expr::Value(literal) if let Value::Number(digits, _) = &literal.value => {
            digits.parse::<usize>().ok()?.checked_sub(1).filter(|index| *index < outputs.len())
        }
        Expr::Identifier(name) if !scope.has_column(&name.value) => {
            outputs.iter().position(|(_, alias)| *alias == name.value)
        }
        _ => {
            let key = scope.normalize_expression(key);
            outputs.iter().position(|(expr, _)| *expr == key)
        }
    };
    let mut key_expressions = HashSet::new();
    for index in BTreeSet::from_iter(keys.into_iter().filter_map(find_output)) {
        if !key_expressions.insert(&outputs[index].0)
            && let SelectItem::ExprWithAlias { expr, .. } = &mut select.projection[index]
        {
            add_label(expr, format!("output {index}"));
        }
    }
}

/// Replaces each number in a grouping set by that item of the select list, which has an alias.
pub(super) fn resolve_key_positions(select: &mut Select) {
    let GroupByExpr::Expressions(items, _) = &mut select.group_by else { return };
    for item in items {
        let Expr::GroupingSets(sets) = item else { continue };
        for key in sets.iter_mut().flatten() {
            if let Expr::Value(literal) = key
                && let Value::Number(digits, _) = &literal.value
                && let Ok(position @ 1..) = digits.parse::<usize>()
                && let Some(SelectItem::ExprWithAlias { expr, .. }) = select.projection.get(position - 1)
            {
                *key = expr.clone();
            }
        }
    }
}

pub(super) fn expand_grouping_sets(expr: &mut Expr) {
    let (Expr::Rollup(items) | Expr::Cube(items)) = &*expr else { return };
    // `shape` has limited the keys of a `CUBE`.
    let set_count = if matches!(expr, Expr::Cube(_)) { 1 << items.len() } else { items.len() + 1 };
    if can_repeat(items.iter().flatten(), set_count).is_none() {
        return;
    }
    let create_set = |set: usize| {
        let is_in_set =
            |index: &usize| if matches!(expr, Expr::Cube(_)) { set >> index & 1 == 1 } else { *index < set };
        (0..items.len()).filter(is_in_set).flat_map(|index| items[index].clone()).collect()
    };
    *expr = Expr::GroupingSets((0..set_count).map(create_set).collect());
}
