//! The columns that a `FROM` clause offers, and how a join merges those of its sides.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, ExcludeSelectItem, Expr, Join, JoinConstraint, JoinOperator, PipeOperator, SelectItem,
    SelectItemQualifiedWildcardKind, Value, WildcardAdditionalOptions, visit_expressions_mut,
};
use restow_types::{Error, ROW_ID_COLUMN_NAME, Result};

use super::{connect_operands, create_call, create_operation, quote_name, take_expression};
use crate::parse::get_table_name;

/// The column names of a relation, or `None` if only DataFusion's planner can tell them.
pub(super) type ColumnNames = Option<Vec<String>>;

#[derive(Clone)]
pub(super) struct Column {
    pub name: String,
    /// The value is the first of these that is not null. Only the key of a full join has several.
    pub sources: Vec<Expr>,
    /// Whether DataFusion would find several columns of this name where SQL has one.
    pub is_join_key: bool,
}

/// The columns of a `FROM` clause, or of a part of it.
#[derive(Clone, Default)]
pub(super) struct Scope {
    /// In the order of `*`.
    pub columns: Vec<Column>,
    pub relations: Vec<(String, ColumnNames)>,
    /// Whether `columns` lacks those of a relation with unknown names.
    pub is_incomplete: bool,
}

impl Column {
    pub(super) fn new(relation: &str, name: &str) -> Self {
        let reference = Expr::CompoundIdentifier(vec![quote_name(relation), quote_name(name)]);
        Self { name: name.to_owned(), sources: vec![reference], is_join_key: false }
    }

    pub(super) fn to_expression(&self) -> Expr {
        match self.sources.as_slice() {
            [source] => source.clone(),
            sources => create_call("coalesce", sources.to_vec()),
        }
    }

    pub(super) fn to_select_item(&self) -> SelectItem {
        SelectItem::ExprWithAlias { expr: self.to_expression(), alias: quote_name(&self.name) }
    }
}

impl Scope {
    pub(super) fn for_relation(relation: &str, names: ColumnNames) -> Self {
        Self {
            columns: names.iter().flatten().map(|name| Column::new(relation, name)).collect(),
            is_incomplete: names.is_none(),
            relations: vec![(relation.to_owned(), names)],
        }
    }

    pub(super) fn append(&mut self, other: Self) {
        self.columns.extend(other.columns);
        self.relations.extend(other.relations);
        self.is_incomplete |= other.is_incomplete;
    }

    /// Returns `None` if `name` is missing or ambiguous.
    pub(super) fn find_column(&self, name: &str) -> Option<&Column> {
        let mut matches = self.columns.iter().filter(|column| column.name == name);
        matches.next().filter(|_| matches.next().is_none())
    }

