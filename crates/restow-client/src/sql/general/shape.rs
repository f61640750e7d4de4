//! Refuses a query whose plan would be too deep or too large, before DataFusion sees it.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, Select, SetExpr, SetOperator, SetQuantifier, Visit, Visitor,
};
use restow_types::{Error, ROW_ID_COLUMN_NAME, Result};

use crate::sql::parse::get_single_identifier;

const MAX_EXPRESSION_DEPTH: usize = 256;
/// The planner copies an operand of these expressions, so their nesting multiplies the size of the plan.
const MAX_EXPANDING_DEPTH: usize = 8;
const EXPANDING_FUNCTIONS: [&str; 4] = ["coalesce", "ifnull", "nvl", "nvl2"];

#[derive(Default)]
struct ShapeChecker {
    expression_depth: usize,
    expanding_depth: usize,
    has_row_id: bool,
}

/// Returns whether the query names `_row_id`.
pub(super) fn check_query_shape(query: &Query) -> Result<bool> {
    let mut checker = ShapeChecker::default();
    match query.visit(&mut checker) {
        ControlFlow::Continue(()) => Ok(checker.has_row_id),
        ControlFlow::Break(message) => Err(Error::invalid_input(message)),
    }
}

fn is_expanding(expr: &Expr) -> bool {
    match expr {
        Expr::Between { .. } | Expr::InList { .. } => true,
        Expr::Function(function) => get_single_identifier(&function.name).is_some_and(|name| {
            EXPANDING_FUNCTIONS.iter().any(|expanding| name.value.eq_ignore_ascii_case(expanding))
        }),
        _ => false,
    }
}

impl Visitor for ShapeChecker {
    type Break = String;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        self.expression_depth += 1;
        self.expanding_depth += usize::from(is_expanding(expr));
        if self.expression_depth > MAX_EXPRESSION_DEPTH {
            return ControlFlow::Break(format!(
                "an expression is more than {MAX_EXPRESSION_DEPTH} operators deep; use IN in place of a long \
                 chain of OR, or group the operands with parentheses"
            ));
        }
        if self.expanding_depth > MAX_EXPANDING_DEPTH {
            return ControlFlow::Break(format!(
                "BETWEEN, IN and coalesce are nested more than {MAX_EXPANDING_DEPTH} levels deep"
            ));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        self.expression_depth -= 1;
        self.expanding_depth -= usize::from(is_expanding(expr));
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        let mut pending = vec![(&*query.body, 0)];
        while let Some((body, depth)) = pending.pop() {
            match body {
                _ if depth > MAX_EXPRESSION_DEPTH => {
                    return ControlFlow::Break(format!(
                        "a query has more than {MAX_EXPRESSION_DEPTH} set operations"
                    ));
                }
                // DataFusion plans these as semi and anti joins, which gives the wrong numbers of copies.
                SetExpr::SetOperation { op, set_quantifier: SetQuantifier::All, .. }
                    if *op != SetOperator::Union =>
                {
                    return ControlFlow::Break(format!(
                        "{op} ALL is not supported; use {op}, or group and count each side"
                    ));
                }
                SetExpr::SetOperation { left, right, .. } => {
                    pending.extend([(&**left, depth + 1), (&**right, depth + 1)])
                }
                SetExpr::Select(_) | SetExpr::Query(_) | SetExpr::Values(_) | SetExpr::Table(_) => {}
                _ => {
                    return ControlFlow::Break(
                        "a query cannot change rows; add rows with `restow append`".into(),
                    );
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<String> {
        match select.into {
            Some(_) => {
                ControlFlow::Break("SELECT INTO is not supported; use --output and `restow append`".into())
            }
            None => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_ident(&mut self, identifier: &Ident) -> ControlFlow<String> {
        self.has_row_id |= identifier.value.eq_ignore_ascii_case(ROW_ID_COLUMN_NAME);
        ControlFlow::Continue(())
    }
}
