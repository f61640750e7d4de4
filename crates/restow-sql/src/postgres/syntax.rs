//! Translates PostgreSQL's qualified names, types, operators and array literals.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AlterTableOperation, Array, ArrayElemTypeDef, BinaryOperator, CreateView, DataType, ExactNumberInfo,
    Expr, Fetch, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, LimitClause, ObjectName,
    ObjectNamePart, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, Statement, TableFactor,
    Value, ValueWithSpan, VisitMut, VisitorMut, visit_relations_mut,
};
use restow_types::{Error, Result};

use super::empty_relations::is_empty_catalog;
use super::functions::{
    FIND_TABLE_NAME, FIND_TABLE_OID, FIND_TYPE_OID, create_type_name_template, translate_call,
};
use super::{PostgresSession, SCHEMA_NAME};
use crate::expansion::find_system_view;
use crate::expansion::templates::{ExpansionBudget, create_cast, create_text};

pub(super) const CATALOG_SCHEMA: &str = "pg_catalog";
const SCHEMAS: [&str; 4] = [SCHEMA_NAME, CATALOG_SCHEMA, "information_schema", "system"];
/// Functions without parentheses that the parser can read as columns.
const KEYWORD_FUNCTIONS: [&str; 5] =
    ["current_catalog", "current_role", "current_schema", "current_user", "session_user"];

pub(super) fn is_named(part: &ObjectNamePart, name: &str) -> bool {
    part.as_ident().is_some_and(|identifier| identifier.value.eq_ignore_ascii_case(name))
}

pub(super) fn get_text(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Value(ValueWithSpan {
            value: Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text),
            ..
        }) => Some(text),
        Expr::Cast { expr, data_type: DataType::Text | DataType::Varchar(_), .. } | Expr::Nested(expr) => {
            get_text(expr)
        }
        _ => None,
    }
}

/// Removes the schema of each table, and adds that of each catalog. Returns whether there is a catalog.
pub(super) fn resolve_relations(statement: &mut Statement, session: &PostgresSession) -> bool {
    let mut reads_catalog = false;
    let mut resolve_name = |name: &mut ObjectName| {
        if name.0.len() == 3 && is_named(&name.0[0], &session.database) {
            name.0.remove(0);
        }
        if let [table] = &name.0[..] {
            let qualified =
                ObjectName(vec![ObjectNamePart::Identifier(CATALOG_SCHEMA.into()), table.clone()]);
            if find_system_view(&qualified, true).is_some() || is_empty_catalog(name) {
                *name = qualified;
            }
        } else if name.0.len() == 2 && is_named(&name.0[0], SCHEMA_NAME) {
            name.0.remove(0);
        }
        reads_catalog |= name.0.len() == 2 && SCHEMAS[1..3].iter().any(|schema| is_named(&name.0[0], schema));
        ControlFlow::<()>::Continue(())
    };
    _ = match statement {
        Statement::Drop { names, .. } => names.iter_mut().try_for_each(&mut resolve_name),
        Statement::CreateView(CreateView { name, .. }) | Statement::ShowCreate { obj_name: name, .. } => {
            resolve_name(name)
        }
        _ => ControlFlow::Continue(()),
    };
    _ = visit_relations_mut(statement, resolve_name);
    reads_catalog
}

pub(super) fn translate_expressions(
    statement: &mut Statement,
    session: &PostgresSession,
    reads_catalog: bool,
    budget: &mut ExpansionBudget,
) -> Result<()> {
    match statement {
        Statement::CreateTable(create) => {
            create.columns.iter_mut().for_each(|it| translate_type(&mut it.data_type))
        }
        Statement::AlterTable(alter) => {
            for operation in &mut alter.operations {
                if let AlterTableOperation::AddColumn { column_def, .. } = operation {
                    translate_type(&mut column_def.data_type);
                }
            }
        }
        _ => {}
    }
    statement.visit(&mut Translator { session, reads_catalog, budget }).break_value().map_or(Ok(()), Err)
}

fn get_type_name(data_type: &DataType) -> Option<String> {
    match data_type {
        DataType::Regclass => Some("regclass".to_owned()),
        DataType::Custom(name, _) => Some(name.0.last()?.as_ident()?.value.to_ascii_lowercase()),
        _ => None,
    }
}

