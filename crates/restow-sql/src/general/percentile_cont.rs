//! `percentile_cont`. DataFusion's own keeps only six digits of the weight between two values.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::physical_expr::expressions::Literal;
use restow_scan::sort_by_bucket;

pub(super) static PERCENTILE_CONT: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
    let signature = Signature::user_defined(Volatility::Immutable);
    Arc::new(PercentileCont { signature, aliases: ["quantile_cont".to_owned()] }.into())
});

#[derive(Debug, PartialEq, Eq, Hash)]
struct PercentileCont {
    signature: Signature,
    aliases: [String; 1],
}

#[derive(Debug)]
struct PercentileAccumulator {
    /// Counted from the least value.
    fraction: f64,
    is_distinct: bool,
    /// They are canonical, and in the order in which they were added.
    values: std::collections::VecDeque<f64>,
}

/// The values of all groups, in the order in which they were added.
#[derive(Default)]
struct GroupedPercentiles {
    fraction: f64,
    values: Vec<f64>,
    groups: Vec<u32>,
    group_count: usize,
}

/// Returns the fraction of `call`, counted from the least value.
fn read_fraction(call: &AccumulatorArgs) -> Result<f64> {
    let Some(ScalarValue::Float64(Some(fraction @ 0.0..=1.0))) =
        call.exprs[1].downcast_ref::<Literal>().map(Literal::value)
    else {
        return plan_err!(
            "the fraction of percentile_cont is {}; it must be a constant from 0 to 1",
            call.exprs[1]
        );
    };
    let is_descending = call.order_bys.first().is_some_and(|key| key.options.descending);
    Ok(if is_descending { 1.0 - fraction } else { *fraction })
}

/// Reorders `values`.
fn compute_percentile(values: &mut [f64], fraction: f64) -> Option<f64> {
    let position = fraction * values.len().checked_sub(1)? as f64;
    let (_, &mut lower, greater) = values.select_nth_unstable_by(position as usize, f64::total_cmp);
    let upper = greater
        .iter()
        .copied()
        .min_by(f64::total_cmp)
        .filter(|upper| position.fract() > 0.0 && *upper != lower);
    let interpolate = |upper: f64| match upper - lower {
        difference if difference.is_finite() => lower + difference * position.fract(),
        _ => lower * (1.0 - position.fract()) + upper * position.fract(),
    };
    Some(upper.map_or(lower, interpolate))
}

impl AggregateUDFImpl for PercentileCont {
    fn name(&self) -> &str {
        "percentile_cont"
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        if types.len() != 2 || !types.iter().all(|data_type| data_type.is_numeric() || data_type.is_null()) {
            return plan_err!("write percentile_cont(fraction) WITHIN GROUP (ORDER BY number)");
        }
        Ok(vec![DataType::Float64; 2])
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let state_type = DataType::new_list(DataType::Float64, true);
        Ok(vec![Arc::new(Field::new(format_state_name(call.name, "values"), state_type, true))])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(PercentileAccumulator {
            fraction: read_fraction(&call)?,
            is_distinct: call.is_distinct,
            values: Default::default(),
        }))
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        !call.is_distinct
    }

    fn create_groups_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(GroupedPercentiles { fraction: read_fraction(&call)?, ..Default::default() }))
    }
}

impl GroupedPercentiles {
    /// Removes groups. Returns their values in the order of the groups, and the offset of each group.
    fn take_groups(&mut self, emit_to: EmitTo) -> (Vec<f64>, Vec<usize>) {
        let count = if let EmitTo::First(count) = emit_to { count } else { self.group_count };
        let (order, mut offsets) = sort_by_bucket(&self.groups, self.group_count);
        let (taken, kept) = order.values().split_at(offsets[count]);
        let list_values = |rows: &[u32]| Vec::from_iter(rows.iter().map(|row| self.values[*row as usize]));
        let values = list_values(taken);
        self.values = list_values(kept);
        self.groups = kept.iter().map(|row| self.groups[*row as usize] - count as u32).collect();
        self.group_count -= count;
        offsets.truncate(count + 1);
        (values, offsets)
    }
}

impl GroupsAccumulator for GroupedPercentiles {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.group_count = group_count;
        let is_selected = |row: usize| filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row));
        for (row, value) in arguments[0].as_primitive::<Float64Type>().iter().enumerate() {
            if let Some(value) = value.filter(|_| is_selected(row)) {
                self.groups.push(group_indices[row] as u32);
                self.values.push(value);
            }
        }
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.group_count = group_count;
        for (list, group) in states[0].as_list::<i32>().iter().zip(group_indices) {
            self.values
                .extend(list.iter().flat_map(|list| list.as_primitive::<Float64Type>().iter().flatten()));
            self.groups.resize(self.values.len(), *group as u32);
        }
        Ok(())
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let (mut values, offsets) = self.take_groups(emit_to);
        let compute_group =
            |range: &[usize]| compute_percentile(&mut values[range[0]..range[1]], self.fraction);
        Ok(Arc::new(offsets.windows(2).map(compute_group).collect::<Float64Array>()))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let (values, offsets) = self.take_groups(emit_to);
        let lengths = offsets.windows(2).map(|range| range[1] - range[0]);
        let offsets = OffsetBuffer::try_from_lengths(lengths)
            .map_err(|_| exec_datafusion_err!("percentile_cont has over {} values in memory", i32::MAX))?;
        let field = Arc::new(Field::new_list_field(DataType::Float64, true));
        Ok(vec![Arc::new(ListArray::try_new(field, offsets, Arc::new(Float64Array::from(values)), None)?)])
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let group_indices = Vec::from_iter(0..arguments[0].len());
        let mut rows = Self::default();
        rows.update_batch(arguments, &group_indices, filter, group_indices.len())?;
        rows.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        self.values.capacity() * size_of::<f64>() + self.groups.capacity() * size_of::<u32>()
    }
}

impl Accumulator for PercentileAccumulator {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.values.extend(arguments[0].as_primitive::<Float64Type>().iter().flatten());
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    /// A window removes its oldest rows.
    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.values.drain(..arguments[0].len() - arguments[0].null_count());
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let list = ListArray::from_iter_primitive::<Float64Type, _, _>([Some(
            self.values.iter().copied().map(Some),
        )]);
        Ok(vec![ScalarValue::List(Arc::new(list))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut values = Vec::from(self.values.clone());
        if self.is_distinct {
            values.sort_unstable_by(f64::total_cmp);
            values.dedup_by_key(|value| value.to_bits());
        }
        Ok(ScalarValue::Float64(compute_percentile(&mut values, self.fraction)))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<f64>()
    }
}
