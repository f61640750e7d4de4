//! Expands `*`, and turns `USING` and `NATURAL` into `ON`. The names in the tree are in lowercase.
//!
//! DataFusion has neither hidden columns nor merged ones: `*` would include `_row_id`, and the key of a `USING`
//! would be that of whichever side has the first name in the alphabet.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderByKind, Query, Select, SelectItem, SetExpr, SetQuantifier,
    TableAlias, TableFactor, TableWithJoins, VisitMut, VisitorMut,
};
use restow_types::{Error, Result};

use super::grouping::{label_equal_keys, resolve_constant_aliases, resolve_key_positions};
use super::order::{
    check_set_operation_key, reject_negative_position, remove_parentheses, resolve_distinct_keys,
    select_sort_keys,
};
use super::quote_name;
use super::row_markers::{add_markers, count_marker};
use super::scope_columns::{Column, ColumnNames, Scope, has_implicit_keys, join_scopes};
use crate::general::names::make_name_unique;
use crate::general::volatility::SHARED_QUERY_PREFIX;
use crate::parse::{MAX_SELECT_ITEMS, get_table_name};
use crate::query::QueryTable;

struct CommonTable {
    name: String,
    columns: ColumnNames,
    /// The new name of a query that is evaluated once.
    shared_name: Option<Ident>,
}

struct Resolver<'a> {
    tables: &'a [Arc<QueryTable>],
    has_row_id: bool,
    /// The visible `WITH` queries and the scopes, each with the innermost last.
    common_tables: Vec<CommonTable>,
    scopes: Vec<Scope>,
    unnamed_relation_count: usize,
    /// The relations that `count(relation.*)` has named in the queries that are being resolved.
    counted_relations: Vec<String>,
}

/// Resolves the expressions of one clause, and passes its subqueries to the resolver.
struct ClauseVisitor<'a, 'b> {
    resolver: &'a mut Resolver<'b>,
    subquery_depth: usize,
}

pub(in crate::general) fn resolve_scopes(
    query: &mut Query,
    tables: &[Arc<QueryTable>],
    has_row_id: bool,
) -> Result<()> {
    let mut resolver = Resolver {
        tables,
        has_row_id,
        common_tables: Vec::new(),
        scopes: Vec::new(),
        unnamed_relation_count: 0,
        counted_relations: Vec::new(),
    };
    resolver.resolve_query(query).map(drop)
}

