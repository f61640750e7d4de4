//! The conjuncts of a template's `WHERE` clause that only the general planner can translate.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Query, SetExpr, Statement, TableWithJoins, UnaryOperator, Value, ValueWithSpan,
    VisitMut, VisitorMut,
};
use parking_lot::Mutex;
use restow_scan::Expression;

use super::{Literal, Scope};
use crate::constant::Constant;
use crate::general::{ConvertedFilter, convert_filter};
use crate::parse::parse_statement;
use crate::query::QueryTable;

const MAX_CACHED_FILTER_COUNT: usize = 32;
/// Bounds the cache's memory, and the time of a translation, which does not yield.
const MAX_LITERAL_BYTES: usize = 4096;

/// Translates such conjuncts for one `FROM` clause and one schema.
pub(super) struct FilterTranslator {
    /// `SELECT 1` with that clause.
    query: Query,
    /// The latest translations. Many conjuncts have the same literals in every run.
    filters: Mutex<HashMap<Expr, Vec<Expression>>>,
}

impl FilterTranslator {
    pub fn new(from: &[TableWithJoins]) -> Option<Self> {
        let (Statement::Query(mut query), _) = parse_statement("SELECT 1").ok()? else { return None };
        let SetExpr::Select(select) = &mut *query.body else { return None };
        select.from = from.to_vec();
        Some(Self { query: *query, filters: Mutex::default() })
    }

    /// `conjuncts` is not empty. `scope` has the values of their placeholders.
    pub fn translate_conjuncts(
        &self,
        conjuncts: &[&Expr],
        scope: &Scope,
        table: &Arc<QueryTable>,
    ) -> Option<Vec<Expression>> {
        // All or none, since the order of the conjuncts that can fail decides whether the query does.
        let converted = conjuncts.iter().map(|conjunct| scope.convert_float_conjunct(conjunct));
        if let Some(converted) = converted.collect::<Option<Vec<_>>>() {
            return Some(converted.concat());
        }
        let operands = conjuncts.iter().map(|conjunct| Expr::Nested(Box::new(Expr::clone(conjunct))));
        let mut filter = operands.reduce(|left, right| Expr::BinaryOp {
            left: Box::new(left),
            op: BinaryOperator::And,
            right: Box::new(right),
        })?;
        bind_literals(&mut filter, scope)?;
        if let Some(conjuncts) = self.filters.lock().get(&filter) {
            return Some(conjuncts.clone());
        }
        let mut query = self.query.clone();
        let SetExpr::Select(select) = &mut *query.body else { return None };
        select.selection = Some(filter.clone());
        let ConvertedFilter { conjuncts, is_immutable } = convert_filter(&query, table)?;
        if is_immutable {
            let mut filters = self.filters.lock();
            if filters.len() == MAX_CACHED_FILTER_COUNT {
                filters.clear();
            }
            filters.insert(filter, conjuncts.clone());
        }
        Some(conjuncts)
    }
}

/// Replaces each placeholder in `node` by its value. Returns `None` unless those are a few strings and numbers.
pub(super) fn bind_literals(node: &mut impl VisitMut, scope: &Scope) -> Option<()> {
    node.visit(&mut LiteralBinder { scope, byte_count: 0 }).continue_value()
}

struct LiteralBinder<'a> {
    scope: &'a Scope<'a>,
    byte_count: usize,
}

impl LiteralBinder<'_> {
    fn create_literal(&mut self, constant: &Constant) -> Option<Expr> {
        let (Constant::Text(text) | Constant::Number(text)) = constant else { return None };
        self.byte_count += text.len() + 1;
        let create_number = |digits: &str| Expr::value(Value::Number(digits.to_owned(), false));
        (self.byte_count <= MAX_LITERAL_BYTES).then(|| match (constant, text.strip_prefix('-')) {
            (Constant::Text(_), _) => Expr::value(Value::SingleQuotedString(text.clone())),
            (_, Some(digits)) => {
                Expr::UnaryOp { op: UnaryOperator::Minus, expr: Box::new(create_number(digits)) }
            }
            (_, None) => create_number(text),
        })
    }

    fn find_literal(&self, expr: &Expr) -> Option<&Literal> {
        let Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) = expr else { return None };
        self.scope.find_literal(name)
    }

    fn bind_expression(&mut self, expr: &mut Expr) -> Option<()> {
        if let Expr::InList { list, .. } = expr
            && let [item] = &list[..]
            && let Some(Literal::List(items)) = self.find_literal(item).cloned()
        {
            *list = items.iter().map(|item| self.create_literal(item)).collect::<Option<_>>()?;
        } else if let Some(Literal::Scalar(constant)) = self.find_literal(expr).cloned() {
            *expr = self.create_literal(&constant)?;
        }
        Some(())
    }

    /// Binds a placeholder that is not an expression, as in `DATE ?`.
    fn bind_value(&mut self, value: &mut ValueWithSpan) -> Option<()> {
        if let Value::Placeholder(name) = &value.value {
            let Literal::Scalar(constant) = self.scope.find_literal(name)? else { return None };
            let Expr::Value(literal) = self.create_literal(constant)? else { return None };
            *value = literal;
        }
        Some(())
    }
}

impl VisitorMut for LiteralBinder<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.bind_expression(expr).map_or(ControlFlow::Break(()), ControlFlow::Continue)
    }

    fn pre_visit_value(&mut self, value: &mut ValueWithSpan) -> ControlFlow<()> {
        self.bind_value(value).map_or(ControlFlow::Break(()), ControlFlow::Continue)
    }
}
