//! Expands comparisons of rows, and with the elements of a written array, into comparisons of single values.
//!
//! DataFusion would compare structs and lists, whose nulls equal each other and whose elements are not coerced
//! as the operands of a comparison are.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CaseWhen, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Query,
    SetExpr, Statement, UnaryOperator, Value, visit_expressions,
};

use super::{connect_operands, create_operation, is_random_call, skip_parentheses};
use crate::general::functions::COMPARE_VALUES;
use crate::general::planner_hooks::TUPLE_PREFIX;
use crate::general::shape::MAX_LIST_LENGTH;
use crate::parse::parse_statement;

/// The limit of an expansion, in expression nodes. A larger comparison is left as it is.
const MAX_NODE_COUNT: usize = 1 << 18;

/// The optimizer turns the comparisons into a chain, whose depth is their number.
const MAX_ITEM_COUNT: usize = 128;

pub(super) fn expand_comparison(expr: &mut Expr) {
    let operands: Vec<&mut Expr> = match expr {
        Expr::BinaryOp { left, right, .. }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        Expr::InList { expr, list, .. } => list.iter_mut().chain([&mut **expr]).collect(),
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::InSubquery { expr, .. } => vec![expr],
        _ => Vec::new(),
    };
    operands.into_iter().for_each(convert_to_tuple);
    if let Some(expansion) = find_expansion(expr) {
        *expr = expansion;
    }
}

/// Writes `ROW(a, b)` and `((a, b))` as `(a, b)`.
fn convert_to_tuple(operand: &mut Expr) {
    let get_field = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(field)) => Some(field.clone()),
        _ => None,
    };
    let fields = match skip_parentheses(operand) {
        Expr::Tuple(fields) if matches!(operand, Expr::Nested(_)) => Some(fields.clone()),
        Expr::Function(Function { args: FunctionArguments::List(list), .. }) if is_row(operand) => {
            list.args.iter().map(get_field).collect()
        }
        _ => None,
    };
    if let Some(fields) = fields.filter(|fields| (1..=MAX_LIST_LENGTH).contains(&fields.len())) {
        *operand = Expr::Tuple(fields);
    }
}

/// DataFusion accepts only a tuple that starts with a name or a literal. The planner's hook removes this one again.
pub(super) fn add_tuple_prefix(subject: &mut Expr) {
    if let Expr::Tuple(fields) = subject {
        fields.insert(0, Expr::value(Value::SingleQuotedString(TUPLE_PREFIX.clone())));
    }
}

/// DataFusion's `ANY` over an array ignores its nulls, and its `ALL` does not.
pub(super) fn convert_any_to_all(expr: &mut Expr) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let Expr::AnyOp { left, compare_op, right, .. } = expr else { return };
    let negations = [(Eq, NotEq), (NotEq, Eq), (Lt, GtEq), (GtEq, Lt), (Gt, LtEq), (LtEq, Gt)];
    if let Some((_, compare_op)) = negations.into_iter().find(|(operator, _)| operator == compare_op) {
        let test = Expr::AllOp { left: left.clone(), compare_op, right: right.clone() };
        *expr = Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(test) };
    }
}

fn find_expansion(expr: &Expr) -> Option<Expr> {
    use BinaryOperator::{And, Eq, GtEq, LtEq, NotEq, Or};
    match expr {
        Expr::Between { expr, negated, low, high } => {
            let lower_bound = compare_rows(&pair_fields(expr, low)?, &GtEq)?;
            let test = create_operation(lower_bound, And, compare_rows(&pair_fields(expr, high)?, &LtEq)?);
            Some(if *negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(test) } } else { test })
        }
        Expr::BinaryOp { left, op, right } => compare_rows(&pair_fields(left, right)?, op),
        Expr::IsDistinctFrom(left, right) => connect_fields(left, right, Expr::IsDistinctFrom, &Or),
        Expr::IsNotDistinctFrom(left, right) => connect_fields(left, right, Expr::IsNotDistinctFrom, &And),
        Expr::InList { expr, list, negated } if matches!(**expr, Expr::Tuple(_)) => {
            let Some(test) = compare_with_each(expr, &Eq, list, &Or) else {
                return Some(Expr::InSubquery {
                    expr: expr.clone(),
                    subquery: list_rows(list)?,
                    negated: *negated,
                });
            };
            Some(if *negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(test) } } else { test })
        }
        Expr::AnyOp { left, compare_op: Eq, right, .. } => {
            Some(Expr::InList { expr: left.clone(), list: get_elements(right)?.to_vec(), negated: false })
        }
        Expr::AllOp { left, compare_op: NotEq, right } => {
            Some(Expr::InList { expr: left.clone(), list: get_elements(right)?.to_vec(), negated: true })
        }
        Expr::AnyOp { left, compare_op, right, .. } => {
            compare_with_each(left, compare_op, get_elements(right)?, &Or)
        }
        Expr::AllOp { left, compare_op, right } => {
            compare_with_each(left, compare_op, get_elements(right)?, &And)
        }
        _ => None,
    }
}

/// Returns `VALUES` with the rows `items`.
fn list_rows(items: &[Expr]) -> Option<Box<Query>> {
    let (Statement::Query(mut query), _) = parse_statement("VALUES (0)").ok()? else { return None };
    let SetExpr::Values(values) = &mut *query.body else { return None };
    let template = values.rows.pop()?;
    for item in items {
        let Expr::Tuple(fields) = item else { return None };
        values.rows.push(template.clone());
        **values.rows.last_mut()? = fields.clone();
    }
    Some(query)
}

