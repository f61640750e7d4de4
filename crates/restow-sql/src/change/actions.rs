//! Translates a `DELETE`, an `UPDATE` or a `MERGE` into queries for the rows that it deletes and adds.
//!
//! Each `WHEN` clause of a `MERGE` becomes a join or an anti-join, in which exactly the names that the standard allows
//! there are in scope.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Assignment, AssignmentTarget, BinaryOperator, Delete, Expr, FromTable, Ident, Join, JoinConstraint,
    JoinOperator, Merge, MergeAction, MergeClauseKind, MergeInsertExpr, MergeInsertKind, MergeUpdateExpr,
    MergeUpdateKind, ObjectName, Query, SelectItem, SetExpr, Statement, TableFactor, TableWithJoins, Update,
    UpdateTableFromKind, Value, Visit, Visitor, visit_expressions,
};
use restow_types::{Column, Error, ROW_ID_COLUMN_NAME, Result, TableSchema};

use crate::general::is_aggregate_function;
use crate::insert::list_targets;
use crate::parse::{get_single_identifier, get_table_name, parse_statement};

const RANDOM_FUNCTIONS: [&str; 4] = ["random", "rand", "uuid", "gen_random_uuid"];

/// What a statement, or one clause of a `MERGE`, does to each row of a query.
pub(super) struct Action {
    /// Returns the `_row_id` to delete, if the action deletes rows, and then `values`.
    pub query: Query,
    pub deletes_rows: bool,
    /// The columns that `values` are for, if the action adds rows. The others are null.
    pub targets: Option<Vec<Column>>,
    pub values: Vec<Expr>,
}

/// The changed table, as the statement names it.
struct Target<'a> {
    factor: &'a TableFactor,
    name: &'a ObjectName,
    /// Its alias, or else its name.
    qualifier: Ident,
}

/// The `FROM` and the conjuncts of the `WHERE` of a query.
#[derive(Clone)]
struct Selection {
    tables: Vec<TableWithJoins>,
    conjuncts: Vec<Expr>,
}

/// Returns `None` for any other statement, and fails for a form of the three that is not supported.
pub(crate) fn find_changed_table(statement: &Statement) -> Result<Option<&ObjectName>> {
    Ok(find_target(statement)?.map(|target| target.name))
}

fn find_target(statement: &Statement) -> Result<Option<Target<'_>>> {
    let (factor, supported_form) = match statement {
        Statement::Delete(delete) => {
            let Delete { tables, from, returning, output, order_by, limit, .. } = delete;
            let is_plain = tables.is_empty()
                && returning.is_none()
                && output.is_none()
                && order_by.is_empty()
                && limit.is_none();
            let factor = match from {
                FromTable::WithFromKeyword(tables) if let [table] = &tables[..] => find_only_relation(table),
                _ => None,
            };
            (factor.filter(|_| is_plain), "DELETE FROM name [alias] [USING tables] [WHERE condition]")
        }
        Statement::Update(update) => {
            let Update { table, returning, output, or, order_by, limit, .. } = update;
            let is_plain = returning.is_none()
                && output.is_none()
                && or.is_none()
                && order_by.is_empty()
                && limit.is_none();
            (
                find_only_relation(table).filter(|_| is_plain),
                "UPDATE name [alias] SET column = value, ... [FROM tables] [WHERE condition]",
            )
        }
        Statement::Merge(merge) => (
            Some(&merge.table).filter(|_| merge.output.is_none() && !merge.clauses.is_empty()),
            "MERGE INTO name [alias] USING source ON condition WHEN ...",
        ),
        _ => return Ok(None),
    };
    match factor {
        Some(factor @ TableFactor::Table { name, alias, args: None, sample: None, version: None, .. })
            if alias.as_ref().is_none_or(|alias| alias.columns.is_empty()) =>
        {
            get_table_name(name)?;
            Ok(find_qualifier(factor).map(|qualifier| Target { factor, name, qualifier }))
        }
        _ => Err(Error::invalid_input(format!(
            "the only supported form of this statement is {supported_form}, on a stored table and without RETURNING, \
             ORDER BY or LIMIT; select rows with `_row_id IN (query)` instead"
        ))),
    }
}

fn find_only_relation(table: &TableWithJoins) -> Option<&TableFactor> {
    table.joins.is_empty().then_some(&table.relation)
}

fn find_qualifier(factor: &TableFactor) -> Option<Ident> {
    match factor {
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(alias.name.clone())
        }
        TableFactor::Table { name, .. } => get_single_identifier(name).cloned(),
        _ => None,
    }
}