fn translate_type(data_type: &mut DataType) {
    *data_type = match (get_type_name(data_type).as_deref(), &mut *data_type) {
        (_, DataType::Float(ExactNumberInfo::None)) | (Some("float8"), _) => DataType::DoublePrecision,
        (_, DataType::Array(ArrayElemTypeDef::SquareBracket(element, _))) => return translate_type(element),
        (_, DataType::CharacterVarying(_) | DataType::Character(_))
        | (Some("bpchar" | "char" | "name" | "text" | "unknown" | "varchar"), _) => DataType::Text,
        (Some("bool"), _) | (_, DataType::Bool) => DataType::Boolean,
        (Some("int2"), _) => DataType::SmallInt(None),
        (Some("int4"), _) => DataType::Int(None),
        (Some("int8" | "oid"), _) => DataType::BigInt(None),
        _ => return,
    };
}

/// Returns PostgreSQL's name for a result column.
pub(super) fn name_output(expr: &Expr) -> Option<&Ident> {
    match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        Expr::Function(call) => call.name.0.last()?.as_ident(),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => name_output(expr),
        _ => None,
    }
}

/// Returns the elements of a literal such as `{a,"b c",NULL}`.
fn parse_array(text: &str) -> Result<Vec<Expr>> {
    let elements = restow_nested::split_array(text).ok_or_else(|| {
        Error::invalid_input(format!("malformed array literal {text:.100}; it must have one dimension"))
    })?;
    let create_element = |element: &Option<_>| {
        element.as_deref().map_or(Expr::value(Value::Null), |text| create_text(Some(text)))
    };
    Ok(elements.iter().map(|element: &Option<std::borrow::Cow<str>>| create_element(element)).collect())
}

struct Translator<'a> {
    session: &'a PostgresSession,
    reads_catalog: bool,
    budget: &'a mut ExpansionBudget,
}

impl Translator<'_> {
    fn translate_expression(&mut self, expr: &mut Expr) -> Result<()> {
        match expr {
            Expr::CompoundIdentifier(parts)
                if parts.len() == 3 && SCHEMAS.iter().any(|it| parts[0].value.eq_ignore_ascii_case(it)) =>
            {
                parts.remove(0);
            }
            Expr::Identifier(name) if is_keyword_function(name) => {
                let name = name.value.to_ascii_lowercase();
                translate_call(&name, &[], self.session, self.budget)?.into_iter().for_each(|it| *expr = it);
            }
            Expr::Function(call) => {
                remove_catalog_schema(&mut call.name);
                self.translate_function(call)?.into_iter().for_each(|value| *expr = value);
            }
            Expr::BinaryOp { op, .. } => translate_operator(op),
            // Both compare bytes, as Restow does.
            Expr::Collate { expr: operand, collation }
                if collation
                    .0
                    .last()
                    .is_some_and(|name| is_named(name, "default") || is_named(name, "C")) =>
            {
                *expr = Expr::Nested(operand.clone());
            }
            Expr::Cast { expr: operand, data_type, .. } => {
                translate_type(data_type);
                self.translate_cast(operand, data_type)?.into_iter().for_each(|value| *expr = value);
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
                create_in_list(left, right, false)?.into_iter().for_each(|test| *expr = test)
            }
            Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => {
                create_in_list(left, right, true)?.into_iter().for_each(|test| *expr = test)
            }
            _ => {}
        }
        Ok(())
    }

    fn translate_function(&mut self, call: &Function) -> Result<Option<Expr>> {
        let [ObjectNamePart::Identifier(name)] = &call.name.0[..] else { return Ok(None) };
        let get_value = |argument: &'_ FunctionArg| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value.clone()),
            _ => None,
        };
        let name = name.value.to_ascii_lowercase();
        let arguments = match &call.args {
            // Copying the arguments of every nested call would take quadratic time.
            _ if crate::general::is_function(&name) && name != "version" => None,
            FunctionArguments::None => Some(Vec::new()),
            FunctionArguments::List(list) => list.args.iter().map(get_value).collect(),
            FunctionArguments::Subquery(_) => None,
        };
        arguments.map_or(Ok(None), |arguments| translate_call(&name, &arguments, self.session, self.budget))
    }

    /// An object identifier type converts a name to an id, and an id to a name.
    fn translate_cast(&mut self, operand: &Expr, data_type: &DataType) -> Result<Option<Expr>> {
        let text = get_text(operand);
        let is_name = text.is_some_and(|text| text.parse::<u32>().is_err());
        let template = match (get_type_name(data_type).as_deref(), data_type) {
            (Some("regclass"), _) => [FIND_TABLE_NAME, FIND_TABLE_OID][usize::from(is_name)],
            (Some("regtype"), _) if is_name => FIND_TYPE_OID,
            (Some("regtype"), _) => &create_type_name_template().replace("$2", "-1"),
            (Some("regproc"), _) => "replace($1, 'pg_catalog.', '')",
            (_, DataType::Array(ArrayElemTypeDef::SquareBracket(element_type, _)))
                if let Some(text) = text =>
            {
                let cast_element = |element| create_cast(element, (**element_type).clone());
                let elem = Vec::from_iter(parse_array(text)?.into_iter().map(cast_element));
                let is_empty = elem.is_empty();
                let array = Expr::Array(Array { elem, named: true });
                return Ok(Some(if is_empty { create_cast(array, data_type.clone()) } else { array }));
            }
            _ => return Ok(None),
        };
        self.budget.instantiate_expression(template, std::slice::from_ref(operand)).map(Some)
    }
}

