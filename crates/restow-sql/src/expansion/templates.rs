//! Builds syntax trees from SQL text in which `$N` stands for a given expression.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Expr, Query, SelectItem, SetExpr, Statement, Value, ValueWithSpan, Visit,
    visit_expressions, visit_expressions_mut,
};
use restow_types::{Error, Result};

use crate::parameters::parse_placeholder_number;
use crate::parse::parse_statement;

/// A template can repeat its arguments, so nested calls would otherwise grow exponentially.
const MAX_EXPRESSION_COUNT: usize = 1 << 16;

/// Counts the expressions that the templates of one statement have created.
#[derive(Default)]
pub(crate) struct ExpansionBudget {
    expression_count: usize,
}

impl ExpansionBudget {
    pub fn is_used(&self) -> bool {
        self.expression_count > 0
    }

    pub fn instantiate_query(&mut self, template: &str, arguments: &[Expr]) -> Result<Box<Query>> {
        let (Statement::Query(mut query), _) = parse_statement(template)? else {
            return Err(Error::internal(format!("the template {template:?} is not a query")));
        };
        let flow = visit_expressions_mut(&mut query, |expr| {
            if let Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) = expr
                && let Some(argument) =
                    parse_placeholder_number(name).ok().and_then(|it| arguments.get(it - 1))
            {
                *expr = argument.clone();
                return self
                    .count_expressions(argument)
                    .map_or_else(ControlFlow::Break, ControlFlow::Continue);
            }
            ControlFlow::Continue(())
        });
        flow.break_value().map_or_else(|| self.count_expressions(&query), Err).map(|()| query)
    }

    /// Counts `node` and its expressions as created.
    pub fn count_expressions(&mut self, node: &impl Visit) -> Result<()> {
        self.expression_count += 1;
        _ = visit_expressions(node, |_| {
            self.expression_count += 1;
            ControlFlow::<()>::Continue(())
        });
        if self.expression_count > MAX_EXPRESSION_COUNT {
            return Err(Error::invalid_input(format!(
                "the views and catalog functions of the statement expand to too many expressions; the limit is \
                 {MAX_EXPRESSION_COUNT}"
            )));
        }
        Ok(())
    }

    pub fn instantiate_expression(&mut self, template: &str, arguments: &[Expr]) -> Result<Expr> {
        match &*self.instantiate_query(&format!("SELECT {template}"), arguments)?.body {
            SetExpr::Select(select) if let [SelectItem::UnnamedExpr(expr)] = &select.projection[..] => {
                Ok(expr.clone())
            }
            _ => Err(Error::internal(format!("the template {template:?} is not an expression"))),
        }
    }
}

/// `None` is a null of type `TEXT`.
pub(crate) fn create_text(text: Option<&str>) -> Expr {
    match text {
        Some(text) => Expr::value(Value::SingleQuotedString(text.to_owned())),
        None => create_cast(Expr::value(Value::Null), DataType::Text),
    }
}

pub(crate) fn create_cast(operand: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(operand), data_type, format: None }
}

pub(crate) fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
