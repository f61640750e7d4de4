//! The hash join of a stage. See journal/exchanges.md.
//!
//! Unlike DataFusion's, it copies only the columns that are read later, and the runs of a task share the table of a broadcast
//! input. Its rows are in no defined order, which a stage has in its order column.

mod probe;
mod table;

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExprRef};
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, displayable};
use futures::{TryFutureExt, stream};
use parking_lot::Mutex;
use restow_types::ColumnType;
use tokio::sync::OnceCell;

use self::probe::Prober;
use self::table::JoinTable;
use super::leaf::{LeafExec, LeafStreams};
use crate::general::bounded::{coalesce_batches, get_output_bytes};

type Plan = Arc<dyn ExecutionPlan>;

/// The tables of a task that were built from broadcast inputs, by the index of their leaf.
#[derive(Default)]
pub(super) struct SharedTables(Mutex<HashMap<usize, Arc<OnceCell<Arc<JoinTable>>>>>);

#[derive(Clone, Debug)]
struct StageJoinExec {
    /// The build input, and the probe input.
    inputs: [Plan; 2],
    keys: [Vec<PhysicalExprRef>; 2],
    key_types: Vec<ColumnType>,
    matches_nulls: bool,
    filter: Option<JoinFilter>,
    join_type: JoinType,
    /// Those of the output.
    columns: Vec<ColumnIndex>,
    schema: SchemaRef,
    properties: Arc<PlanProperties>,
    description: Arc<str>,
}

/// Replaces a hash join of a stage, and merges a projection of columns into such a join below it.
pub(in crate::general) fn replace_stage_join(plan: Plan) -> Result<Plan> {
    let join = match plan.downcast_ref::<ProjectionExec>() {
        Some(projection) => StageJoinExec::from_projection(projection),
        None => plan.downcast_ref().and_then(StageJoinExec::from_join),
    };
    Ok(join.map_or(plan, |join| Arc::new(join)))
}

/// Returns `None` if the plan has another kind of leaf.
fn list_leaves(plan: &Plan) -> Option<Vec<&LeafExec>> {
    match &plan.children()[..] {
        [] => Some(vec![plan.downcast_ref()?]),
        inputs => Some(inputs.iter().map(|input| list_leaves(input)).collect::<Option<Vec<_>>>()?.concat()),
    }
}

fn create_properties(schema: SchemaRef) -> Arc<PlanProperties> {
    let partitioning = Partitioning::UnknownPartitioning(1);
    Arc::new(PlanProperties::new(
        EquivalenceProperties::new(schema),
        partitioning,
        EmissionType::Both,
        Boundedness::Bounded,
    ))
}

impl StageJoinExec {
    fn from_join(join: &HashJoinExec) -> Option<Self> {
        let inputs = [join.left().clone(), join.right().clone()];
        let is_on_node =
            list_leaves(&inputs[0])?.iter().all(|leaf| leaf.source.get_received_row_count().is_none());
        if !is_on_node || join.null_aware || join.contains_projection() || join.fetch().is_some() {
            return None;
        }
        let list_columns = |side: JoinSide, input: &Plan| {
            Vec::from_iter((0..input.schema().fields().len()).map(|index| ColumnIndex { index, side }))
        };
        let columns = [list_columns(JoinSide::Left, &inputs[0]), list_columns(JoinSide::Right, &inputs[1])];
        let columns = match join.join_type() {
            JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => columns.concat(),
            JoinType::LeftSemi | JoinType::LeftAnti => columns[0].clone(),
            JoinType::RightSemi | JoinType::RightAnti => columns[1].clone(),
            JoinType::LeftMark | JoinType::RightMark => return None,
        };
        let find_type = |(build_key, probe_key): &(PhysicalExprRef, PhysicalExprRef)| {
            let data_type = build_key.data_type(&inputs[0].schema()).ok()?;
            let is_shared = probe_key.data_type(&inputs[1].schema()).ok()? == data_type;
            ColumnType::from_arrow(&data_type)
                .filter(|column_type| is_shared && column_type.to_arrow() == data_type)
        };
        Some(Self {
            key_types: join.on().iter().map(find_type).collect::<Option<_>>()?,
            keys: <(Vec<_>, Vec<_>)>::from_iter(join.on().iter().cloned()).into(),
            inputs,
            matches_nulls: join.null_equality() == NullEquality::NullEqualsNull,
            filter: join.filter().cloned(),
            join_type: *join.join_type(),
            columns,
            schema: join.schema(),
            properties: create_properties(join.schema()),
            description: displayable(join).one_line().to_string().trim_end().into(),
        })
    }

    fn from_projection(projection: &ProjectionExec) -> Option<Self> {
        let join = projection.input().downcast_ref::<Self>()?;
        let indices = projection.expr().iter().map(|item| Some(item.expr.downcast_ref::<Column>()?.index()));
        Some(Self {
            columns: indices.map(|index| Some(join.columns[index?].clone())).collect::<Option<_>>()?,
            schema: projection.schema(),
            properties: create_properties(projection.schema()),
            ..join.clone()
        })
    }

    async fn build_table(&self, context: &Arc<TaskContext>) -> Result<Arc<JoinTable>> {
        let read_table = async || {
            let reservation = MemoryConsumer::new("the table of a join").register(context.memory_pool());
            let input = self.inputs[0].execute(0, context.clone())?;
            JoinTable::read_rows(input, &self.keys[0], &self.key_types, reservation).await.map(Arc::new)
        };
        let leaves = list_leaves(&self.inputs[0])
            .filter(|leaves| matches!(leaves[..], [leaf] if leaf.source.is_broadcast));
        let Some((leaves, streams)) = leaves.zip(context.session_config().get_extension::<LeafStreams>())
        else {
            return read_table().await;
        };
        let table = streams.shared_tables.0.lock().entry(leaves[0].source.index).or_default().clone();
        table.get_or_try_init(read_table).await.cloned()
    }
}

impl DisplayAs for StageJoinExec {
    fn fmt_as(&self, _format: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.description)
    }
}

impl ExecutionPlan for StageJoinExec {
    fn name(&self) -> &str {
        HashJoinExec::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        self.inputs.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self {
            inputs: [children[0].clone(), children[1].clone()],
            ..Arc::unwrap_or_clone(self)
        }))
    }

    fn apply_expressions(
        &self,
        _visit: &mut dyn FnMut(&PhysicalExprRef) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, _partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let output_bytes = get_output_bytes(&context);
        let join = self.clone();
        let join_inputs = async move {
            let table = join.build_table(&context).await?;
            let input = join.inputs[1].execute(0, context)?;
            Result::<_>::Ok(stream::try_unfold(
                Prober::new(join, table, input, output_bytes),
                Prober::read_batch,
            ))
        };
        let batches = RecordBatchStreamAdapter::new(self.schema(), join_inputs.try_flatten_stream());
        Ok(coalesce_batches(make_cooperative(Box::pin(batches)), output_bytes))
    }
}
