//! Views. A query gets the definition of each as a subquery, and reads its tables with the reader's own rights.
//!
//! A name is looked up as a view only after no table has it, so views cost a query of tables nothing.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::{
    CreateTableOptions, CreateView, Ident, Query, Statement, TableAliasColumnDef, TableFactor, Visit,
    VisitMut, VisitorMut, visit_relations,
};
use restow_scheduler::leave_caller_thread;
use restow_types::directory::{ViewDefinition, create_missing_view_error};
use restow_types::{Error, ErrorCode, Result};

use super::templates::{ExpansionBudget, quote_identifier};
use super::{CommonTableNames, create_alias, expand_relations};
use crate::parse::{get_single_identifier, get_table_name, parse_statement};
use crate::query::{QueryContext, QueryTable};
use crate::{PostgresSession, general, postgres};

/// It also ends a cycle.
const MAX_VIEW_DEPTH: usize = 16;

pub(crate) enum Relation {
    Table(Arc<QueryTable>),
    View(ViewDefinition),
}

/// A statement sees one definition of each view.
pub(crate) async fn open_relation(name: &str, context: &Arc<QueryContext>) -> Result<Relation> {
    if let Some(view) = context.find_view(name) {
        return Ok(Relation::View(view));
    }
    match context.open_table(name).await {
        Err(error) if error.code == Some(ErrorCode::TableMissing) => {
            let view = context.database.find_view(name).await?.ok_or(error)?;
            context.add_view(view.clone()).await;
            Ok(Relation::View(view))
        }
        result => result.map(Relation::Table),
    }
}

/// Returns the columns of a table or a view.
pub(crate) async fn read_columns(name: &str, context: &Arc<QueryContext>) -> Result<SchemaRef> {
    match open_relation(name, context).await? {
        Relation::Table(table) => Ok(table.get_schema().to_arrow()),
        Relation::View(_) => describe_relation(name, context).await,
    }
}

pub(super) async fn describe_relation(name: &str, context: &Arc<QueryContext>) -> Result<SchemaRef> {
    leave_caller_thread().await;
    let query = ExpansionBudget::default()
        .instantiate_query(&format!("SELECT * FROM {}", quote_identifier(name)), &[])?;
    Ok(general::plan_query_boxed(&query, context).await?.schema)
}

/// Returns the statement with all syntax of its dialect translated.
fn parse_view(
    text: &str,
    is_postgres: bool,
    context: &QueryContext,
    budget: &mut ExpansionBudget,
) -> Result<CreateView> {
    let (mut statement, parameter_count) = parse_statement(text)?;
    if is_postgres {
        let session = context
            .options
            .session
            .clone()
            .map_or_else(|| PostgresSession::new("", "", 0).map(Arc::new), Ok)?;
        postgres::rewrite_statement(&mut statement, &session, budget)?;
    }
    match statement {
        Statement::CreateView(create) if parameter_count == 0 => Ok(create),
        _ => Err(Error::invalid_input(
            "a view with parameters is not supported; write their values as literals",
        )),
    }
}

/// Returns the lowercase names of the `WITH` queries of `query`.
fn list_common_tables(query: &Query) -> HashSet<String> {
    let mut names = CommonTableNames::default();
    _ = Visit::visit(query, &mut names);
    names.0
}

/// Replaces the views of one query, a level at a time.
#[derive(Default)]
pub(crate) struct ViewInliner {
    depth: usize,
    budget: ExpansionBudget,
}

impl ViewInliner {
    pub fn inline_views(
        &mut self,
        query: &mut Query,
        views: &[ViewDefinition],
        context: &QueryContext,
    ) -> Result<()> {
        self.depth += 1;
        let common_tables = list_common_tables(query);
        for view in views {
            if self.depth > MAX_VIEW_DEPTH {
                return Err(Error::invalid_input(format!(
                    "view {:?} is nested more than {MAX_VIEW_DEPTH} views deep, or reads itself",
                    view.name
                )));
            }
            let mut names = [&view.name].into_iter().chain(&view.relations);
            if let Some(name) = names.find(|name| common_tables.contains(&name.to_ascii_lowercase())) {
                return Err(Error::invalid_input(format!(
                    "the WITH query {name:?} has the name of view {:?} or of a table that it reads; rename the query",
                    view.name
                )));
            }
        }
        let flow = VisitMut::visit(query, &mut ViewReplacer { views, context, budget: &mut self.budget });
        flow.break_value().map_or(Ok(()), Err)
    }
}