fn is_row(expr: &Expr) -> bool {
    match skip_parentheses(expr) {
        Expr::Function(call) => call.name.to_string().eq_ignore_ascii_case("row"),
        other => matches!(other, Expr::Tuple(_)),
    }
}

fn get_elements(expr: &Expr) -> Option<&[Expr]> {
    let Expr::Array(array) = skip_parentheses(expr) else { return None };
    Some(&array.elem[..]).filter(|elements| !elements.is_empty())
}

fn pair_fields<'a>(left: &'a Expr, right: &'a Expr) -> Option<Vec<(&'a Expr, &'a Expr)>> {
    let (Expr::Tuple(left), Expr::Tuple(right)) = (left, right) else { return None };
    (left.len() == right.len()).then(|| left.iter().zip(right).collect())
}

fn connect_fields(
    left: &Expr,
    right: &Expr,
    compare: fn(Box<Expr>, Box<Expr>) -> Expr,
    connective: &BinaryOperator,
) -> Option<Expr> {
    let pairs = pair_fields(left, right)?.into_iter();
    connect_operands(
        pairs.map(|(left, right)| compare(left.clone().into(), right.clone().into())).collect(),
        connective,
    )
}

fn compare_rows(pairs: &[(&Expr, &Expr)], operator: &BinaryOperator) -> Option<Expr> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let compare_fields = |pairs: &[(&Expr, &Expr)], operator: &BinaryOperator| -> Vec<Expr> {
        let pairs = pairs.iter();
        pairs.map(|&(left, right)| create_operation(left.clone(), operator.clone(), right.clone())).collect()
    };
    let strict_operator = match operator {
        Eq => return connect_operands(compare_fields(pairs, &Eq), &And),
        NotEq => return connect_operands(compare_fields(pairs, &NotEq), &Or),
        Lt | LtEq => Lt,
        Gt | GtEq => Gt,
        _ => return None,
    };
    can_repeat(pairs.iter().flat_map(|&(left, right)| [left, right]), pairs.len())?;
    if let [(left, right), others @ ..] = pairs
        && pairs.iter().rev().skip(1).any(|(left, right)| calls_random(left) || calls_random(right))
    {
        let tie_result = compare_rows(others, operator)?;
        if calls_random(left) || calls_random(right) {
            let is_less = strict_operator == Lt;
            let results = [create_boolean(is_less), tie_result, create_boolean(!is_less)];
            return Some(compare_once(left, right, results));
        }
        let compare_first = |operator| create_operation((*left).clone(), operator, (*right).clone());
        let tie_test = create_operation(compare_first(Eq), And, tie_result);
        return Some(create_operation(compare_first(strict_operator), Or, tie_test));
    }
    // The first field that differs decides.
    let compare_at = |index: usize| {
        let mut tests = compare_fields(&pairs[..index], &Eq);
        let operator = if index + 1 == pairs.len() { operator } else { &strict_operator };
        tests.extend(compare_fields(&pairs[index..=index], operator));
        connect_operands(tests, &And)
    };
    connect_operands((0..pairs.len()).filter_map(compare_at).collect(), &Or)
}

/// Evaluates `left` and `right` once. `results` are those for a `left` that is less, equal and greater.
fn compare_once(left: &Expr, right: &Expr, results: [Expr; 3]) -> Expr {
    let [left, right] = [left, right].map(|operand| Expr::Nested(Box::new(operand.clone())));
    let op = BinaryOperator::Custom(COMPARE_VALUES.into());
    let create_branch = |(index, result): (usize, Expr)| CaseWhen {
        condition: Expr::value(Value::Number(index.to_string(), false)),
        result,
    };
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: Some(Box::new(create_operation(left, op, right))),
        conditions: results.into_iter().enumerate().map(create_branch).collect(),
        else_result: None,
    }
}

fn create_boolean(value: bool) -> Expr {
    Expr::value(Value::Boolean(value))
}

fn calls_random(expr: &Expr) -> bool {
    let check_node =
        |node: &Expr| if is_random_call(node) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    visit_expressions(expr, check_node).is_break()
}

fn compare_with_each(
    subject: &Expr,
    operator: &BinaryOperator,
    items: &[Expr],
    connective: &BinaryOperator,
) -> Option<Expr> {
    can_repeat([subject], items.len())
        .filter(|()| items.len() <= MAX_ITEM_COUNT && !calls_random(subject))?;
    let tests = items.iter().map(|item| create_operation(subject.clone(), operator.clone(), item.clone()));
    connect_operands(tests.collect(), connective)
}

/// Returns `None` if `count` copies of `operands` would be too large once they are expanded themselves.
pub(super) fn can_repeat<'a>(operands: impl IntoIterator<Item = &'a Expr>, count: usize) -> Option<()> {
    let mut node_count = 0usize;
    let mut copy_count = count;
    let mut check_node = |root: &Expr, node: &Expr| {
        let inner_count = match node {
            Expr::Tuple(fields) if !std::ptr::eq(root, node) => fields.len(),
            Expr::Function(Function { args: FunctionArguments::List(list), .. }) if is_row(node) => {
                list.args.len()
            }
            Expr::InList { expr, list, .. } if is_row(expr) => list.len(),
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => {
                get_elements(right).map_or(1, <[_]>::len)
            }
            _ => 1,
        };
        node_count += 1;
        copy_count = copy_count.saturating_mul(inner_count);
        if node_count.saturating_mul(copy_count) > MAX_NODE_COUNT {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    };
    let mut operands = operands.into_iter();
    operands.try_for_each(|root| visit_expressions(root, |node| check_node(root, node))).continue_value()
}
