//! Rejects a query whose plan would be too deep or too large, before DataFusion optimizes it.

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::plan_err;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArguments, Ident, Query, Select, SetExpr, SetOperator, SetQuantifier,
    TableFactor, ValueWithSpan, Visit, Visitor, visit_expressions,
};
use restow_types::{Error, ROW_ID_COLUMN_NAME, Result};

use super::session::SESSION;
use crate::parse::{MAX_SELECT_ITEMS, get_single_identifier};

const MAX_EXPRESSION_DEPTH: usize = 256;
/// The optimizer substitutes the expressions of a subquery into those of the query around it.
const MAX_TOTAL_DEPTH: usize = 1024;
const MAX_SET_OPERATION_DEPTH: usize = 256;
/// Each window function and each pipe operator can add several levels to the plan.
const MAX_STAGE_COUNT: usize = 64;
/// The planner copies or revisits an operand of these expressions, so their nesting multiplies its work.
const MAX_EXPANDING_DEPTH: usize = 10;
const EXPANDING_FUNCTIONS: [&str; 5] = ["coalesce", "ifnull", "nullif", "nvl", "nvl2"];
/// The name of a call by an alias holds its arguments twice, and the planner revisits those of `map`.
const MAX_DOUBLING_DEPTH: usize = 12;
const MAX_CUBE_KEYS: usize = 12;
/// The limit of the keys of a `ROLLUP` and of the fields of a row.
pub(super) const MAX_LIST_LENGTH: usize = 64;
/// Planning and execution recurse over the plan.
const MAX_PLAN_DEPTH: usize = 300;
/// Some steps of planning take quadratic time in the length of a list, whichever clause it is in.
const MAX_EXPRESSION_COUNT: usize = 32_768;
/// Arrow's kernels and readers recurse over a type, and visit a field that it shares once for each use.
const MAX_TYPE_DEPTH: usize = 32;
const MAX_TYPE_FIELD_COUNT: usize = 8192;
/// Arrow allocates the elements of such a list even if it is null.
const MAX_FIXED_ELEMENT_COUNT: usize = 4096;
/// They parse a string as a type, by recursion.
const TYPE_FUNCTIONS: [&str; 2] = ["arrow_cast", "arrow_try_cast"];

