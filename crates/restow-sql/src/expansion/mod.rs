//! Replaces each relation of a statement that is not a stored table by a subquery, before it is planned.

mod system_tables;
mod system_views;
pub(crate) mod templates;
pub(crate) mod views;

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, Ident, ObjectName, Query, Statement, TableAlias, TableAliasColumnDef,
    TableFactor, Visit, VisitMut, Visitor, VisitorMut,
};
use restow_types::{Error, Result};

pub use self::system_tables::QueryLog;
pub(crate) use self::system_tables::{format_field_type, open_system_table};
pub(crate) use self::system_views::find_system_view;
use self::templates::{ExpansionBudget, create_text, quote_identifier};
use crate::parse::get_single_identifier;
use crate::query::QueryContext;
use crate::{PendingChange, postgres};

const SERIES_FUNCTIONS: [&str; 2] = ["generate_series", "range"];

/// `statement` has the values of its parameters.
pub(crate) fn expand_statement(statement: &mut Statement, context: &QueryContext) -> Result<()> {
    let mut budget = ExpansionBudget::default();
    if let Some(session) = &context.options.session {
        postgres::rewrite_statement(statement, session, &mut budget)?;
    }
    expand_relations(statement, context, &mut budget)
}

fn expand_relations(
    node: &mut (impl Visit + VisitMut),
    context: &QueryContext,
    budget: &mut ExpansionBudget,
) -> Result<()> {
    let mut common_tables = CommonTableNames::default();
    _ = Visit::visit(node, &mut common_tables);
    let pending_change = context.database.get_pending_change();
    let mut expander = RelationExpander { context, common_tables: common_tables.0, pending_change, budget };
    let flow = VisitMut::visit(node, &mut expander);
    if expander.budget.is_used() {
        context.mark_expanded();
    }
    flow.break_value().map_or(Ok(()), Err)
}

/// Returns false only if the direct planner may read `statement` as it is.
pub(crate) fn may_need_expansion(statement: &str, context: &QueryContext) -> bool {
    context.database.get_pending_change().is_some()
        || context.options.session.as_ref().is_some_and(|session| {
            postgres::may_need_rewriting(statement, &context.options.parameters, session)
        })
}

/// Returns `None` unless every argument is an expression without a name.
fn list_values(arguments: &[FunctionArg]) -> Option<Vec<Expr>> {
    let get_value = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value.clone()),
        _ => None,
    };
    arguments.iter().map(get_value).collect()
}

/// As in PostgreSQL, `unnest` is lateral with or without that keyword, and its alias also names its only column.
fn normalize_unnest(factor: &mut TableFactor) {
    if let TableFactor::Function { name, alias, args, with_ordinality, .. } = factor
        && get_single_identifier(name).is_some_and(|name| name.value.eq_ignore_ascii_case("unnest"))
        && let Some(array_exprs) = list_values(args)
    {
        let (alias, with_ordinality) = (alias.take(), *with_ordinality);
        *factor = TableFactor::UNNEST {
            alias,
            array_exprs,
            with_offset: false,
            with_offset_alias: None,
            with_ordinality,
        };
    }
    if let TableFactor::UNNEST { alias: Some(alias), array_exprs, .. } = factor
        && array_exprs.len() == 1
        && alias.columns.is_empty()
    {
        alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
}

/// Collects the names of all `WITH` queries, in lowercase.
#[derive(Default)]
struct CommonTableNames(HashSet<String>);

impl Visitor for CommonTableNames {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.0.extend(tables.map(|table| table.alias.name.value.to_ascii_lowercase()));
        ControlFlow::Continue(())
    }
}

struct RelationExpander<'a> {
    context: &'a QueryContext,
    common_tables: HashSet<String>,
    pending_change: Option<PendingChange>,
    budget: &'a mut ExpansionBudget,
}

impl RelationExpander<'_> {
    fn expand_relation(&mut self, factor: &mut TableFactor) -> Result<()> {
        normalize_unnest(factor);
        let (name, alias, subquery, lateral) = match factor {
            TableFactor::Table { name, alias, args: None, sample: None, version: None, .. } => {
                let Some(subquery) = self.find_definition(name)? else { return Ok(()) };
                (name, alias, subquery, false)
            }
            TableFactor::Table { name, alias, args: Some(arguments), with_ordinality: false, .. } => {
                let Some(subquery) = self.define_series(name, &arguments.args, alias)? else { return Ok(()) };
                (name, alias, subquery, false)
            }
            TableFactor::Function { name, alias, args, lateral, with_ordinality: false } => {
                let Some(subquery) = self.define_series(name, args, alias)? else { return Ok(()) };
                (name, alias, subquery, *lateral)
            }
            _ => return Ok(()),
        };
        let alias = alias.take().or_else(|| Some(create_alias(name.0.last()?.as_ident()?.clone())));
        *factor = TableFactor::Derived { lateral, subquery, alias, sample: None };
        Ok(())
    }

    fn find_definition(&mut self, name: &ObjectName) -> Result<Option<Box<Query>>> {
        let session = self.context.options.session.as_deref();
        if let Some(definition) = find_system_view(name, session.is_some()) {
            let names = [session.map(|it| it.database.as_str()), session.map(|_| postgres::SCHEMA_NAME)];
            let arguments = names.into_iter().chain([session.map(|it| it.user.as_str())]).map(create_text);
            return self.budget.instantiate_query(definition, &Vec::from_iter(arguments)).map(Some);
        }
        let Some(Ident { value: name, .. }) = get_single_identifier(name) else { return Ok(None) };
        let Some(change) = self.pending_change.as_ref().filter(|it| it.table.eq_ignore_ascii_case(name))
        else {
            return Ok(None);
        };
        if self.common_tables.contains(&name.to_ascii_lowercase()) {
            return Err(Error::invalid_input(format!(
                "a WITH query has the name of table {name:?}, which this transaction has changed; rename it"
            )));
        }
        let mut definition = format!("SELECT * FROM {}", quote_identifier(system_tables::PENDING_ROWS));
        if change.appended_schema.is_some() {
            definition = format!("SELECT * FROM {} UNION ALL {definition}", quote_identifier(name));
        }
        self.budget.instantiate_query(&definition, &[]).map(Some)
    }

    /// As in PostgreSQL, the alias also names the only column.
    fn define_series(
        &mut self,
        name: &ObjectName,
        arguments: &[FunctionArg],
        alias: &Option<TableAlias>,
    ) -> Result<Option<Box<Query>>> {
        let name = get_single_identifier(name).map(|name| name.value.to_ascii_lowercase());
        let Some(name) = name.filter(|name| SERIES_FUNCTIONS.contains(&name.as_str())) else {
            return Ok(None);
        };
        let Some(values) = list_values(arguments).filter(|values| (1..=3).contains(&values.len())) else {
            return Err(Error::invalid_input(format!("{name} takes a start, an end and an optional step")));
        };
        let column = quote_identifier(alias.as_ref().map_or(&name, |alias| &alias.name.value));
        let placeholders = ["$1", "$2", "$3"][..values.len()].join(", ");
        self.budget
            .instantiate_query(&format!("SELECT unnest({name}({placeholders})) AS {column}"), &values)
            .map(Some)
    }
}

pub(crate) fn create_alias(name: Ident) -> TableAlias {
    TableAlias { explicit: true, name, columns: Vec::new(), at: None }
}

impl VisitorMut for RelationExpander<'_> {
    type Break = Error;

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.expand_relation(factor).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