/// `statement` is one of the three.
pub(super) fn list_actions(statement: &Statement, schema: &TableSchema) -> Result<Vec<Action>> {
    let target = find_target(statement)?.expect("the statement is a change");
    let select_rows = |other_tables: Option<&Vec<TableWithJoins>>, condition: &Option<Expr>| Selection {
        tables: [create_table(target.factor)]
            .into_iter()
            .chain(other_tables.into_iter().flatten().cloned())
            .collect(),
        conjuncts: Vec::from_iter(condition.clone()),
    };
    match statement {
        Statement::Delete(Delete { using, selection, .. }) => {
            Ok(vec![select_rows(using.as_ref(), selection).create_action(Some(&target), None, Vec::new())?])
        }
        Statement::Update(Update { assignments, from, selection, .. }) => {
            let tables = from
                .as_ref()
                .map(|(UpdateTableFromKind::BeforeSet(it) | UpdateTableFromKind::AfterSet(it))| it);
            let values = list_updated_values(&target, assignments, schema)?;
            Ok(vec![select_rows(tables, selection).create_action(
                Some(&target),
                Some(schema.columns.clone()),
                values,
            )?])
        }
        Statement::Merge(merge) => list_merge_actions(merge, &target, schema),
        _ => unreachable!("the statement has a target"),
    }
}

fn list_merge_actions(merge: &Merge, target: &Target, schema: &TableSchema) -> Result<Vec<Action>> {
    let Merge { source, on, clauses, .. } = merge;
    if clauses.len() > 1
        && (calls_random(source)
            || calls_random(on)
            || clauses.iter().any(|clause| calls_random(&clause.predicate)))
    {
        return Err(Error::invalid_input(
            "a MERGE with several WHEN clauses reads its source and tests its conditions once for each, so they cannot \
             call a random function; store the source in a table first",
        ));
    }
    let select_unmatched = |table: &TableFactor, other_table: &TableFactor| {
        let matches = Selection { tables: vec![create_table(other_table)], conjuncts: vec![*on.clone()] };
        let subquery = Box::new(matches.create_query(vec![Expr::value(Value::Boolean(true))])?);
        Result::<_>::Ok(Selection {
            tables: vec![create_table(table)],
            conjuncts: vec![Expr::Exists { subquery, negated: true }],
        })
    };
    let join = Join {
        relation: source.clone(),
        global: false,
        join_operator: JoinOperator::Inner(JoinConstraint::On(*on.clone())),
    };
    let joined_tables = vec![TableWithJoins { relation: target.factor.clone(), joins: vec![join] }];
    // The rows of each kind that no earlier clause has taken, or `None` after a clause without a condition.
    let mut remaining_rows = [
        Some(Selection { tables: joined_tables, conjuncts: Vec::new() }),
        Some(select_unmatched(source, target.factor)?),
        Some(select_unmatched(target.factor, source)?),
    ];
    let list_source_columns = || {
        let qualifier = find_qualifier(source).ok_or_else(|| {
            Error::invalid_input("UPDATE SET * and INSERT * need a source with an alias; add one")
        })?;
        Result::<_>::Ok(
            schema.columns.iter().map(|column| create_reference(&qualifier, &column.name)).collect(),
        )
    };
    let mut actions = Vec::new();
    for clause in clauses {
        let remaining = &mut remaining_rows[match clause.clause_kind {
            MergeClauseKind::Matched => 0,
            MergeClauseKind::NotMatched | MergeClauseKind::NotMatchedByTarget => 1,
            MergeClauseKind::NotMatchedBySource => 2,
        }];
        let mut rows = remaining.take().ok_or_else(|| {
            Error::invalid_input(format!(
                "the clause WHEN {} follows one without a condition, so it has no rows; remove or move it",
                clause.clause_kind
            ))
        })?;
        if let Some(condition) = &clause.predicate {
            let is_skipped = Expr::IsNotTrue(Box::new(Expr::Nested(Box::new(condition.clone()))));
            remaining.insert(rows.clone()).conjuncts.push(is_skipped);
            rows.conjuncts.push(condition.clone());
        }
        let all_columns = Some(schema.columns.clone());
        actions.push(match &clause.action {
            MergeAction::DoNothing { .. } => continue,
            MergeAction::Delete { .. } => rows.create_action(Some(target), None, Vec::new())?,
            MergeAction::Update(MergeUpdateExpr { kind, update_predicate: None, delete_predicate: None, .. }) => {
                let values = match kind {
                    MergeUpdateKind::Set(assignments) => list_updated_values(target, assignments, schema)?,
                    MergeUpdateKind::Wildcard => list_source_columns()?,
                };
                rows.create_action(Some(target), all_columns, values)?
            }
            MergeAction::Insert(MergeInsertExpr { columns, kind, insert_predicate: None, .. }) => match kind {
                MergeInsertKind::Values(values) => {
                    let targets = list_targets(columns, schema)?;
                    let Some(row) = values.rows.first().filter(|row| values.rows.len() == 1 && row.len() == targets.len()) else {
                        return Err(Error::invalid_input(format!(
                            "the INSERT of a MERGE needs one row of {} values, one for each of its columns",
                            targets.len()
                        )));
                    };
                    rows.create_action(None, Some(targets), row.iter().map(replace_default).collect())?
                }
                _ if !columns.is_empty() => return Err(Error::invalid_input("INSERT with columns needs VALUES; add them")),
                MergeInsertKind::Row | MergeInsertKind::Wildcard => rows.create_action(None, all_columns, list_source_columns()?)?,
            },
            _ => {
                return Err(Error::invalid_input("an action of a MERGE cannot have WHERE; write WHEN ... AND condition THEN"));
            }
        });
    }
    Ok(actions)
}