#[derive(Default)]
struct ShapeChecker {
    expression_depth: usize,
    /// The greatest depth since the last `SELECT` began.
    select_depth: usize,
    /// The sum of the greatest depths of each `SELECT`.
    total_depth: usize,
    expanding_depth: usize,
    stage_count: usize,
    expression_count: usize,
    /// The nodes of the constants in lists, which do not count as expressions.
    exempt_count: usize,
    type_function_depth: usize,
    doubling_depth: usize,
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

pub(super) fn check_plan_depth(plan: &LogicalPlan) -> Result<()> {
    let mut level = vec![plan];
    for _ in 0..MAX_PLAN_DEPTH {
        level = level.into_iter().flat_map(LogicalPlan::inputs).collect();
        if level.is_empty() {
            return Ok(());
        }
    }
    Err(Error::invalid_input(format!("the plan of the query has more than {MAX_PLAN_DEPTH} nested steps")))
}

/// Each subquery can nest the types of the one before it, so the syntax does not bound them.
pub(super) fn check_plan_types(plan: &LogicalPlan) -> datafusion::common::Result<()> {
    let check_node = |node: &LogicalPlan| {
        for field in node.schema().fields().iter().filter(|field| field.data_type().is_nested()) {
            check_type(field.data_type())?;
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(check_node).map(drop)
}

/// Rejects a scan of a work table that nothing fills. `scope_names` are the recursive queries that enclose `plan`.
///
/// DataFusion plans a recursive query as a plain `UNION` if only a subquery of an expression reads its rows. It also runs
/// each subquery that remains in an optimized plan outside the recursion, so that subquery has no enclosing scope.
pub(super) fn check_recursive_references(
    plan: &LogicalPlan,
    scope_names: &[&str],
    is_optimized: bool,
) -> datafusion::common::Result<TreeNodeRecursion> {
    let subquery_scope_names = if is_optimized { &[] } else { scope_names };
    plan.apply(|node| {
        if let LogicalPlan::RecursiveQuery(query) = node {
            let inner_names = [scope_names, &[query.name.as_str()]].concat();
            node.apply_children(|term| check_recursive_references(term, &inner_names, is_optimized))?;
            return Ok(TreeNodeRecursion::Jump);
        }
        if let LogicalPlan::TableScan(scan) = node
            && let Ok(provider) = source_as_provider(&scan.source)
            && let Some(table) = provider.downcast_ref::<CteWorkTable>()
            && !scope_names.contains(&table.name())
        {
            return plan_err!(
                "a subquery that reads the recursive query \"{}\" inside that query is not supported; write it as a join",
                table.name()
            );
        }
        node.apply_subqueries(|subquery| check_recursive_references(subquery, subquery_scope_names, is_optimized))?;
        Ok(TreeNodeRecursion::Continue)
    })
}

pub(super) fn check_type(data_type: &DataType) -> datafusion::common::Result<()> {
    let mut pending = vec![(data_type, 0, 1_usize)];
    for _ in 0..=MAX_TYPE_FIELD_COUNT {
        let Some((data_type, depth, element_count)) = pending.pop() else { return Ok(()) };
        if depth > MAX_TYPE_DEPTH {
            return plan_err!("a type in the query is nested more than {MAX_TYPE_DEPTH} levels deep");
        }
        if element_count > MAX_FIXED_ELEMENT_COUNT {
            return plan_err!("a type in the query has a fixed size of more than {MAX_FIXED_ELEMENT_COUNT}");
        }
        let (children, length) = match data_type {
            DataType::List(item)
            | DataType::LargeList(item)
            | DataType::ListView(item)
            | DataType::LargeListView(item)
            | DataType::Map(item, _)
            | DataType::RunEndEncoded(_, item) => (vec![item.data_type()], 1),
            DataType::FixedSizeList(item, length) => (vec![item.data_type()], *length),
            DataType::FixedSizeBinary(length) => (vec![&DataType::UInt8], *length),
            DataType::Struct(fields) => (fields.iter().map(|field| field.data_type()).collect(), 1),
            DataType::Union(fields, _) => (fields.iter().map(|(_, field)| field.data_type()).collect(), 1),
            DataType::Dictionary(_, values) => (vec![&**values], 1),
            _ => continue,
        };
        let element_count = element_count.saturating_mul(length as usize);
        pending.extend(children.into_iter().map(|child| (child, depth + 1, element_count)));
    }
    plan_err!("a type in the query has more than {MAX_TYPE_FIELD_COUNT} nested fields")
}

fn is_call_of(expr: &Expr, names: &[&str]) -> bool {
    let Expr::Function(function) = expr else { return false };
    let name = get_single_identifier(&function.name);
    name.is_some_and(|name| names.iter().any(|candidate| name.value.eq_ignore_ascii_case(candidate)))
}

fn is_doubling_call(expr: &Expr) -> bool {
    let Expr::Function(function) = expr else { return matches!(expr, Expr::Map(_)) };
    let Some(name) = get_single_identifier(&function.name) else { return false };
    let name = name.value.to_ascii_lowercase();
    let scalar_name = SESSION.scalar_functions().get(&name).map(|function| function.name());
    let canonical_name = scalar_name.or_else(|| Some(SESSION.higher_order_functions().get(&name)?.name()));
    matches!(&*name, "map" | "make_map")
        || canonical_name.is_some_and(|canonical_name| canonical_name != name)
}

/// Counts the nodes of those `items` that name no column.
fn count_constant_nodes<'a>(items: impl IntoIterator<Item = &'a Expr>) -> usize {
    let count_nodes = |item: &Expr| {
        let mut node_count = 0;
        let result = visit_expressions(item, |expr| {
            node_count += 1;
            let is_constant =
                !matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Subquery(_));
            if is_constant && node_count <= MAX_LIST_LENGTH * 2 {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        });
        if result.is_continue() { node_count } else { 0 }
    };
    items.into_iter().map(count_nodes).sum()
}

fn check_limit(count: usize, limit: usize, description: &str) -> ControlFlow<String> {
    if count > limit {
        return ControlFlow::Break(format!("the query has more than {limit} {description}"));
    }
    ControlFlow::Continue(())
}

fn count_expanding_levels(expr: &Expr) -> usize {
    match expr {
        // The planner copies the operands of a comparison with an array several times.
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if !matches!(**right, Expr::Subquery(_)) => 2,
        _ => is_expanding(expr).into(),
    }
}

fn is_expanding(expr: &Expr) -> bool {
    match expr {
        Expr::Between { .. }
        | Expr::InList { .. }
        | Expr::Subquery(_)
        | Expr::InSubquery { .. }
        | Expr::Exists { .. } => true,
        _ => is_call_of(expr, &EXPANDING_FUNCTIONS),
    }
}

impl ShapeChecker {
    fn add_stages(&mut self, count: usize) -> ControlFlow<String> {
        self.stage_count += count;
        check_limit(self.stage_count, MAX_STAGE_COUNT, "window functions and pipe operators")
    }
}

impl Visitor for ShapeChecker {
    type Break = String;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        self.expression_depth += 1;
        self.expression_count += 1;
        self.doubling_depth += usize::from(is_doubling_call(expr));
        let description = "nested calls of map and of aliases of functions, such as pow for power";
        check_limit(self.doubling_depth, MAX_DOUBLING_DEPTH, description)?;
        self.type_function_depth += usize::from(is_call_of(expr, &TYPE_FUNCTIONS));
        let description = "expressions, apart from the constants in IN lists, arrays and VALUES";
        check_limit(
            self.expression_count.saturating_sub(self.exempt_count),
            MAX_EXPRESSION_COUNT,
            description,
        )?;
        self.expanding_depth += count_expanding_levels(expr);
        if self.expression_depth > self.select_depth {
            self.select_depth += 1;
            self.total_depth += 1;
        }
        let description = "nested operators; use IN in place of a long chain of OR, or add parentheses";
        check_limit(self.expression_depth, MAX_EXPRESSION_DEPTH, description)?;
        check_limit(self.total_depth, MAX_TOTAL_DEPTH, "nested operators, summed over its subqueries")?;
        let description =
            "nested uses of BETWEEN, IN, ANY, ALL, coalesce, nullif and subqueries in expressions";
        check_limit(self.expanding_depth, MAX_EXPANDING_DEPTH, description)?;
        match expr {
            Expr::InList { list: items, .. } => self.exempt_count += count_constant_nodes(items),
            Expr::Array(array) => self.exempt_count += count_constant_nodes(&array.elem),
            Expr::Function(Function { args: FunctionArguments::List(list), .. }) => {
                check_limit(list.args.len(), MAX_SELECT_ITEMS, "arguments in a call")?
            }
            Expr::CompoundIdentifier(parts) => {
                check_limit(parts.len(), MAX_LIST_LENGTH, "nested fields in a name")?
            }
            Expr::CompoundFieldAccess { access_chain, .. } => {
                check_limit(access_chain.len(), MAX_LIST_LENGTH, "nested fields in a name")?
            }
            Expr::Cube(keys) => check_limit(keys.len(), MAX_CUBE_KEYS, "keys in a CUBE")?,
            Expr::Rollup(keys) => check_limit(keys.len(), MAX_LIST_LENGTH, "keys in a ROLLUP")?,
            Expr::Tuple(fields) => check_limit(fields.len(), MAX_LIST_LENGTH, "fields in a row")?,
            _ => {}
        }
        self.add_stages(matches!(expr, Expr::Function(function) if function.over.is_some()).into())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        self.expression_depth -= 1;
        self.doubling_depth -= usize::from(is_doubling_call(expr));
        self.type_function_depth -= usize::from(is_call_of(expr, &TYPE_FUNCTIONS));
        self.expanding_depth -= count_expanding_levels(expr);
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        let mut pending = vec![(&*query.body, 0)];
        while let Some((body, depth)) = pending.pop() {
            check_limit(depth, MAX_SET_OPERATION_DEPTH, "set operations")?;
            match body {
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
                SetExpr::Values(values) => {
                    for row in &values.rows {
                        check_limit(row.len(), MAX_SELECT_ITEMS, "items in a row of VALUES")?;
                        self.exempt_count += count_constant_nodes(row.iter());
                    }
                }
                SetExpr::Select(_) | SetExpr::Query(_) | SetExpr::Table(_) => {}
                _ => {
                    return ControlFlow::Break(
                        "a query cannot change rows; move WITH into a subquery of the INSERT, DELETE, UPDATE or MERGE".into(),
                    );
                }
            }
        }
        self.add_stages(query.pipe_operators.len())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<String> {
        if select.into.is_some() {
            return ControlFlow::Break(
                "SELECT INTO is not supported; use --output and `restow append`".into(),
            );
        }
        self.select_depth = self.expression_depth;
        check_limit(select.projection.len(), MAX_SELECT_ITEMS, "items in a select list")
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<String> {
        match factor {
            TableFactor::Pivot { .. } | TableFactor::Unpivot { .. } | TableFactor::MatchRecognize { .. } => {
                ControlFlow::Break("PIVOT, UNPIVOT and MATCH_RECOGNIZE are not supported".into())
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_value(&mut self, value: &ValueWithSpan) -> ControlFlow<String> {
        if self.type_function_depth == 0 {
            return ControlFlow::Continue(());
        }
        // Parentheses in the name of a field could hide the depth, so all count.
        let count = value.to_string().matches('(').count();
        check_limit(count, MAX_LIST_LENGTH, "nested types in a call of arrow_cast")?;
        // Planning creates values of the type before any plan can be checked.
        match value.value.clone().into_string().and_then(|text| text.parse().ok()).map(|it| check_type(&it)) {
            Some(Err(error)) => ControlFlow::Break(error.message().into_owned()),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_ident(&mut self, identifier: &Ident) -> ControlFlow<String> {
        self.has_row_id |= identifier.value.eq_ignore_ascii_case(ROW_ID_COLUMN_NAME);
        ControlFlow::Continue(())
    }
}