fn is_keyword_function(name: &Ident) -> bool {
    name.quote_style.is_none()
        && KEYWORD_FUNCTIONS.iter().any(|keyword| name.value.eq_ignore_ascii_case(keyword))
}

fn remove_catalog_schema(name: &mut ObjectName) {
    if name.0.len() == 2 && is_named(&name.0[0], CATALOG_SCHEMA) {
        name.0.remove(0);
    }
}

/// Translates `OPERATOR(pg_catalog.~)`.
fn translate_operator(operator: &mut BinaryOperator) {
    use BinaryOperator::*;
    let PGCustomBinaryOperator(parts) = operator else { return };
    let operators =
        [Eq, NotEq, Lt, LtEq, Gt, GtEq, PGRegexMatch, PGRegexIMatch, PGRegexNotMatch, PGRegexNotIMatch];
    if let Some(known) = operators.into_iter().find(|it| parts.last() == Some(&it.to_string())) {
        *operator = known;
    }
}

/// Drivers pass a list as `= ANY(array)`, and only `IN` prunes.
fn create_in_list(subject: &Expr, mut array: &Expr, negated: bool) -> Result<Option<Expr>> {
    while let Expr::Nested(inner) = array {
        array = inner;
    }
    let list = match (array, get_text(array)) {
        (Expr::Array(array), _) => array.elem.clone(),
        (_, Some(text)) => parse_array(text)?,
        _ => return Ok(None),
    };
    Ok(Some(match list.is_empty() {
        true => Expr::value(Value::Boolean(negated)),
        false => Expr::InList { expr: Box::new(subject.clone()), list, negated },
    }))
}

impl VisitorMut for Translator<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let unlimited = LimitClause::LimitOffset { limit: None, offset: None, limit_by: Vec::new() };
        if let Some(Fetch { with_ties: false, percent: false, quantity }) = &mut query.fetch
            && let LimitClause::LimitOffset { limit: limit @ None, .. } =
                query.limit_clause.get_or_insert(unlimited)
        {
            *limit = Some(quantity.take().unwrap_or_else(|| Expr::value(Value::Number("1".into(), false))));
            query.fetch = None;
        }
        ControlFlow::Continue(())
    }

    /// Names the outputs whose text the translation changes.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let has_own_names = self.reads_catalog || select.from.is_empty();
        for item in &mut select.projection {
            match item {
                SelectItem::UnnamedExpr(expr @ (Expr::Function(_) | Expr::Identifier(_)))
                    if has_own_names =>
                {
                    let is_column = matches!(expr, Expr::Identifier(name) if !is_keyword_function(name));
                    if let Some(name) = name_output(expr).filter(|_| !is_column) {
                        let alias = Ident::with_quote('"', name.value.to_ascii_lowercase());
                        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
                    }
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _)
                    if name.0.len() == 2 && SCHEMAS.iter().any(|schema| is_named(&name.0[0], schema)) =>
                {
                    name.0.remove(0);
                }
                _ => {}
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } = factor {
            remove_catalog_schema(name);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.translate_expression(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
