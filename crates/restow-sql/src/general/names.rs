//! Resolves the names in a query's syntax tree.
//!
//! DataFusion matches names exactly, so it sees every identifier and column in lowercase, and the result's
//! columns get their letter case back afterwards.

use std::collections::{HashMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    CteAsMaterialized, Expr, Ident, ObjectName, Query, Select, SelectItem, SetExpr, TableFactor, VisitMut,
    VisitorMut,
};
use restow_types::{Error, Result};

use super::syntax::{ExpressionRewriter, is_random_call, prepare_query, prepare_select};
use crate::parse::get_table_name;
use crate::query::QueryTable;

/// Each use of a common table expression counts as all the relations in it.
const MAX_RELATION_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct Names {
    /// The stored tables that the query reads, with repetitions.
    pub tables: Vec<String>,
    /// The names that the outermost select list gives.
    output_names: Vec<String>,
    /// The first spelling of each identifier, by its lowercase form.
    spellings: HashMap<String, String>,
}

/// The common table expressions of one query.
#[derive(Default)]
struct Scope {
    visible: HashMap<String, CommonTable>,
    /// Those whose definitions have not been visited yet, in order.
    pending: VecDeque<String>,
    relation_count: usize,
    /// Whether the query calls a random function, itself or through a relation.
    is_random: bool,
}

#[derive(Clone, Copy, Default)]
struct CommonTable {
    relation_count: usize,
    is_random: bool,
    reference_count: usize,
}

#[derive(Default)]
struct Resolver {
    names: Names,
    scopes: Vec<Scope>,
    rewriter: ExpressionRewriter,
}

pub(super) fn resolve_names(query: &mut Query) -> Result<Names> {
    let mut resolver = Resolver::default();
    resolver.names.output_names = list_output_names(&mut query.body);
    match query.visit(&mut resolver) {
        ControlFlow::Continue(()) => Ok(resolver.names),
        ControlFlow::Break(error) => Err(error),
    }
}

/// Returns the aliases in the first select list.
fn list_output_names(mut body: &mut SetExpr) -> Vec<String> {
    let select = loop {
        match body {
            SetExpr::Select(select) => break select,
            SetExpr::Query(query) => body = &mut query.body,
            SetExpr::SetOperation { left, .. } => body = left,
            _ => return Vec::new(),
        }
    };
    name_outputs(select);
    let get_alias = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(alias.value.clone()),
        _ => None,
    };
    select.projection.iter().filter_map(get_alias).collect()
}

/// Names each output that is not a column by its SQL text.
fn name_outputs(select: &mut Select) {
    let mut used_names = HashMap::new();
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr) = item
            && !matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
        {
            *item = SelectItem::ExprWithAlias {
                alias: Ident::with_quote('"', make_name_unique(&expr.to_string(), &mut used_names)),
                expr: expr.clone(),
            };
        }
    }
}

/// Returns `name`, or `name:1`, `name:2` and so on if it is taken in any letter case. `used_names` holds the
/// last suffix given to each name.
pub(super) fn make_name_unique(name: &str, used_names: &mut HashMap<String, usize>) -> String {
    let mut candidate = name.to_owned();
    while used_names.contains_key(&candidate.to_ascii_lowercase()) {
        let suffix = used_names.entry(name.to_ascii_lowercase()).or_default();
        *suffix += 1;
        candidate = format!("{name}:{suffix}");
    }
    used_names.insert(candidate.to_ascii_lowercase(), 0);
    candidate
}

impl Names {
    pub fn restore_case(&self, name: &str, tables: &[Arc<QueryTable>]) -> String {
        let find_spelling = |name: &str| {
            let alias = self.output_names.iter().find(|alias| alias.eq_ignore_ascii_case(name));
            let find_column = || tables.iter().find_map(|table| Some(&table.find_column(name)?.name));
            alias.or_else(find_column).or_else(|| self.spellings.get(name)).cloned()
        };
        let restore_repeated_name = || {
            let (stem, suffix) = name.rsplit_once(':')?;
            Some(format!("{}:{suffix}", find_spelling(stem)?))
        };
        find_spelling(name).or_else(restore_repeated_name).unwrap_or_else(|| name.to_owned())
    }
}

