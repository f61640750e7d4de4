//! An ASOF join that looks each left row up among the sorted right rows.
//!
//! DataFusion's operator merges its inputs, so it also sorts the left one, and then advances by one row at a time.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::{cast, concat_batches, take_arrays};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::{OrderingRequirements, PhysicalExprRef};
use datafusion::physical_expr_common::physical_expr::fmt_sql;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::AsOfJoinExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, displayable};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use restow_scan::GroupTable;
use restow_types::ColumnType;

use super::bounded::{get_output_bytes, measure_widest_row};
use super::wrap_error;
use crate::work_limits::check_interruption;

/// The time, the group and the hash table's entry of a right row.
const INDEX_ROW_BYTES: usize = 32;

type Plan = Arc<dyn ExecutionPlan>;

/// The columns that one input is matched by.
#[derive(Clone, Debug)]
struct MatchColumns {
    keys: Vec<PhysicalExprRef>,
    time: PhysicalExprRef,
}

#[derive(Clone, Debug)]
struct AsOfLookupExec {
    /// DataFusion's operator. It has the inputs and the properties, and never runs.
    join: Plan,
    left: MatchColumns,
    right: MatchColumns,
    key_types: Vec<ColumnType>,
    operator: Operator,
}

struct RightRows {
    rows: RecordBatch,
    /// They ascend within a group.
    times: Vec<i64>,
    groups: GroupTable,
    /// The rows of each group that have a time.
    group_rows: Vec<Range<usize>>,
    _reservation: MemoryReservation,
}

/// Returns `plan` itself unless it is an ASOF join by a time or an integer, and by keys of stored types.
pub(super) fn replace_asof_join(plan: Plan) -> Result<Plan> {
    Ok(AsOfLookupExec::new(&plan).map_or(plan, |lookup| Arc::new(lookup)))
}

impl MatchColumns {
    fn evaluate_keys(&self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        self.keys.iter().map(|key| key.evaluate(rows)?.into_array(rows.num_rows())).collect()
    }

    /// For `<` and `<=` the bits are inverted, so that the match is always the last row at or before the time.
    fn evaluate_times(&self, rows: &RecordBatch, operator: Operator) -> Result<Int64Array> {
        let times = cast(&self.time.evaluate(rows)?.into_array(rows.num_rows())?, &DataType::Int64)?;
        let inversion = -i64::from(matches!(operator, Operator::Lt | Operator::LtEq));
        Ok(times.as_primitive::<arrow::datatypes::Int64Type>().unary(|time| time ^ inversion))
    }
}

impl AsOfLookupExec {
    fn new(join: &Plan) -> Option<Self> {
        join.downcast_ref::<AsOfJoinExec>()?;
        // The operator has no accessors. It lists its pairs of expressions, and shows its comparison only as text.
        let mut sides = [Vec::new(), Vec::new()];
        let mut add_expression = |expr: &PhysicalExprRef| {
            sides[usize::from(sides[0].len() > sides[1].len())].push(expr.clone());
            Ok(TreeNodeRecursion::Continue)
        };
        join.apply_expressions(&mut add_expression).ok()?;
        let [Some(left), Some(right)] = sides.map(|mut keys| Some(MatchColumns { time: keys.pop()?, keys }))
        else {
            return None;
        };
        let text = displayable(join.as_ref()).one_line().to_string();
        let is_shown = |operator: &Operator| {
            let [left, right] = [&left, &right].map(|side| fmt_sql(side.time.as_ref()));
            text.trim_end().ends_with(&format!("match=[{left} {operator} {right}]"))
        };
        let operator =
            [Operator::Gt, Operator::GtEq, Operator::Lt, Operator::LtEq].into_iter().find(is_shown)?;
        let schema = join.children()[0].schema();
        let time_type = left.time.data_type(&schema).ok()?;
        if !time_type.is_signed_integer() && !matches!(time_type, DataType::Timestamp(..) | DataType::Date32)
        {
            return None;
        }
        let find_type = |key: &PhysicalExprRef| {
            let data_type = key.data_type(&schema).ok()?;
            ColumnType::from_arrow(&data_type).filter(|column_type| column_type.to_arrow() == data_type)
        };
        let key_types = left.keys.iter().map(find_type).collect::<Option<_>>()?;
        Some(Self { join: join.clone(), left, right, key_types, operator })
    }

