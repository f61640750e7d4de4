//! Removes the parts of a query that depend on a catalog without rows.
//!
//! Tools ask for indexes, constraints, defaults, policies and so on, with functions and types that Restow lacks. None
//! of those would be evaluated, since there are no such objects. So a `SELECT` that needs a row of such a catalog
//! becomes one without rows, and the columns of an outer join with it become nulls.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArguments, GroupByExpr, Ident, JoinOperator, ObjectName, Query, Select,
    SelectItem, SetExpr, SetOperator, Statement, TableFactor, Value, VisitMut, VisitorMut,
    visit_expressions_mut,
};
use restow_types::Result;

use super::syntax::{CATALOG_SCHEMA, is_named, name_output};
use crate::expansion::find_system_view;
use crate::expansion::templates::ExpansionBudget;

/// The catalogs that tools name without their schema, each with the prefix of its columns. A table can have any other
/// name that starts with `pg_`.
const EMPTY_CATALOGS: [(&str, &str); 23] = [
    ("pg_attrdef", "ad"),
    ("pg_auth_members", "roleid"),
    ("pg_collation", "coll"),
    ("pg_constraint", "con"),
    ("pg_depend", "dep"),
    ("pg_description", "description"),
    ("pg_enum", "enum"),
    ("pg_extension", "ext"),
    ("pg_foreign_table", "ft"),
    ("pg_index", "ind"),
    ("pg_indexes", "index"),
    ("pg_inherits", "inh"),
    ("pg_matviews", "matview"),
    ("pg_opclass", "opc"),
    ("pg_partitioned_table", "part"),
    ("pg_policy", "pol"),
    ("pg_proc", "pro"),
    ("pg_range", "rng"),
    ("pg_sequence", "seq"),
    ("pg_shdescription", "description"),
    ("pg_stat_user_tables", "n_"),
    ("pg_tablespace", "spc"),
    ("pg_trigger", "tg"),
];
const AGGREGATES: [&str; 8] =
    ["array_agg", "bool_and", "bool_or", "count", "max", "min", "string_agg", "sum"];

pub(super) fn is_empty_catalog(name: &ObjectName) -> bool {
    match &name.0[..] {
        [table] => EMPTY_CATALOGS.iter().any(|(catalog, _)| is_named(table, catalog)),
        [schema, _] => {
            (is_named(schema, CATALOG_SCHEMA) || is_named(schema, "information_schema"))
                && find_system_view(name, true).is_none()
        }
        _ => false,
    }
}

pub(super) fn remove_empty_relations(statement: &mut Statement, budget: &mut ExpansionBudget) -> Result<()> {
    if let SetExpr::Select(mut empty_select) = *budget.instantiate_query("SELECT 1 WHERE false", &[])?.body {
        empty_select.projection.clear();
        _ = statement.visit(&mut Remover { empty_select });
    }
    Ok(())
}

struct Remover {
    /// It has no outputs.
    empty_select: Box<Select>,
}

/// A relation that was on the nullable side of a join.
struct RemovedRelation {
    alias: String,
    column_prefix: Option<&'static str>,
}

impl RemovedRelation {
    fn new(factor: &TableFactor) -> Self {
        let (name, alias) = match factor {
            TableFactor::Table { name, alias, .. } => (name.0.last(), alias.as_ref()),
            TableFactor::Derived { alias, .. } | TableFactor::UNNEST { alias, .. } => (None, alias.as_ref()),
            _ => (None, None),
        };
        let alias = alias.map(|alias| &alias.name).or_else(|| name?.as_ident());
        let catalog =
            EMPTY_CATALOGS.iter().find(|(catalog, _)| name.is_some_and(|name| is_named(name, catalog)));
        Self {
            alias: alias.map(|it| it.value.clone()).unwrap_or_default(),
            column_prefix: catalog.map(|it| it.1),
        }
    }

    fn has_column(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Identifier(name) => self.column_prefix.is_some_and(|prefix| name.value.starts_with(prefix)),
            Expr::CompoundIdentifier(parts) => {
                matches!(&parts[..], [.., qualifier, _] if qualifier.value.eq_ignore_ascii_case(&self.alias))
            }
            _ => false,
        }
    }
}

fn create_null() -> Expr {
    Expr::value(Value::Null)
}

fn is_aggregate(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(Function { name, over: None, .. })
        if name.0.last().is_some_and(|name| AGGREGATES.iter().any(|aggregate| is_named(name, aggregate))))
}

/// Returns `expr` with the value that each aggregate has for no rows, or `None` if it has no aggregate.
fn evaluate_aggregates(expr: &Expr) -> Option<Expr> {
    let mut value = expr.clone();
    // The aggregates of a subquery are its own.
    _ = visit_expressions_mut(&mut value, |expr| {
        if let Expr::Subquery(_)
        | Expr::Exists { .. }
        | Expr::InSubquery { .. }
        | Expr::Function(Function { args: FunctionArguments::Subquery(_), .. }) = expr
        {
            *expr = create_null();
        }
        ControlFlow::<()>::Continue(())
    });
    let mut has_aggregate = false;
    _ = visit_expressions_mut(&mut value, |expr| {
        if is_aggregate(expr) {
            has_aggregate = true;
            let is_count = name_output(expr).is_some_and(|name| name.value.eq_ignore_ascii_case("count"));
            *expr = if is_count { Expr::value(Value::Number("0".into(), false)) } else { create_null() };
        }
        ControlFlow::<()>::Continue(())
    });
    has_aggregate.then_some(value)
}

