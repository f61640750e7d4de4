//! Divides an aggregate into one that runs before an exchange, and one that merges its results afterwards.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction as Call;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, ExprSchemable, GroupsAccumulator, Signature,
    Volatility,
};
use restow_scan::AggregateFunction;
use restow_types::ColumnType;

use crate::general::accumulators::ExactAccumulator;
use crate::general::aggregates::find_exact_function;

/// Each gives the same result for its own results as for their rows.
const SELF_MERGING_AGGREGATES: [&str; 7] =
    ["bit_and", "bit_or", "bit_xor", "bool_and", "bool_or", "max", "min"];

/// One half of an exact aggregate. The first returns the states that the second takes.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ExactPhase {
    name: String,
    function: AggregateFunction,
    input_type: ColumnType,
    is_merge: bool,
    signature: Signature,
}

#[derive(Debug)]
struct PhaseAccumulator {
    exact: ExactAccumulator,
    is_merge: bool,
}

/// Returns the partial call, and the function that merges its results. `schema` is that of the rows.
pub(super) fn divide_call(call: &Call, schema: &DFSchema) -> Option<(Expr, Arc<AggregateUDF>)> {
    if call.params.distinct || !call.params.order_by.is_empty() {
        return None;
    }
    let create_phase = |function: AggregateFunction, input_type: &ColumnType, is_merge| {
        let name = format!("{}_{function}", if is_merge { "merge" } else { "partial" });
        let signature = Signature::any(1, Volatility::Immutable);
        Arc::new(AggregateUDF::from(ExactPhase {
            name,
            function,
            input_type: input_type.clone(),
            is_merge,
            signature,
        }))
    };
    let mut partial = call.clone();
    let merge = if SELF_MERGING_AGGREGATES.contains(&call.func.name()) {
        call.func.clone()
    } else if call.func.name() == "count" {
        create_phase(AggregateFunction::Count, &ColumnType::Int64, true)
    } else {
        let function = find_exact_function(&call.func)?;
        let input_type = ColumnType::from_arrow(&call.params.args.first()?.get_type(schema).ok()?)?;
        partial.func = create_phase(function, &input_type, false);
        create_phase(function, &input_type, true)
    };
    Some((Expr::AggregateFunction(partial), merge))
}

pub(in crate::general) fn is_exact_phase(function: &AggregateUDF) -> bool {
    function.inner().is::<ExactPhase>()
}

impl ExactPhase {
    fn create_accumulator(&self) -> Result<PhaseAccumulator> {
        let exact = ExactAccumulator::new(self.function, self.input_type.clone())?;
        Ok(PhaseAccumulator { exact, is_merge: self.is_merge })
    }
}

impl AggregateUDFImpl for ExactPhase {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        let exact = self.create_accumulator()?.exact;
        Ok(if self.is_merge { exact.get_result_type() } else { exact.get_state_type() })
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let state_type = self.create_accumulator()?.exact.get_state_type();
        Ok(vec![Arc::new(Field::new(format_state_name(call.name, "state"), state_type, true))])
    }

    fn accumulator(&self, _call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(self.create_accumulator()?))
    }

    fn groups_accumulator_supported(&self, _call: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _call: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(self.create_accumulator()?))
    }
}

impl Accumulator for PhaseAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        match self.is_merge {
            true => Accumulator::merge_batch(&mut self.exact, values),
            false => Accumulator::update_batch(&mut self.exact, values),
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        Accumulator::merge_batch(&mut self.exact, states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        match self.is_merge {
            true => Accumulator::evaluate(&mut self.exact),
            false => Ok(Accumulator::state(self)?.swap_remove(0)),
        }
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Accumulator::state(&mut self.exact)
    }

    fn size(&self) -> usize {
        Accumulator::size(&self.exact)
    }
}

impl GroupsAccumulator for PhaseAccumulator {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        match self.is_merge {
            true => GroupsAccumulator::merge_batch(self, values, group_indices, group_count),
            false => {
                GroupsAccumulator::update_batch(&mut self.exact, values, group_indices, filter, group_count)
            }
        }
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        GroupsAccumulator::merge_batch(&mut self.exact, states, group_indices, group_count)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        match self.is_merge {
            true => GroupsAccumulator::evaluate(&mut self.exact, emit_to),
            false => Ok(GroupsAccumulator::state(self, emit_to)?.swap_remove(0)),
        }
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        GroupsAccumulator::state(&mut self.exact, emit_to)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        if self.is_merge { Ok(values.to_vec()) } else { self.exact.convert_to_state(values, filter) }
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(&self.exact)
    }
}
