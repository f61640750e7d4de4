//! Plans the common query shapes straight from their syntax tree, as one scan.
//!
//! It reports no errors: it declines whatever it does not fully understand, and the general planner then
//! answers the query or explains what is wrong with it. See `journal/sql-planning.md`.

mod complex_filter;
mod filter;
mod float_filter;
mod literal;
mod plan;
mod reuse;
mod syntax;
mod template;
mod time_zone;

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::{Field, Schema};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, OrderByExpr, OrderBySort, SelectItem, WildcardAdditionalOptions,
};
use restow_scan::{Accumulator, Aggregate, AggregateFunction, Expression};
use restow_types::{Column, ColumnType, Value};

pub(super) use self::plan::DirectPlan;
use self::plan::Term;
pub(super) use self::syntax::SimpleSelect;
use self::syntax::{parse_count, recognize_filtered_call};
pub(super) use self::template::{Literal, TemplateQuery, extract_literals};
use super::constant::Constant;
use super::query::QueryTable;
use super::scan::{parse_aggregate_function, restrict_value};
use super::time_bucket::convert_date_trunc;

/// Resolves the names in one query.
struct Scope<'a> {
    table: &'a QueryTable,
    qualifier: &'a str,
    /// The values of the placeholders of a [`TemplateQuery`].
    literals: &'a [Literal],
}

/// The select list, with `*` expanded.
#[derive(Default)]
struct Outputs {
    terms: Vec<Term>,
    fields: Vec<Field>,
}

pub(super) fn plan_select(
    select: &SimpleSelect,
    literals: &[Literal],
    table: &Arc<QueryTable>,
) -> Option<DirectPlan> {
    let plan = if select.needs_general_plan { None } else { plan_from_syntax(select, literals, table) };
    plan.or_else(|| reuse::reuse_plan(select, &Scope { table, qualifier: select.qualifier, literals }, table))
}

fn plan_from_syntax(
    select: &SimpleSelect,
    literals: &[Literal],
    table: &Arc<QueryTable>,
) -> Option<DirectPlan> {
    let scope = Scope { table, qualifier: select.qualifier, literals: &[] };
    let filters = match select.filter {
        // An output is named by its text, so it must have no placeholder.
        Some(filter) => Scope { literals, ..scope }.convert_chain(filter, &BinaryOperator::And, 0)?,
        None => Vec::new(),
    };
    let outputs = scope.convert_select_list(select.items)?;
    let group_keys = select.group_by.iter().map(|key| scope.convert_group_key(key, &outputs));
    let sort_keys = select.order_by.iter().map(|key| scope.convert_sort_key(key, &outputs));
    let query = plan::ResolvedSelect {
        filters,
        group_keys: group_keys.collect::<Option<_>>()?,
        sort_keys: sort_keys.collect::<Option<_>>()?,
        limit: select.limit,
        offset: select.offset,
        terms: outputs.terms,
        schema: Arc::new(Schema::new(outputs.fields)),
    };
    DirectPlan::new(query, table)
}

impl Outputs {
    /// Declines a repeated name, which makes `ORDER BY` ambiguous.
    fn add_output(&mut self, term: Term, field: Field) -> Option<()> {
        if self.find_by_name(field.name()).is_some() {
            return None;
        }
        self.terms.push(term);
        self.fields.push(field);
        Some(())
    }

    fn add_column(&mut self, column: &Column, alias: Option<String>) -> Option<()> {
        let term = if column.is_array() {
            Term::Array(column.id)
        } else {
            Term::Scalar(Expression::Column(column.id))
        };
        self.add_output(term, alias.into_iter().fold(column.to_arrow(), Field::with_name))
    }

    fn find_by_name(&self, name: &str) -> Option<&Term> {
        self.terms.get(self.fields.iter().position(|field| field.name().eq_ignore_ascii_case(name))?)
    }

    /// Resolves an output's name or its position, counted from 1.
    fn resolve_reference(&self, expr: &Expr) -> Option<Term> {
        match expr {
            Expr::Identifier(name) => self.find_by_name(&name.value).cloned(),
            _ => self.terms.get(parse_count(expr)?.checked_sub(1)?).cloned(),
        }
    }
}

