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

/// Starts the name of a [`Phase::Continued`]. The name of the aggregate follows.
pub(in crate::general) const CONTINUED_PREFIX: &str = "continued_";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    /// Takes values, and returns a state.
    Partial,
    /// Takes states, and returns a state.
    Combine,
    /// Takes states, and returns the result.
    Merge,
    /// For a running window. It takes values and the state of the rows before their partition, and returns the result.
    Continued,
}

/// One step of an exact aggregate.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ExactPhase {
    name: String,
    function: AggregateFunction,
    input_type: ColumnType,
    phase: Phase,
    signature: Signature,
}

#[derive(Debug)]
struct PhaseAccumulator {
    exact: ExactAccumulator,
    phase: Phase,
    has_rows: bool,
}

impl Phase {
    fn takes_states(self) -> bool {
        matches!(self, Self::Combine | Self::Merge)
    }

    fn returns_state(self) -> bool {
        matches!(self, Self::Partial | Self::Combine)
    }

    /// `input_type` is that of the values.
    pub fn create_function(self, function: AggregateFunction, input_type: &ColumnType) -> Arc<AggregateUDF> {
        let prefix = match self {
            Self::Partial => "partial_",
            Self::Combine => "combine_",
            Self::Merge => "merge_",
            Self::Continued => CONTINUED_PREFIX,
        };
        Arc::new(AggregateUDF::from(ExactPhase {
            name: format!("{prefix}{function}"),
            function,
            input_type: input_type.clone(),
            phase: self,
            signature: Signature::any(if self == Self::Continued { 2 } else { 1 }, Volatility::Immutable),
        }))
    }
}

/// Returns the partial call, and the function that merges its results. `schema` is that of the rows.
pub(super) fn divide_call(call: &Call, schema: &DFSchema) -> Option<(Expr, Arc<AggregateUDF>)> {
    if call.params.distinct || !call.params.order_by.is_empty() {
        return None;
    }
    let mut partial = call.clone();
    let merge = if SELF_MERGING_AGGREGATES.contains(&call.func.name()) {
        call.func.clone()
    } else if call.func.name() == "count" {
        Phase::Merge.create_function(AggregateFunction::Count, &ColumnType::Int64)
    } else {
        let function = find_exact_function(&call.func)?;
        let input_type = ColumnType::from_arrow(&call.params.args.first()?.get_type(schema).ok()?)?;
        partial.func = Phase::Partial.create_function(function, &input_type);
        Phase::Merge.create_function(function, &input_type)
    };
    Some((Expr::AggregateFunction(partial), merge))
}

pub(in crate::general) fn is_exact_phase(function: &AggregateUDF) -> bool {
    function.inner().is::<ExactPhase>()
}

impl ExactPhase {
    fn create_accumulator(&self) -> Result<PhaseAccumulator> {
        let exact = ExactAccumulator::new(self.function, self.input_type.clone())?;
        Ok(PhaseAccumulator { exact, phase: self.phase, has_rows: false })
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
        Ok(if self.phase.returns_state() { exact.get_state_type() } else { exact.get_result_type() })
    }

    /// It is the result for an empty frame.
    fn default_value(&self, _data_type: &DataType) -> Result<ScalarValue> {
        Accumulator::evaluate(&mut self.create_accumulator()?)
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
        if let [_, states] = values
            && !states.is_empty()
            && !std::mem::replace(&mut self.has_rows, true)
        {
            Accumulator::merge_batch(&mut self.exact, &[states.slice(0, 1)])?;
        }
        match self.phase.takes_states() {
            true => Accumulator::merge_batch(&mut self.exact, values),
            false => Accumulator::update_batch(&mut self.exact, values),
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        Accumulator::merge_batch(&mut self.exact, states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        match self.phase.returns_state() {
            true => Ok(Accumulator::state(self)?.swap_remove(0)),
            false => Accumulator::evaluate(&mut self.exact),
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
        match self.phase.takes_states() {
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
        match self.phase.returns_state() {
            true => Ok(GroupsAccumulator::state(self, emit_to)?.swap_remove(0)),
            false => GroupsAccumulator::evaluate(&mut self.exact, emit_to),
        }
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        GroupsAccumulator::state(&mut self.exact, emit_to)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        if self.phase.takes_states() {
            Ok(values.to_vec())
        } else {
            self.exact.convert_to_state(values, filter)
        }
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(&self.exact)
    }
}
