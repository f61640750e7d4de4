//! Plans a repeated query of one table once, when only its `WHERE` clause varies.
//!
//! The general planner plans the query without that clause. Each repeat then adds its own conjuncts to that plan's
//! scan. So any select list, `HAVING`, window or outer query avoids the planner, with no second implementation of its
//! expressions. A repeat with other literals elsewhere is planned again, and still runs without DataFusion's operators.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Query, Select, TableWithJoins, Value, ValueWithSpan, VisitMut, VisitorMut,
    visit_relations,
};
use quick_cache::DefaultHashBuilder;
use quick_cache::sync::Cache;
use restow_types::TableSchema;

use super::complex_filter::{FilterTranslator, bind_literals};
use super::{DirectPlan, Scope, SimpleSelect};
use crate::SessionZone;
use crate::general::ReusablePlan;
use crate::parse::get_table_name;
use crate::query::QueryTable;

const MAX_PLAN_COUNT: usize = 256;

/// What is known of the queries that differ only in their literals.
#[derive(Default)]
struct Shape {
    /// In the latest run.
    matched_row_count: Arc<AtomicU64>,
    /// Set once planning has failed, which would otherwise add to the cost of every run.
    is_unsupported: AtomicBool,
}

struct Entry {
    query: Query,
    schema: TableSchema,
    time_zone: Option<SessionZone>,
    shape: Arc<Shape>,
    plan: Arc<ReusablePlan>,
    translator: FilterTranslator,
}

/// By the hash of the query without its literals.
static SHAPES: LazyLock<Cache<u64, Arc<Shape>>> = LazyLock::new(|| Cache::new(MAX_PLAN_COUNT));
/// By the hash of the query.
static PLANS: LazyLock<Cache<u64, Arc<Entry>>> = LazyLock::new(|| Cache::new(MAX_PLAN_COUNT));
static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(DefaultHashBuilder::default);

/// `select` is a [`super::TemplateQuery`], which bounds its size.
pub(super) fn reuse_plan(
    select: &SimpleSelect,
    scope: &Scope,
    table: &Arc<QueryTable>,
) -> Option<DirectPlan> {
    if scope.literals.is_empty() || !table.query.options.programs.is_empty() {
        return None;
    }
    let conjuncts = super::filter::flatten_chain(select.filter?, &BinaryOperator::And);
    let entry = find_entry(select, table)?;
    if entry.plan.is_too_large(entry.shape.track_query(table)) {
        return None;
    }
    let mut filters = Vec::new();
    let mut complex_conjuncts = Vec::new();
    for conjunct in conjuncts {
        match scope.convert_chain(conjunct, &BinaryOperator::And, 0) {
            Some(operands) => filters.extend(operands),
            None => complex_conjuncts.push(conjunct),
        }
    }
    if !complex_conjuncts.is_empty() {
        filters.extend(entry.translator.translate_conjuncts(&complex_conjuncts, scope, table)?);
    }
    Some(DirectPlan::from_reusable_plan(entry.plan.clone(), table, filters))
}

impl Shape {
    /// Makes the query of `table` the latest run once it ends. Returns the rows that the previous one matched.
    fn track_query(&self, table: &QueryTable) -> u64 {
        table.query.matched_row_sink.get_or_init(|| self.matched_row_count.clone());
        self.matched_row_count.load(Ordering::Relaxed)
    }
}

fn find_entry(select: &SimpleSelect, table: &Arc<QueryTable>) -> Option<Arc<Entry>> {
    let query = select.query;
    let schema = table.get_schema();
    let time_zone = table.query.options.get_time_zone();
    let hash = HASHER.hash_one((query, time_zone.map(SessionZone::get_name)));
    if let Some(entry) = PLANS.get(&hash).filter(|entry| {
        entry.query == *query && entry.schema == *schema && entry.time_zone.as_ref() == time_zone
    }) {
        return Some(entry);
    }
    let mut masked_query = query.clone();
    _ = masked_query.visit(&mut LiteralEraser);
    let shape_hash = HASHER.hash_one((&masked_query, time_zone.is_some()));
    let Some(shape) = SHAPES.get(&shape_hash) else {
        // Planning for a query that never repeats could double its cost.
        let shape = Arc::<Shape>::default();
        shape.track_query(table);
        SHAPES.insert(shape_hash, shape);
        return None;
    };
    if shape.is_unsupported.load(Ordering::Relaxed) {
        return None;
    }
    let Some(plan) = create_plan(select, table).map(Arc::new) else {
        shape.is_unsupported.store(true, Ordering::Relaxed);
        return None;
    };
    let translator = FilterTranslator::new(select.from)?;
    let entry = Arc::new(Entry {
        query: query.clone(),
        schema: schema.clone(),
        time_zone: time_zone.cloned(),
        shape,
        plan,
        translator,
    });
    if entry.plan.is_immutable {
        PLANS.insert(hash, entry.clone());
    }
    Some(entry)
}