impl Scope<'_> {
    /// Declines an array column, which only the select list can name.
    fn resolve_column(&self, expr: &Expr) -> Option<&Column> {
        self.find_column(expr).filter(|column| !column.is_array())
    }

    fn find_column(&self, expr: &Expr) -> Option<&Column> {
        match expr {
            Expr::Identifier(name) => self.table.find_column(&name.value),
            Expr::CompoundIdentifier(parts) => match parts.as_slice() {
                [qualifier, name] if qualifier.value.eq_ignore_ascii_case(self.qualifier) => {
                    self.table.find_column(&name.value)
                }
                _ => None,
            },
            _ => None,
        }
    }

    fn convert_select_list(&self, items: &[SelectItem]) -> Option<Outputs> {
        let mut outputs = Outputs::default();
        for item in items {
            let (expr, name) = match item {
                SelectItem::UnnamedExpr(expr) => (expr, None),
                SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias.value.clone())),
                SelectItem::Wildcard(options) if *options == WildcardAdditionalOptions::default() => {
                    for column in &self.table.get_schema().columns {
                        outputs.add_column(column, None)?;
                    }
                    continue;
                }
                _ => return None,
            };
            if let Some(column) = self.find_column(expr) {
                outputs.add_column(column, name)?;
                continue;
            }
            let (term, column_type) = self.convert_term(expr)?;
            outputs.add_output(
                term,
                Field::new(name.unwrap_or_else(|| expr.to_string()), column_type.to_arrow(), true),
            )?;
        }
        Some(outputs)
    }

    fn convert_term(&self, expr: &Expr) -> Option<(Term, ColumnType)> {
        if let Expr::Function(function) = expr {
            return self.convert_call(function);
        }
        let column = self.resolve_column(expr)?;
        Some((Term::Scalar(Expression::Column(column.id)), column.column_type.clone()))
    }

    fn convert_call(&self, call: &Function) -> Option<(Term, ColumnType)> {
        let (name, arguments) = recognize_filtered_call(call)?;
        if self.table.query.options.find_program(name).is_some() {
            return None;
        }
        match (parse_aggregate_function(name), arguments.as_slice()) {
            (Some(function @ AggregateFunction::Count), [None]) => {
                let column_type = ColumnType::Int64;
                let one =
                    Expression::Literal { value: Some(Value::Int(1)), column_type: column_type.clone() };
                let argument = match call.filter {
                    Some(_) => Some(self.apply_filter(call, one, &column_type)?),
                    None => None,
                };
                Some((Term::Aggregate(Aggregate { function, argument }), column_type))
            }
            (Some(function), [Some(argument)]) => {
                let column = self.resolve_column(argument)?;
                let result_type =
                    Accumulator::new(function, &column.column_type).ok()?.get_result_type().clone();
                let argument =
                    Some(self.apply_filter(call, Expression::Column(column.id), &column.column_type)?);
                Some((Term::Aggregate(Aggregate { function, argument }), result_type))
            }
            (None, [Some(field), Some(input)])
                if name.eq_ignore_ascii_case("date_trunc") && call.filter.is_none() =>
            {
                let Constant::Text(field) = self.parse_literal(field)? else { return None };
                let column = self.resolve_column(input)?;
                if self.find_local_zone().is_some()
                    && matches!(column.column_type, ColumnType::Timestamp { time_zone: Some(_), .. })
                {
                    return None;
                }
                let bucket = convert_date_trunc(&field, Expression::Column(column.id), &column.column_type)?;
                Some((Term::Scalar(bucket), column.column_type.clone()))
            }
            _ => None,
        }
    }

    /// Makes `value` null in the rows that the `FILTER` of `call` rejects. Only `WHERE` may call a program here.
    fn apply_filter(
        &self,
        call: &Function,
        value: Expression,
        column_type: &ColumnType,
    ) -> Option<Expression> {
        let Some(filter) = &call.filter else { return Some(value) };
        let conjuncts = self.convert_chain(filter, &BinaryOperator::And, 1)?;
        let condition = Expression::And(conjuncts);
        self.table
            .query
            .options
            .programs
            .is_empty()
            .then(|| restrict_value(value, column_type.clone(), condition))
    }

    /// In `GROUP BY`, a column hides an output of the same name.
    fn convert_group_key(&self, key: &Expr, outputs: &Outputs) -> Option<Expression> {
        if self.find_column(key).is_some_and(Column::is_array) {
            return None;
        }
        match self.convert_term(key).map(|(term, _)| term).or_else(|| outputs.resolve_reference(key))? {
            Term::Scalar(expression) => Some(expression),
            Term::Aggregate(_) | Term::Array(_) => None,
        }
    }

    /// In `ORDER BY`, an output hides a column of the same name.
    fn convert_sort_key(&self, key: &OrderByExpr, outputs: &Outputs) -> Option<(Term, SortOptions)> {
        let descending = match (&key.options.sort, &key.with_fill) {
            (None | Some(OrderBySort::Asc), None) => false,
            (Some(OrderBySort::Desc), None) => true,
            _ => return None,
        };
        let term = outputs.resolve_reference(&key.expr).or_else(|| Some(self.convert_term(&key.expr)?.0))?;
        Some((term, SortOptions { descending, nulls_first: key.options.nulls_first.unwrap_or(descending) }))
    }
}