fn replace_columns(node: &mut impl VisitMut, removed: &[RemovedRelation]) {
    _ = visit_expressions_mut(node, |expr| {
        if removed.iter().any(|relation| relation.has_column(expr)) {
            *expr = create_null();
        }
        ControlFlow::<()>::Continue(())
    });
}

impl Remover {
    fn is_empty_body(&self, body: &SetExpr) -> bool {
        match body {
            SetExpr::Select(select) => {
                select.from.is_empty() && select.selection == self.empty_select.selection
            }
            SetExpr::Query(query) => self.is_empty_body(&query.body),
            _ => false,
        }
    }

    fn is_empty_factor(&self, factor: &TableFactor) -> bool {
        match factor {
            TableFactor::Table { name, args: None, .. } => name.0.len() == 2 && is_empty_catalog(name),
            // The arrays of the catalogs are null, and no keyword is reserved beyond the standard's.
            TableFactor::Table { name, .. } => {
                name.0.len() == 2 && is_named(&name.0[1], "unnest")
                    || name.0.last().is_some_and(|it| {
                        is_named(it, "pg_get_keywords") || is_named(it, "pg_options_to_table")
                    })
            }
            TableFactor::Derived { subquery, .. } => self.is_empty_body(&subquery.body),
            TableFactor::NestedJoin { table_with_joins: from, .. } => self.lacks_rows(
                &from.relation,
                from.joins.iter().map(|join| (&join.join_operator, &join.relation)),
            ),
            _ => false,
        }
    }

    fn lacks_rows<'a>(
        &self,
        first: &TableFactor,
        joins: impl Iterator<Item = (&'a JoinOperator, &'a TableFactor)>,
    ) -> bool {
        joins.fold(self.is_empty_factor(first), |is_empty, (operator, factor)| match operator {
            JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => {
                is_empty || self.is_empty_factor(factor)
            }
            JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => is_empty,
            JoinOperator::Right(_) | JoinOperator::RightOuter(_) => self.is_empty_factor(factor),
            _ => is_empty && self.is_empty_factor(factor),
        })
    }

    /// Returns the removed relations of a plain `SELECT`, which its `ORDER BY` can name, or `None` if it has no input.
    fn simplify_body(&self, body: &mut SetExpr) -> Option<Vec<RemovedRelation>> {
        match body {
            SetExpr::Select(select) => return self.simplify_select(select),
            SetExpr::SetOperation { left, op, right, .. } => {
                self.simplify_body(left);
                self.simplify_body(right);
                if self.is_empty_body(left) && (*op != SetOperator::Union || self.is_empty_body(right)) {
                    *body = (**left).clone();
                    return None;
                }
            }
            _ => {}
        }
        Some(Vec::new())
    }

    fn simplify_select(&self, select: &mut Select) -> Option<Vec<RemovedRelation>> {
        if select.from.iter().any(|from| {
            self.lacks_rows(
                &from.relation,
                from.joins.iter().map(|join| (&join.join_operator, &join.relation)),
            )
        }) {
            *select = self.create_select_without_input(select);
            return None;
        }
        let mut removed = Vec::new();
        for from in &mut select.from {
            let empty_joins = from.joins.extract_if(.., |join| {
                matches!(join.join_operator, JoinOperator::Left(_) | JoinOperator::LeftOuter(_))
                    && self.is_empty_factor(&join.relation)
            });
            removed.extend(empty_joins.map(|join| RemovedRelation::new(&join.relation)));
        }
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && removed.iter().any(|relation| relation.has_column(expr))
                && let Some(alias) = name_output(expr).cloned()
            {
                *item = SelectItem::ExprWithAlias { expr: create_null(), alias };
            }
        }
        replace_columns(select, &removed);
        Some(removed)
    }

    /// Keeps the names of the outputs. An aggregation without groups keeps its one row.
    fn create_select_without_input(&self, select: &Select) -> Select {
        let is_ungrouped = matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
        let mut has_row = false;
        let mut result = (*self.empty_select).clone();
        for (index, item) in select.projection.iter().enumerate() {
            let (expr, alias) = match item {
                SelectItem::UnnamedExpr(expr) => (Some(expr), name_output(expr)),
                SelectItem::ExprWithAlias { expr, alias } => (Some(expr), Some(alias)),
                _ => (None, None),
            };
            let value =
                expr.filter(|_| is_ungrouped && select.having.is_none()).and_then(evaluate_aggregates);
            has_row |= value.is_some();
            let is_new = |name: &&Ident| {
                !result
                    .projection
                    .iter()
                    .any(|it| matches!(it, SelectItem::ExprWithAlias { alias, .. } if alias == *name))
            };
            let alias =
                alias.filter(is_new).cloned().unwrap_or_else(|| Ident::new(format!("column{}", index + 1)));
            result
                .projection
                .push(SelectItem::ExprWithAlias { expr: value.unwrap_or_else(create_null), alias });
        }
        result.selection.take_if(|_| has_row);
        result
    }
}

impl VisitorMut for Remover {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        match self.simplify_body(&mut query.body) {
            Some(removed) => replace_columns(&mut query.order_by, &removed),
            None => query.order_by = None,
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Subquery(query)
            | Expr::Function(Function { args: FunctionArguments::Subquery(query), .. })
                if self.is_empty_body(&query.body) =>
            {
                *expr = create_null()
            }
            Expr::Exists { subquery, negated } | Expr::InSubquery { subquery, negated, .. }
                if self.is_empty_body(&subquery.body) =>
            {
                *expr = Expr::value(Value::Boolean(*negated))
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