impl Resolver {
    /// Counts a reference to the common table expression `name`, and returns it if there is one.
    fn refer_to_common_table(&mut self, name: &ObjectName) -> Option<CommonTable> {
        let name = get_table_name(name).ok()?.to_ascii_lowercase();
        let table = self.scopes.iter_mut().rev().find_map(|scope| scope.visible.get_mut(&name))?;
        table.reference_count += 1;
        Some(*table)
    }

    fn mark_random(&mut self, is_random: bool) {
        self.scopes.last_mut().into_iter().for_each(|scope| scope.is_random |= is_random);
    }

    fn add_relations(&mut self, count: usize) -> ControlFlow<Error> {
        let Some(scope) = self.scopes.last_mut() else { return ControlFlow::Continue(()) };
        scope.relation_count += count;
        if scope.relation_count > MAX_RELATION_COUNT {
            return ControlFlow::Break(Error::invalid_input(format!(
                "the query has more than {MAX_RELATION_COUNT} tables and subqueries in FROM clauses, counting \
                 each use of a WITH query separately"
            )));
        }
        ControlFlow::Continue(())
    }
}

impl VisitorMut for Resolver {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let mut scope = Scope::default();
        if let Some(with) = &mut query.with {
            for definition in &mut with.cte_tables {
                let name = definition.alias.name.value.to_ascii_lowercase();
                if with.recursive {
                    scope
                        .visible
                        .insert(name.clone(), CommonTable { relation_count: 1, ..Default::default() });
                }
                scope.pending.push_back(name);
            }
        }
        self.scopes.push(scope);
        prepare_query(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let Scope { visible, relation_count, is_random, .. } = self.scopes.pop().unwrap_or_default();
        if let Some(with) = &mut query.with {
            for definition in &mut with.cte_tables {
                // Each reference has its own copy of the query, which allows pushdown, unless the copies could differ.
                // A recursive term is evaluated repeatedly.
                let is_shared = visible
                    .get(&definition.alias.name.value)
                    .is_some_and(|table| table.is_random && (table.reference_count > 1 || with.recursive));
                definition.materialized = is_shared.then_some(CteAsMaterialized::Materialized);
            }
        }
        let relation_count = relation_count + 1;
        // The definitions of a WITH clause are visited before any other subquery.
        if let Some(parent) = self.scopes.last_mut()
            && let Some(name) = parent.pending.pop_front()
        {
            parent.visible.insert(name, CommonTable { relation_count, is_random, reference_count: 0 });
            return ControlFlow::Continue(());
        }
        self.mark_random(is_random);
        self.add_relations(relation_count)
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        let TableFactor::Table { name, args: None, .. } = factor else { return ControlFlow::Continue(()) };
        if let Some(table) = self.refer_to_common_table(name) {
            self.mark_random(table.is_random);
            return self.add_relations(table.relation_count);
        }
        match get_table_name(name) {
            Ok(name) => self.names.tables.push(name.to_owned()),
            Err(error) => return ControlFlow::Break(error),
        }
        self.add_relations(1)
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        name_outputs(select);
        prepare_select(select);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.rewriter.enter_expression(expr);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.mark_random(is_random_call(expr));
        self.rewriter.leave_expression(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_ident(&mut self, identifier: &mut Ident) -> ControlFlow<Error> {
        if identifier.value.contains(|character: char| character.is_ascii_uppercase()) {
            let lowercase = identifier.value.to_ascii_lowercase();
            let spelling = std::mem::replace(&mut identifier.value, lowercase.clone());
            self.names.spellings.entry(lowercase).or_insert(spelling);
        }
        ControlFlow::Continue(())
    }
}