    async fn read_right_rows(&self, context: Arc<TaskContext>) -> Result<RightRows> {
        let reservation =
            MemoryConsumer::new("the right input of an ASOF join").register(context.memory_pool());
        let mut input = self.join.children()[1].execute(0, context)?;
        let mut batches = Vec::new();
        while let Some(batch) = input.try_next().await? {
            reservation
                .try_grow(get_record_batch_memory_size(&batch) + batch.num_rows() * INDEX_ROW_BYTES)?;
            batches.push(batch);
        }
        let rows = concat_batches(&input.schema(), &batches)?;
        drop(batches);
        let times = self.right.evaluate_times(&rows, self.operator)?;
        let mut groups = GroupTable::new(&self.key_types);
        groups.expect_lookups();
        let indices = groups.add_rows(&self.right.evaluate_keys(&rows)?).map_err(wrap_error)?;
        let mut group_rows = vec![0..0; groups.get_group_count()];
        for row in (0..rows.num_rows()).filter(|row| times.is_valid(*row)) {
            let range = &mut group_rows[indices.as_ref().map_or(0, |indices| indices[row])];
            assert!(range.end == 0 || range.end == row, "the right rows of an ASOF join are not sorted");
            *range = if range.end == 0 { row } else { range.start }..row + 1;
        }
        Ok(RightRows { rows, times: times.values().to_vec(), groups, group_rows, _reservation: reservation })
    }

    fn join_rows(&self, left: &RecordBatch, right: &RightRows, schema: SchemaRef) -> Result<RecordBatch> {
        check_interruption().map_err(wrap_error)?;
        let keys = self.left.evaluate_keys(left)?;
        let times = self.left.evaluate_times(left, self.operator)?;
        let nulls = keys
            .iter()
            .fold(times.nulls().cloned(), |nulls, key| NullBuffer::union(nulls.as_ref(), key.nulls()));
        let groups = match keys.is_empty() {
            true => vec![0; left.num_rows()],
            false => right.groups.find_groups(&keys).map_err(wrap_error)?,
        };
        let is_strict = matches!(self.operator, Operator::Gt | Operator::Lt);
        let find_match = |(row, (group, time)): (usize, (&u32, &i64))| {
            let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            let range = right.group_rows.get(*group as usize).filter(|_| is_valid)?;
            let limit = time.checked_sub(is_strict.into())?;
            let count = right.times[range.clone()].partition_point(|other| *other <= limit);
            Some((range.start + count.checked_sub(1)?) as u32)
        };
        let indices: UInt32Array = groups.iter().zip(times.values()).enumerate().map(find_match).collect();
        let columns = [left.columns().to_vec(), take_arrays(right.rows.columns(), &indices, None)?].concat();
        Ok(RecordBatch::try_new(schema, columns)?)
    }
}

impl DisplayAs for AsOfLookupExec {
    fn fmt_as(&self, format: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.join.fmt_as(format, formatter)
    }
}

impl ExecutionPlan for AsOfLookupExec {
    fn name(&self) -> &str {
        self.join.name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.join.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.join.children()
    }

    fn required_input_ordering(&self) -> Vec<Option<OrderingRequirements>> {
        vec![None, self.join.required_input_ordering().swap_remove(1)]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        let join = replace_children_if_necessary(self.join.clone(), children)?;
        Ok(Arc::new(Self { join, ..Arc::unwrap_or_clone(self) }))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&PhysicalExprRef) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.join.apply_expressions(visit)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let left = self.join.children()[0].execute(partition, context.clone())?;
        let output_bytes = get_output_bytes(&context);
        let lookup = self.clone();
        let join_inputs = async move {
            let right = lookup.read_right_rows(context).await?;
            // One right row can be copied to a whole batch.
            let max_row_count = (output_bytes / measure_widest_row(&right.rows).max(1)).max(1);
            let slice_batch =
                move |batch: RecordBatch| {
                    let starts = (0..batch.num_rows()).step_by(max_row_count);
                    stream::iter(starts.map(move |start| {
                        Ok(batch.slice(start, max_row_count.min(batch.num_rows() - start)))
                    }))
                };
            let slices = left.map_ok(slice_batch).try_flatten();
            Result::<_>::Ok(
                slices.map(move |rows: Result<_>| lookup.join_rows(&rows?, &right, lookup.schema())),
            )
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), join_inputs.try_flatten_stream())))
    }
}