impl Resolver<'_> {
    fn resolve_query(&mut self, query: &mut Query) -> Result<ColumnNames> {
        let table_count = self.common_tables.len();
        let scope_count = self.scopes.len();
        let counted_count = self.counted_relations.len();
        if let Some(with) = &mut query.with {
            for table in &mut with.cte_tables {
                let name = table.alias.name.value.clone();
                let shared_name = table.materialized.take().map(|_| self.create_name(SHARED_QUERY_PREFIX));
                shared_name.iter().for_each(|name| table.alias.name = name.clone());
                let create_entry = |columns, alias: &TableAlias| CommonTable {
                    name: name.clone(),
                    columns: rename_columns(columns, alias),
                    shared_name: shared_name.clone(),
                };
                if with.recursive
                    && let SetExpr::SetOperation { left, .. } = &*table.query.body
                {
                    let first_term = Query { body: left.clone(), order_by: None, ..*table.query.clone() };
                    let names = self.resolve_query(&mut { first_term })?;
                    self.common_tables.push(create_entry(names, &table.alias));
                }
                let names = self.resolve_query(&mut table.query)?;
                self.common_tables.push(create_entry(names, &table.alias));
            }
        }
        let names = match &mut *query.body {
            SetExpr::Select(select) => self.resolve_select(select)?,
            body => self.resolve_body(body)?,
        };
        if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|order| &mut order.kind) {
            for key in keys {
                reject_negative_position(&key.expr, "ORDER BY")?;
                if matches!(*query.body, SetExpr::SetOperation { .. }) {
                    check_set_operation_key(&mut key.expr, &names)?;
                }
                let is_output = |name: &Ident| names.iter().flatten().any(|output| *output == name.value);
                if !matches!(&key.expr, Expr::Identifier(name) if is_output(name)) {
                    self.resolve_clause(&mut key.expr)?;
                }
            }
        }
        if let SetExpr::Select(select) = &mut *query.body {
            self.mark_counted_relations(select, counted_count)?;
        }
        let has_pipe = !query.pipe_operators.is_empty();
        if let (Some(names), Some(scope)) = (&names, self.scopes.last()) {
            select_sort_keys(query, names, scope)?;
        }
        self.scopes.truncate(scope_count);
        self.scopes.push(Scope { is_incomplete: true, ..Scope::default() });
        self.resolve_clause(&mut query.limit_clause)?;
        self.resolve_clause(&mut query.pipe_operators)?;
        if query.pipe_operators.iter().any(has_implicit_keys) {
            return Err(Error::invalid_input("|> JOIN does not support USING or NATURAL; use ON"));
        }
        self.scopes.truncate(scope_count);
        self.common_tables.truncate(table_count);
        Ok(names.filter(|_| !has_pipe))
    }

    fn resolve_body(&mut self, body: &mut SetExpr) -> Result<ColumnNames> {
        match body {
            SetExpr::Select(select) => {
                let scope_count = self.scopes.len();
                let counted_count = self.counted_relations.len();
                let names = self.resolve_select(select)?;
                self.mark_counted_relations(select, counted_count)?;
                self.scopes.truncate(scope_count);
                Ok(names)
            }
            SetExpr::Query(query) => self.resolve_query(query),
            SetExpr::SetOperation { left, right, set_quantifier, .. } => {
                let left_names = self.resolve_body(left)?;
                let right_names = self.resolve_body(right)?;
                use SetQuantifier::{AllByName, ByName, DistinctByName};
                if !matches!(set_quantifier, ByName | AllByName | DistinctByName) {
                    return Ok(left_names);
                }
                Ok(left_names.zip(right_names).map(|(left, mut right)| {
                    right.retain(|name| !left.contains(name));
                    [left, right].concat()
                }))
            }
            SetExpr::Values(values) => {
                self.resolve_clause(values)?;
                Ok(values
                    .rows
                    .first()
                    .map(|row| (1..=row.len()).map(|index| format!("column{index}")).collect()))
            }
            _ => Ok(None),
        }
    }

    /// The relations from the index `start` of `counted_relations` are those of `select`.
    fn mark_counted_relations(&mut self, select: &mut Select, start: usize) -> Result<()> {
        let relations = self.counted_relations.split_off(start);
        select.from.iter_mut().try_for_each(|from| add_markers(from, &relations))
    }

    /// Leaves the scopes of `select` in place, for its `ORDER BY`.
    fn resolve_select(&mut self, select: &mut Select) -> Result<ColumnNames> {
        let mut scope = Scope::default();
        for from in &mut select.from {
            let item = self.resolve_joins(from, &scope)?;
            scope.append(item);
        }
        let mut items = Vec::new();
        self.scopes.push(scope.clone());
        self.resolve_clause(&mut select.selection)?;
        for mut item in std::mem::take(&mut select.projection) {
            if let SelectItem::UnnamedExpr(Expr::Identifier(name)) = &item
                && let Some(key) = self.find_join_key(&name.value)
            {
                items.push(key.to_select_item());
                continue;
            }
            self.resolve_clause(&mut item)?;
            scope.expand_wildcard(item, self.has_row_id, &mut items)?;
            if items.len() > MAX_SELECT_ITEMS && scope.columns.len() < items.len() {
                return Err(Error::invalid_input(format!(
                    "the query has more than {MAX_SELECT_ITEMS} items in a select list"
                )));
            }
        }
        let names = name_items(&mut items);
        select.projection = items;
        // The other clauses can also name an output, which hides the columns of outer queries.
        let mut outputs = Scope::for_relation("", Some(names.clone().unwrap_or_default()));
        outputs.relations.clear();
        self.scopes.insert(self.scopes.len() - 1, outputs);
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            for key in keys {
                remove_parentheses(key);
                // As in `ORDER BY`, an output hides the key of a join.
                if !matches!(key, Expr::Identifier(name) if names.iter().flatten().any(|output| *output == name.value))
                {
                    self.resolve_clause(key)?;
                }
            }
        }
        resolve_distinct_keys(select)?;
        if let GroupByExpr::Expressions(keys, _) = &select.group_by {
            keys.iter().try_for_each(|key| reject_negative_position(key, "GROUP BY"))?;
        }
        self.resolve_clause(&mut select.group_by)?;
        resolve_constant_aliases(select, |name| scope.columns.iter().any(|column| column.name == name));
        label_equal_keys(select, &scope);
        resolve_key_positions(select);
        self.resolve_clause(&mut select.having)?;
        self.resolve_clause(&mut select.named_window)?;
        self.resolve_clause(&mut select.qualify)?;
        Ok(names)
    }

    /// `preceding` has the earlier items of the `FROM` clause, which a lateral subquery can name.
    fn resolve_joins(&mut self, from: &mut TableWithJoins, preceding: &Scope) -> Result<Scope> {
        let mut scope = self.resolve_factor(&mut from.relation, preceding)?;
        for join in &mut from.joins {
            let mut visible = preceding.clone();
            visible.append(scope.clone());
            let right = self.resolve_factor(&mut join.relation, &visible)?;
            visible = scope.clone();
            visible.append(right.clone());
            self.scopes.push(visible);
            self.resolve_clause(&mut join.join_operator)?;
            self.scopes.pop();
            scope = join_scopes(scope, right, &mut join.join_operator)?;
        }
        Ok(scope)
    }

    fn resolve_factor(&mut self, factor: &mut TableFactor, preceding: &Scope) -> Result<Scope> {
        let (names, alias) = match factor {
            TableFactor::Table { name, alias, args: None, .. } => {
                let relation = get_table_name(name)?.to_owned();
                let names = self.find_table_columns(&relation);
                if let Some(shared_name) =
                    self.find_common_table(&relation).and_then(|it| it.shared_name.clone())
                {
                    *name = shared_name.into();
                    alias.get_or_insert_with(|| create_table_alias(quote_name(&relation)));
                }
                let Some(alias) = alias else { return Ok(Scope::for_relation(&relation, names)) };
                (names, &mut *alias)
            }
            TableFactor::Derived { lateral, subquery, alias, .. } => {
                self.scopes.push(if *lateral { preceding.clone() } else { Scope::default() });
                let names = self.resolve_query(subquery)?;
                self.scopes.pop();
                (names, alias.get_or_insert_with(|| self.create_alias()))
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                return self.resolve_joins(table_with_joins, preceding);
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let subquery = select_all(*table_with_joins.clone())?;
                *factor =
                    TableFactor::Derived { lateral: false, subquery, alias: alias.take(), sample: None };
                return self.resolve_factor(factor, preceding);
            }
            TableFactor::UNNEST { alias, array_exprs, .. } => {
                self.scopes.push(preceding.clone());
                self.resolve_clause(array_exprs)?;
                self.scopes.pop();
                let alias = alias.get_or_insert_with(|| self.create_alias());
                ((!alias.columns.is_empty()).then(Vec::new), alias)
            }
            _ => return Ok(Scope::for_relation("", None)),
        };
        let names = rename_columns(names, alias);
        if !alias.columns.is_empty()
            && let Some(names) = &names
        {
            // DataFusion needs a name for every column.
            let template = alias.columns[0].clone();
            for name in &names[alias.columns.len()..] {
                alias.columns.push(template.clone());
                alias.columns.last_mut().into_iter().for_each(|column| column.name = quote_name(name));
            }
        }
        Ok(Scope::for_relation(&alias.name.value, names))
    }

    fn find_common_table(&self, name: &str) -> Option<&CommonTable> {
        self.common_tables.iter().rfind(|table| table.name == name)
    }

    fn find_table_columns(&self, name: &str) -> ColumnNames {
        if let Some(table) = self.find_common_table(name) {
            return table.columns.clone();
        }
        let table = self.tables.iter().find(|table| table.name.eq_ignore_ascii_case(name))?;
        Some(table.get_schema().columns.iter().map(|column| column.name.to_ascii_lowercase()).collect())
    }

    /// The capital letter of `prefix` keeps the name apart from those in the query.
    fn create_name(&mut self, prefix: &str) -> Ident {
        self.unnamed_relation_count += 1;
        quote_name(&format!("{prefix}{}", self.unnamed_relation_count))
    }

    fn create_alias(&mut self) -> TableAlias {
        create_table_alias(self.create_name("Unnamed"))
    }

    fn resolve_clause(&mut self, clause: &mut impl VisitMut) -> Result<()> {
        clause
            .visit(&mut ClauseVisitor { resolver: self, subquery_depth: 0 })
            .break_value()
            .map_or(Ok(()), Err)
    }

    /// Returns whether `relation` is an outer one, and a column has its name.
    fn is_hidden_relation(&self, relation: &str, column: &str) -> bool {
        let has_column = |(name, columns): &(String, ColumnNames)| {
            name == relation && columns.iter().flatten().any(|name| name == column)
        };
        let index = self.scopes.iter().rposition(|scope| scope.relations.iter().any(has_column));
        index.is_some_and(|index| {
            self.scopes[index + 1..]
                .iter()
                .flat_map(|scope| &scope.columns)
                .any(|column| column.name == relation)
        })
    }

    /// Returns the column that the unqualified `name` refers to, if it is the key of a `USING`.
    fn find_join_key(&self, name: &str) -> Option<&Column> {
        let has_name = |scope: &&Scope| scope.columns.iter().any(|column| column.name == name);
        let scope = self.scopes.iter().rfind(|scope| scope.is_incomplete || has_name(scope))?;
        scope.find_column(name).filter(|column| column.is_join_key)
    }
}

