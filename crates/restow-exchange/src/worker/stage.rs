//! A stage's definition, checked against the inputs of a task.

use std::sync::Arc;

use bytes::Bytes;
use restow_protocol::messages::exchange::{RunExchangeTask, TaskWork};
use restow_scan::{CompiledScan, PartialGroups};
use restow_sql::{Partitioning, StageOperators, WorkerLimits, WorkerPlan};
use restow_types::{Error, Result, deserialize};

use super::Exchange;
use super::partition_writer::StreamLayout;
use crate::definition::{OperatorDefinition, ScanStep, StageDefinition};

/// Where the rows of a stage start.
pub(super) enum Source {
    /// The task's inputs, which the operators read.
    Inputs,
    Rows(Arc<CompiledScan>),
    /// Also has the scan of the rows, if they need not be grouped.
    PartialGroups(Arc<CompiledScan>, PartialGroups, Option<Arc<CompiledScan>>),
    CountedGroups(PartialGroups),
    MergedGroups(PartialGroups),
}

pub(super) struct Stage {
    pub source: Source,
    pub operators: Option<Arc<StageOperators>>,
    /// Those of the output.
    pub layouts: Vec<StreamLayout>,
    pub block_format: Option<Bytes>,
    pub deleted_rows: Vec<Bytes>,
}

impl Stage {
    pub async fn new(
        definition: &[u8],
        request: &RunExchangeTask,
        exchange: &Exchange,
        limits: &WorkerLimits,
    ) -> Result<Self> {
        let StageDefinition { scan, operators, deleted_rows } = deserialize(definition)?;
        let block_format = operators.as_ref().and_then(|operators| operators.block_format.clone());
        let operators = match operators {
            Some(OperatorDefinition { statement, stage_id, .. }) => {
                let plan = exchange.plan.get_or_try_init(|| WorkerPlan::new(&statement, limits)).await?;
                Some(plan.get_stage(stage_id)?)
            }
            None => None,
        };
        let mut result_column_count = 0;
        let source = match scan {
            None => Source::Inputs,
            Some((step, definition)) => {
                let plan = deserialize(&definition.plan)?;
                let scan = Arc::new(CompiledScan::new(&plan, definition.load_programs()?)?);
                result_column_count = scan.get_result_schema().fields().len();
                match (step, PartialGroups::new(&scan)?) {
                    (ScanStep::ReadContainers, Some(groups)) => {
                        let row_scan = groups.compile_row_scan(plan).map(Arc::new);
                        Source::PartialGroups(scan, groups, row_scan)
                    }
                    (ScanStep::CountDistinctValues, Some(groups)) => Source::CountedGroups(groups),
                    (ScanStep::MergeGroups, Some(groups)) => Source::MergedGroups(groups),
                    (_, None) => Source::Rows(scan),
                }
            }
        };
        let list_layouts = |groups: &PartialGroups| {
            Vec::from_iter(groups.get_streams().iter().map(|stream| StreamLayout {
                partitioning: Partitioning::Hash((0..stream.key_count).collect()),
                column_count: stream.schema.fields().len(),
            }))
        };
        // The inputs that the source and the operators read.
        let (layouts, input_count) = match (&source, &operators) {
            (Source::PartialGroups(_, groups, _), None) => (list_layouts(groups), 0),
            (Source::CountedGroups(groups), None) => (list_layouts(groups), 1),
            (Source::MergedGroups(_), None) => (
                vec![StreamLayout {
                    partitioning: Partitioning::Hash(Vec::new()),
                    column_count: result_column_count,
                }],
                1,
            ),
            (Source::Inputs | Source::Rows(_) | Source::MergedGroups(_), Some(operators)) => {
                let partitioning = operators.partitioning.clone();
                let layout =
                    StreamLayout { partitioning, column_count: operators.output_schema.fields().len() };
                (vec![layout], operators.input_schemas.len() - usize::from(matches!(source, Source::Rows(_))))
            }
            _ => return Err(Error::invalid_input("the scan of the stage does not fit its operators")),
        };
        let reads_containers = matches!(source, Source::Rows(_) | Source::PartialGroups(..));
        if input_count != request.inputs.len()
            || reads_containers != matches!(request.work, TaskWork::Containers(_))
        {
            return Err(Error::invalid_input(format!(
                "the stage has {input_count} inputs and reads_containers={reads_containers}, which the task does not match"
            )));
        }
        Ok(Self { source, operators, layouts, block_format, deleted_rows })
    }
}