    pub(super) fn has_column(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column.name == name)
    }

    /// Returns `expr` with qualified columns and without parentheses, for a comparison with another such result.
    pub(super) fn normalize_expression(&self, expr: &Expr) -> Expr {
        let mut expr = expr.clone();
        let _ = visit_expressions_mut(&mut expr, |expr| {
            match expr {
                Expr::Nested(inner) => *expr = take_expression(inner),
                Expr::Identifier(name) if let Some(column) = self.find_column(&name.value) => {
                    *expr = column.to_expression()
                }
                Expr::CompoundIdentifier(parts) => {
                    // DataFusion accepts its default schema, and its catalog, before a table's name.
                    if let [.., schema, _, _] = parts.as_slice()
                        && schema.value == "public"
                    {
                        parts.drain(..parts.len() - 2);
                    }
                    parts.iter_mut().for_each(|part| *part = quote_name(&part.value))
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
        expr
    }

    /// Removes the column `name` from `*`, and returns it.
    fn take_key(&mut self, name: &str, side: &str) -> Result<Column> {
        let key = match self.relations.as_slice() {
            [(relation, names)] if names.is_none() || name == ROW_ID_COLUMN_NAME => Column::new(relation, name),
            _ => self.find_column(name).cloned().ok_or_else(|| {
                Error::invalid_input(format!(
                    "the {side} side of a join with USING or NATURAL must have exactly one column {name:?}; use ON"
                ))
            })?,
        };
        self.columns.retain(|column| column.name != name);
        Ok(key)
    }

    /// Appends `item` to `items`, or its columns if it is a wildcard.
    pub(super) fn expand_wildcard(
        &self,
        item: SelectItem,
        has_row_id: bool,
        items: &mut Vec<SelectItem>,
    ) -> Result<()> {
        let expansion = match &item {
            SelectItem::Wildcard(_) if self.is_incomplete => {
                if self.columns.iter().any(|column| column.is_join_key)
                    || has_row_id && !self.columns.is_empty()
                {
                    return Err(Error::invalid_input(
                        "* cannot be expanded over a relation whose columns have no names; name them in its alias",
                    ));
                }
                None
            }
            SelectItem::Wildcard(options) => Some((self.columns.clone(), options)),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options) => {
                let name = get_table_name(name)?;
                let names = self
                    .relations
                    .iter()
                    .find_map(|(relation, names)| names.clone().filter(|_| relation == name));
                names.map(|names| (Self::for_relation(name, Some(names)).columns, options))
            }
            _ => None,
        };
        match expansion {
            // DataFusion reports the errors.
            Some((columns, options))
                if !columns.is_empty() && options.opt_rename.is_none() && options.opt_alias.is_none() =>
            {
                items.extend(apply_options(columns, options)?.iter().map(Column::to_select_item));
            }
            _ => items.push(item),
        }
        Ok(())
    }
}

/// Applies `EXCLUDE`, `EXCEPT` and `REPLACE`.
fn apply_options(mut columns: Vec<Column>, options: &WildcardAdditionalOptions) -> Result<Vec<Column>> {
    let create_error =
        |name: &Expr| Error::invalid_input(format!("* has no column {name} to exclude or replace"));
    let excluded = match &options.opt_exclude {
        Some(ExcludeSelectItem::Single(name)) => std::slice::from_ref(name),
        Some(ExcludeSelectItem::Multiple(names)) => names,
        None => &[],
    };
    let excluded = excluded.iter().map(|name| name.0.iter().filter_map(|part| part.as_ident()).collect());
    let excepted = options
        .opt_except
        .iter()
        .flat_map(|item| item.additional_elements.iter().chain([&item.first_element]));
    for parts in excluded.chain(excepted.map(|name| vec![name])) {
        let reference = Expr::CompoundIdentifier(parts.iter().map(|part| quote_name(&part.value)).collect());
        let count = columns.len();
        columns.retain(|column| match parts.as_slice() {
            [name] => column.name != name.value,
            _ => !column.sources.contains(&reference),
        });
        if columns.len() == count && parts.last().is_none_or(|name| name.value != ROW_ID_COLUMN_NAME) {
            return Err(create_error(&reference));
        }
    }
    for item in options.opt_replace.iter().flat_map(|replace| &replace.items) {
        let column = columns.iter_mut().find(|column| column.name == item.column_name.value);
        column.ok_or_else(|| create_error(&Expr::Identifier(item.column_name.clone())))?.sources =
            vec![item.expr.clone()];
    }
    Ok(columns)
}

pub(super) fn has_implicit_keys(operator: &PipeOperator) -> bool {
    let PipeOperator::Join(Join { join_operator, .. }) = operator else { return false };
    matches!(
        get_constraint(&mut join_operator.clone()),
        Some(JoinConstraint::Using(_) | JoinConstraint::Natural)
    )
}

fn get_constraint(operator: &mut JoinOperator) -> Option<&mut JoinConstraint> {
    use JoinOperator::*;
    match operator {
        Join(constraint)
        | Inner(constraint)
        | Left(constraint)
        | LeftOuter(constraint)
        | Right(constraint)
        | RightOuter(constraint)
        | FullOuter(constraint)
        | LeftSemi(constraint)
        | RightSemi(constraint)
        | LeftAnti(constraint)
        | RightAnti(constraint)
        | AsOf { constraint, .. } => Some(constraint),
        _ => None,
    }
}

/// Returns the scope of a join, and replaces its `USING` or `NATURAL` by `ON`.
pub(super) fn join_scopes(mut left: Scope, mut right: Scope, operator: &mut JoinOperator) -> Result<Scope> {
    let key_names: Vec<String> = match get_constraint(operator) {
        Some(JoinConstraint::Using(names)) => {
            names.iter().map(|name| Ok(get_table_name(name)?.to_owned())).collect::<Result<_>>()?
        }
        Some(JoinConstraint::Natural) if left.is_incomplete || right.is_incomplete => {
            return Err(Error::invalid_input(
                "NATURAL JOIN needs the names of all columns; name them in an alias, or use ON",
            ));
        }
        Some(JoinConstraint::Natural) => {
            let names = left.columns.iter().map(|column| column.name.clone());
            names.filter(|name| right.columns.iter().any(|column| column.name == *name)).collect()
        }
        _ => Vec::new(),
    };
    let only_side = match operator {
        JoinOperator::LeftSemi(_) | JoinOperator::LeftAnti(_) => Some(left.clone()),
        JoinOperator::RightSemi(_) | JoinOperator::RightAnti(_) => Some(right.clone()),
        _ => None,
    };
    let mut scope = Scope::default();
    let mut conditions = Vec::new();
    for name in key_names {
        let left_key = left.take_key(&name, "left")?;
        let right_key = right.take_key(&name, "right")?;
        conditions.push(create_operation(
            left_key.to_expression(),
            BinaryOperator::Eq,
            right_key.to_expression(),
        ));
        let sources = match operator {
            JoinOperator::FullOuter(_) => [left_key.sources, right_key.sources].concat(),
            JoinOperator::Right(_) | JoinOperator::RightOuter(_) => right_key.sources,
            _ => left_key.sources,
        };
        scope.columns.push(Column { name, sources, is_join_key: true });
    }
    if let Some(constraint @ (JoinConstraint::Using(_) | JoinConstraint::Natural)) = get_constraint(operator)
    {
        let condition = connect_operands(conditions, &BinaryOperator::And);
        *constraint = JoinConstraint::On(condition.unwrap_or_else(|| Expr::value(Value::Boolean(true))));
    }
    scope.append(left);
    scope.append(right);
    Ok(only_side.unwrap_or(scope))
}