impl VisitorMut for ClauseVisitor<'_, '_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.subquery_depth += 1;
        if self.subquery_depth == 1
            && let Err(error) = self.resolver.resolve_query(query)
        {
            return ControlFlow::Break(error);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &mut Query) -> ControlFlow<Error> {
        self.subquery_depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if self.subquery_depth > 0 {
            return ControlFlow::Continue(());
        }
        match expr {
            Expr::Identifier(name) if let Some(key) = self.resolver.find_join_key(&name.value) => {
                *expr = key.to_expression()
            }
            // DataFusion would read a field of that column. A relation without a schema matches any schema.
            Expr::CompoundIdentifier(parts)
                if parts.len() == 2 && self.resolver.is_hidden_relation(&parts[0].value, &parts[1].value) =>
            {
                parts.insert(0, quote_name("Outer"))
            }
            _ => match count_marker(expr, self.resolver.scopes.last()) {
                Ok(relation) => self.resolver.counted_relations.extend(relation),
                Err(error) => return ControlFlow::Break(error),
            },
        }
        ControlFlow::Continue(())
    }
}

pub(super) fn create_table_alias(name: Ident) -> TableAlias {
    TableAlias { explicit: true, name, columns: Vec::new(), at: None }
}

/// Gives each repeated name a suffix, and returns the names.
fn name_items(items: &mut [SelectItem]) -> ColumnNames {
    let mut names = Vec::new();
    let mut used_names = HashMap::new();
    let mut is_complete = !items.is_empty();
    for item in items {
        let (expr, name) = match &*item {
            SelectItem::ExprWithAlias { expr, alias } => (expr, alias),
            SelectItem::UnnamedExpr(expr @ Expr::Identifier(name)) => (expr, name),
            SelectItem::UnnamedExpr(expr @ Expr::CompoundIdentifier(parts)) => {
                (expr, &parts[parts.len() - 1])
            }
            _ => {
                is_complete = false;
                continue;
            }
        };
        let unique_name = make_name_unique(&name.value, &mut used_names);
        names.push(unique_name.clone());
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: quote_name(&unique_name) };
    }
    is_complete.then_some(names)
}

fn rename_columns(names: ColumnNames, alias: &TableAlias) -> ColumnNames {
    let new_names = alias.columns.iter().map(|column| column.name.value.clone());
    let names = names.or_else(|| (!alias.columns.is_empty()).then(Vec::new))?;
    Some(new_names.chain(names.into_iter().skip(alias.columns.len())).collect())
}

/// Returns `SELECT * FROM from`.
pub(super) fn select_all(from: TableWithJoins) -> Result<Box<Query>> {
    use datafusion::sql::sqlparser::ast::Statement;
    if let (Statement::Query(mut query), _) = crate::parse::parse_statement("SELECT *")?
        && let SetExpr::Select(select) = &mut *query.body
    {
        select.from.push(from);
        return Ok(query);
    }
    Err(Error::internal("SELECT * was not parsed as a query"))
}