fn create_plan(select: &SimpleSelect, table: &Arc<QueryTable>) -> Option<ReusablePlan> {
    let mut reference_count = 0;
    _ = visit_relations(select.query, |name| {
        reference_count +=
            usize::from(get_table_name(name).is_ok_and(|name| name.eq_ignore_ascii_case(select.table_name)));
        ControlFlow::<()>::Continue(())
    });
    if reference_count != 1 {
        return None;
    }
    let mut query = select.query.clone();
    _ = query.visit(&mut FilterRemover(select.from));
    // No placeholder may remain, as one would in the select list after a column named `where`.
    bind_literals(&mut query, &Scope { table, qualifier: "", literals: &[] })?;
    ReusablePlan::new(&query, table)
}

/// Removes the `WHERE` clause of the `SELECT` with this `FROM` clause.
struct FilterRemover<'a>(&'a [TableWithJoins]);

impl VisitorMut for FilterRemover<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        select.selection.take_if(|_| select.from == self.0);
        ControlFlow::Continue(())
    }
}

struct LiteralEraser;

impl VisitorMut for LiteralEraser {
    type Break = ();

    fn pre_visit_value(&mut self, value: &mut ValueWithSpan) -> ControlFlow<()> {
        value.value = Value::Null;
        ControlFlow::Continue(())
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{DataType, Field, Schema};

    use super::*;
    use crate::SqlOptions;
    use crate::direct::{TemplateQuery, plan_select};
    use crate::query::QueryContext;
    use crate::test_database::EmptyDatabase;

    async fn is_planned_directly(statement: &str) -> bool {
        let fields = ["a", "b"].map(|name| Field::new(name, DataType::Int64, true));
        let database = EmptyDatabase(TableSchema::from_arrow(&Schema::new(fields.to_vec())).unwrap());
        let table =
            QueryContext::new(Box::new(database), &SqlOptions::default()).open_table("t").await.unwrap();
        let TemplateQuery { query, literals } = TemplateQuery::parse(statement, &[]).unwrap();
        plan_select(&SimpleSelect::recognize_query(&query).unwrap(), &literals, &table).is_some()
    }

    #[tokio::test]
    async fn a_filter_of_an_aggregate_skips_the_general_planner_with_any_literal() {
        for constant in 0..3 {
            let statement = format!(
                "SELECT count(*) FILTER (WHERE b > {constant}), sum(a) FILTER (WHERE b IN (1, 5)) FROM t WHERE a < 9"
            );
            assert!(is_planned_directly(&statement).await, "{statement}");
        }
    }

    #[tokio::test]
    async fn everyday_shapes_skip_the_general_planner_from_their_second_run() {
        for statement in [
            "SELECT a, round(avg(b * 1.5), 2) FROM t WHERE a > ? GROUP BY a HAVING count(*) > 2 ORDER BY 2 LIMIT 3",
            "SELECT DISTINCT b / 10 FROM t WHERE a IN (?, 1) AND b % 2 = 0",
            "SELECT count(DISTINCT b), count(*) FILTER (WHERE b < 0) FROM t WHERE a = ?",
            "SELECT a - b AS d FROM t WHERE a < ? ORDER BY d",
            "SELECT a FROM t u WHERE abs(u.a - ?) < b / 2.5 AND b % 7 IN (-?, 3)",
            "SELECT a, count(*) FROM t WHERE b = 1 GROUP BY a HAVING count(*) > ?",
            "SELECT a, lag(b) OVER w FROM t WHERE a > ? WINDOW w AS (ORDER BY a)",
            "SELECT * FROM (SELECT a, rank() OVER (PARTITION BY b ORDER BY a) r FROM t WHERE a > ?) WHERE r = 1",
            "WITH u AS (SELECT a, sum(b) s FROM t WHERE a > ? GROUP BY a) SELECT median(s) FROM u",
        ] {
            for (constant, expected) in [("1", false), ("2", true), ("3", true)] {
                assert_eq!(
                    is_planned_directly(&statement.replace('?', constant)).await,
                    expected,
                    "{statement}"
                );
            }
        }
    }
}
