//! `min` and `max` of lists and structs. DataFusion's comparison of two structs skips a null field.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};

use super::row_encoding::encode_rows;

#[derive(Debug, PartialEq, Eq, Hash)]
struct NestedExtreme {
    is_min: bool,
    signature: Signature,
}

#[derive(Debug)]
struct ExtremeAccumulator {
    is_min: bool,
    /// Whether rows can be removed, oldest first. Otherwise there is at most one candidate.
    is_sliding: bool,
    null: ScalarValue,
    /// The encoded form and the value of each row that no later one beats. The first is the result.
    candidates: VecDeque<(Vec<u8>, ScalarValue)>,
}

/// The argument must be canonical, and of a type that [`encode_rows`] supports.
pub(super) fn create_nested_extreme(is_min: bool) -> Arc<AggregateUDF> {
    Arc::new(NestedExtreme { is_min, signature: Signature::any(1, Volatility::Immutable) }.into())
}

impl NestedExtreme {
    fn create_accumulator(&self, call: AccumulatorArgs, is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        let null = ScalarValue::try_new_null(call.return_type())?;
        Ok(Box::new(ExtremeAccumulator {
            is_min: self.is_min,
            is_sliding,
            null,
            candidates: VecDeque::new(),
        }))
    }
}

impl AggregateUDFImpl for NestedExtreme {
    fn name(&self) -> &str {
        if self.is_min { "min" } else { "max" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.create_accumulator(call, false)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.create_accumulator(call, true)
    }
}

impl Accumulator for ExtremeAccumulator {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for (row, key) in encode_rows(&arguments[0])?.iter().enumerate() {
            let Some(key) = key else { continue };
            let is_beaten = |other: &[u8]| if self.is_min { key < other } else { key > other };
            while self.candidates.back().is_some_and(|(other, _)| is_beaten(other)) {
                self.candidates.pop_back();
            }
            if self.is_sliding || self.candidates.is_empty() {
                let value = ScalarValue::try_from_array(&arguments[0], row)?.compacted();
                self.candidates.push_back((key.to_vec(), value));
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        self.is_sliding
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for key in encode_rows(&arguments[0])?.iter().flatten() {
            if self.candidates.front().is_some_and(|(first, _)| first == key) {
                self.candidates.pop_front();
            }
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.candidates.front().map_or(&self.null, |(_, value)| value).clone())
    }

    fn size(&self) -> usize {
        let candidate_bytes = self.candidates.iter().map(|(key, value)| key.len() + value.size());
        size_of::<Self>() + self.null.size() + candidate_bytes.sum::<usize>()
    }
}