fn calls_random(node: &impl Visit) -> bool {
    let is_random =
        |name: &Ident| RANDOM_FUNCTIONS.iter().any(|random| name.value.eq_ignore_ascii_case(random));
    let flow = visit_expressions(node, |expr| match expr {
        Expr::Function(call)
            if call.name.0.last().and_then(|part| part.as_ident()).is_some_and(is_random) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    flow.is_break()
}

/// Finds an aggregate, a window function or `unnest` outside subqueries. It would change which rows the action has.
#[derive(Default)]
struct SetFunctionFinder {
    query_depth: usize,
}

impl Visitor for SetFunctionFinder {
    type Break = String;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<String> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<String> {
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        if let (Expr::Function(call), 0) = (expr, self.query_depth)
            && let Some(name) = call.name.0.last().and_then(|part| part.as_ident())
            && let name = name.value.to_ascii_lowercase()
            && (call.over.is_some() || name == "unnest" || is_aggregate_function(&name))
        {
            return ControlFlow::Break(name);
        }
        ControlFlow::Continue(())
    }
}

/// Returns the new value of each column of `schema`.
fn list_updated_values(
    target: &Target,
    assignments: &[Assignment],
    schema: &TableSchema,
) -> Result<Vec<Expr>> {
    let mut values = vec![None; schema.columns.len()];
    for Assignment { target: assigned, value } in assignments {
        let pairs = match (assigned, value) {
            (AssignmentTarget::ColumnName(name), value) => vec![(name, value)],
            (AssignmentTarget::Tuple(names), Expr::Tuple(row)) if names.len() == row.len() => {
                names.iter().zip(row).collect()
            }
            _ => {
                return Err(Error::invalid_input(format!(
                    "SET {assigned} needs a list with one value for each column"
                )));
            }
        };
        for (name, value) in pairs {
            let parts = Vec::from_iter(name.0.iter().filter_map(|part| Some(&part.as_ident()?.value)));
            let column = match parts[..] {
                [column] => schema.find_column(column)?,
                [qualifier, column] if qualifier.eq_ignore_ascii_case(&target.qualifier.value) => {
                    schema.find_column(column)?
                }
                _ => schema.find_column(&name.to_string())?,
            };
            let index =
                schema.columns.iter().position(|it| it.id == column.id).expect("the column is of the schema");
            if values[index].replace(replace_default(value)).is_some() {
                return Err(Error::invalid_input(format!("SET assigns the column {name} twice; remove one")));
            }
        }
    }
    let keep_value = |(value, column): (Option<Expr>, &Column)| {
        value.unwrap_or_else(|| create_reference(&target.qualifier, &column.name))
    };
    Ok(values.into_iter().zip(&schema.columns).map(keep_value).collect())
}

/// The default of every column is null.
fn replace_default(value: &Expr) -> Expr {
    match value {
        Expr::Identifier(name)
            if name.quote_style.is_none() && name.value.eq_ignore_ascii_case("default") =>
        {
            Expr::value(Value::Null)
        }
        value => value.clone(),
    }
}

fn create_reference(qualifier: &Ident, column: &str) -> Expr {
    Expr::CompoundIdentifier(vec![qualifier.clone(), Ident::with_quote('"', column)])
}

fn create_table(relation: &TableFactor) -> TableWithJoins {
    TableWithJoins { relation: relation.clone(), joins: Vec::new() }
}

impl Selection {
    fn create_action(
        self,
        deleted_table: Option<&Target>,
        targets: Option<Vec<Column>>,
        values: Vec<Expr>,
    ) -> Result<Action> {
        if let ControlFlow::Break(name) = values.visit(&mut SetFunctionFinder::default()) {
            return Err(Error::invalid_input(format!(
                "a new value cannot call {name}, which takes or returns several rows; use a subquery"
            )));
        }
        let row_id = deleted_table.map(|target| create_reference(&target.qualifier, ROW_ID_COLUMN_NAME));
        let query = self.create_query(row_id.into_iter().chain(values.clone()).collect())?;
        Ok(Action { query, deletes_rows: deleted_table.is_some(), targets, values })
    }

    fn create_query(self, values: Vec<Expr>) -> Result<Query> {
        let (Statement::Query(mut query), _) = parse_statement("SELECT 1")? else {
            unreachable!("it is a query")
        };
        let SetExpr::Select(select) = &mut *query.body else { unreachable!("it is one SELECT") };
        // No name of the statement can refer to such an alias by accident.
        let add_alias = |(index, expr)| SelectItem::ExprWithAlias {
            expr,
            alias: Ident::with_quote('"', format!("changed value {index}")),
        };
        select.projection = values.into_iter().enumerate().map(add_alias).collect();
        select.from = self.tables;
        select.selection = self.conjuncts.into_iter().reduce(|left, right| {
            let [left, right] = [left, right].map(|operand| Box::new(Expr::Nested(Box::new(operand))));
            Expr::BinaryOp { left, op: BinaryOperator::And, right }
        });
        Ok(*query)
    }
}
