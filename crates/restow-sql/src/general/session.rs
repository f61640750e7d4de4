//! The DataFusion configuration, and the tables and functions that a query can name.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, SchemaRef};

use datafusion::common::config::ConfigOptions;
use datafusion::common::runtime::set_join_set_tracer;
use datafusion::common::{Result, TableReference, plan_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults, TaskContext};
use datafusion::functions::math::signum;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::{AggregateUDF, Expr, HigherOrderUDF, ScalarUDF, TableSource, WindowUDF};
use datafusion::prelude::SessionConfig;
use restow_sandbox::Program;

use super::aggregates::create_aggregate_functions;
use super::bounded::bound_superlinear_function;
use super::date_diff::create_date_diff_function;
use super::functions::{create_functions, wrap_faulty_function};
use super::geography::create_geography_functions;
use super::memory::{QueryMemory, SMALL_SHARE_DIVISOR};
use super::optimizer::create_optimizer_rules;
use super::physical::create_physical_rules;
use super::planner_hooks::PlannerHooks;
use super::programs::create_program_function;
use super::provider::ScanProvider;
use super::spill_files::SpillFileFactory;
use crate::query::QueryTable;
use crate::work_limits::LimitPropagator;

/// Each of the up to eight partitions of a sort reserves this share of the query's memory for merging its spills.
const MERGE_SHARE_DIVISOR: usize = 32;
/// A merge of spills would otherwise take all the memory that is free.
const MAX_MERGED_RUNS: usize = 16;

/// Holds no table and no state of any query. It is built when a query first needs it.
pub(super) static SESSION: LazyLock<SessionState> = LazyLock::new(create_session);

static RELATION_PLANNERS: LazyLock<[Arc<dyn RelationPlanner>; 1]> =
    LazyLock::new(|| [Arc::new(PlannerHooks)]);

fn create_session() -> SessionState {
    // It fails only if the application has its own. Spawned tasks then have only the limits of their operators.
    _ = set_join_set_tracer(&LimitPropagator);
    let mut config =
        SessionConfig::new().with_target_partitions(1).with_create_default_catalog_and_schema(false);
    let options = config.options_mut();
    options.execution.time_zone = "UTC".parse().ok();
    // It rejects a plan whose physical form is only less sure that a column has no null.
    options.execution.skip_physical_aggregate_schema_check = true;
    options.sql_parser.map_string_types_to_utf8view = false;
    // The order of a subquery decides what an outer LIMIT or array_agg returns.
    options.sql_parser.enable_subquery_sort_elimination = false;
    let scalar_functions = SessionStateDefaults::default_scalar_functions()
        .into_iter()
        .map(|function| function.inner().with_updated_config(options).map_or(function, Arc::new))
        .chain([create_date_diff_function(), Arc::new(signum().as_ref().clone().with_aliases(["sign"]))])
        .map(wrap_faulty_function)
        .map(bound_superlinear_function)
        .chain(create_geography_functions())
        .chain(create_functions())
        .collect();
    // A later function replaces an earlier one of the same name.
    let mut aggregate_functions = SessionStateDefaults::default_aggregate_functions();
    aggregate_functions.extend(create_aggregate_functions());
    SessionStateBuilder::new()
        .with_config(config)
        .with_expr_planners(
            [vec![Arc::new(PlannerHooks) as _], SessionStateDefaults::default_expr_planners()].concat(),
        )
        .with_scalar_functions(scalar_functions)
        .with_higher_order_functions(SessionStateDefaults::default_higher_order_functions())
        .with_aggregate_functions(aggregate_functions)
        .with_window_functions(SessionStateDefaults::default_window_functions())
        .with_optimizer_rules(create_optimizer_rules())
        .with_physical_optimizer_rules(create_physical_rules())
        .build()
}

/// The leaves of the plan can look `extension` up by its type.
pub(super) fn create_task_context(
    memory: Arc<QueryMemory>,
    extension: Arc<impl Send + Sync + 'static>,
) -> Result<Arc<TaskContext>> {
    let mut config = SESSION.config().clone().with_extension(extension);
    let max_merge_bytes = memory.get_limit_bytes() / MERGE_SHARE_DIVISOR;
    if config.options().execution.sort_spill_reservation_bytes > max_merge_bytes {
        config = config.with_sort_spill_reservation_bytes(max_merge_bytes);
    }
    // Below this size a sorter concatenates its batches, and fails if it is told to spill as its reservation grows.
    let max_in_place_bytes = memory.get_limit_bytes() / SMALL_SHARE_DIVISOR;
    if config.options().execution.sort_in_place_threshold_bytes > max_in_place_bytes {
        config = config.with_sort_in_place_threshold_bytes(max_in_place_bytes);
    }
    let spill_files = Arc::new(SpillFileFactory(memory.spill_budget.clone()));
    let runtime = RuntimeEnvBuilder::new()
        .with_disk_manager_builder(DiskManagerBuilder::default().with_temp_file_factory(spill_files))
        .with_max_spill_merge_fan_in(MAX_MERGED_RUNS)
        .with_memory_pool(memory)
        .build_arc()?;
    Ok(Arc::new(TaskContext::default().with_session_config(config).with_runtime(runtime)))
}

pub(super) struct Catalog<'a> {
    pub tables: &'a [Arc<QueryTable>],
    pub programs: &'a [(String, Arc<Program>)],
    /// Tables have a `_row_id` column only in a query that names it.
    pub has_row_id: bool,
}

impl ContextProvider for Catalog<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        match self.tables.iter().find(|table| table.name.eq_ignore_ascii_case(name.table())) {
            Some(table) => Ok(provider_as_source(Arc::new(ScanProvider::for_table(table, self.has_row_id)?))),
            None => plan_err!("table \"{name}\" does not exist"),
        }
    }

    fn get_table_function_source(&self, name: &str, _arguments: Vec<Expr>) -> Result<Arc<dyn TableSource>> {
        plan_err!("table function {name} is not supported; to query a file, load it with `restow append`")
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Result<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        SESSION.expr_planners()
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        &*RELATION_PLANNERS
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(PlannerHooks))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        // A name in the query is in lowercase, and that of an internal function is not.
        match self.programs.iter().find(|(candidate, _)| candidate.to_ascii_lowercase() == name) {
            Some((name, program)) => Some(create_program_function(name, program)),
            None => SESSION.scalar_functions().get(name).cloned(),
        }
    }

    fn get_higher_order_meta(&self, name: &str) -> Option<Arc<HigherOrderUDF>> {
        SESSION.higher_order_functions().get(name).cloned()
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        SESSION.aggregate_functions().get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        SESSION.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _names: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        SESSION.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        let program_names = self.programs.iter().map(|(name, _)| name);
        SESSION.scalar_functions().keys().chain(program_names).cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        SESSION.higher_order_functions().keys().cloned().collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        SESSION.aggregate_functions().keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        SESSION.window_functions().keys().cloned().collect()
    }
}