struct ViewReplacer<'a> {
    views: &'a [ViewDefinition],
    context: &'a QueryContext,
    budget: &'a mut ExpansionBudget,
}

impl ViewReplacer<'_> {
    fn replace_view(&mut self, factor: &mut TableFactor) -> Result<()> {
        let TableFactor::Table { name, alias, args: None, .. } = factor else { return Ok(()) };
        let Some(name) = get_single_identifier(name) else { return Ok(()) };
        let Some(view) = self.views.iter().find(|view| view.name.eq_ignore_ascii_case(&name.value)) else {
            return Ok(());
        };
        let CreateView { query: mut subquery, columns, .. } =
            parse_view(&view.statement, view.is_postgres, self.context, self.budget)?;
        expand_relations(&mut *subquery, self.context, self.budget)?;
        self.budget.count_expressions(&subquery)?;
        let mut alias = alias.take().unwrap_or_else(|| create_alias(name.clone()));
        let names = columns.into_iter().skip(alias.columns.len()).map(|column| column.name);
        alias.columns.extend(names.map(|name: Ident| TableAliasColumnDef { name, data_type: None }));
        *factor = TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None };
        Ok(())
    }
}

impl VisitorMut for ViewReplacer<'_> {
    type Break = Error;

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.replace_view(factor).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}

/// `text` is that of a `CREATE VIEW` statement.
pub(crate) async fn create_view(text: &str, context: &Arc<QueryContext>) -> Result<()> {
    let is_postgres = context.options.session.is_some();
    let create = parse_view(text, is_postgres, context, &mut ExpansionBudget::default())?;
    let has_other_clause = create.or_alter
        || create.materialized
        || create.secure
        || create.with_no_schema_binding
        || create.if_not_exists
        || create.temporary
        || create.copy_grants
        || create.options != CreateTableOptions::None
        || !create.cluster_by.is_empty()
        || create.comment.is_some()
        || create.to.is_some()
        || create.params.is_some()
        || create.columns.iter().any(|column| column.data_type.is_some() || column.options.is_some());
    if has_other_clause {
        return Err(Error::invalid_input(
            "the only supported form of CREATE VIEW is CREATE [OR REPLACE] VIEW name [(column, ...)] AS query",
        ));
    }
    let name = get_table_name(&create.name)?.to_owned();
    let statement = text.trim().trim_end_matches(';').to_owned();
    let view =
        ViewDefinition { name, statement, is_postgres, relations: list_relations(&create.query, context)? };
    view.validate()?;
    // Planning with the new definition in place finds any cycle through it.
    context.add_view(view.clone()).await;
    context.run_until_deadline(describe_relation(&view.name, context)).await?;
    context.database.create_view(view, create.or_replace).await
}

/// Returns the tables and views that `query` names, which excludes its `WITH` queries and the system tables.
fn list_relations(query: &Query, context: &QueryContext) -> Result<Vec<String>> {
    let mut named = HashSet::new();
    _ = visit_relations(query, |name| {
        named.extend(get_single_identifier(name).map(|name| name.value.to_ascii_lowercase()));
        ControlFlow::<()>::Continue(())
    });
    let mut query = query.clone();
    expand_relations(&mut query, context, &mut ExpansionBudget::default())?;
    let mut relations = general::list_table_names(query)?;
    relations.retain(|name| named.remove(&name.to_ascii_lowercase()));
    Ok(relations)
}

pub(crate) async fn drop_view(name: &str, if_exists: bool, context: &QueryContext) -> Result<()> {
    match context.database.drop_view(name).await {
        Err(error) if if_exists && error.code == Some(ErrorCode::TableMissing) => Ok(()),
        result => result,
    }
}

pub(crate) async fn read_view_statement(name: &str, context: &QueryContext) -> Result<String> {
    Ok(context.database.find_view(name).await?.ok_or_else(|| create_missing_view_error(name))?.statement)
}
