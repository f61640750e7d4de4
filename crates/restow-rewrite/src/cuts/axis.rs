//! Maps the values of one column to 32-bit coordinates that keep their order.

use std::ops::Bound;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use restow_format::ValueRange;
use restow_types::{RangeTest, Result, Value};

pub(super) const NULL_COORDINATE: u32 = 0;
/// Values have the coordinates from 1 to about this one.
pub(super) const MAX_COORDINATE: u32 = 1 << 31;
const MAX_SAMPLE_LENGTH: usize = 1 << 14;
/// A linear axis leaves this share of the values outside each end, so that outliers do not set its scale.
const OUTLIER_SHARE: f64 = 0.001;

/// The least and the greatest coordinate.
pub(super) type Interval = (u32, u32);

/// The distance between coordinates should follow how many queries fall between them. For windows of some
/// width, such as an hour, that is the difference of the values. For keys and thresholds it is that of the ranks.
#[derive(Clone)]
pub(super) enum Axis {
    Linear {
        min: f64,
        scale: f64,
    },
    /// Holds a sorted sample.
    RankedNumbers(Vec<f64>),
    RankedBytes(Vec<Vec<u8>>),
}

impl Axis {
    /// Returns the axis that suits `tests`, and the coordinates of `array` on it.
    pub fn fit_column<'a>(
        array: &ArrayRef,
        tests: impl Iterator<Item = &'a RangeTest>,
    ) -> Result<(Self, Vec<u32>)> {
        // An odd stride does not resonate with data that repeats every 2^n rows.
        let stride = (array.len() / MAX_SAMPLE_LENGTH) | 1;
        if matches!(array.data_type(), DataType::Utf8 | DataType::Binary) {
            let array = cast(array, &DataType::Binary)?;
            let values = array.as_binary::<i32>();
            let mut sample: Vec<_> = values.iter().step_by(stride).flatten().collect();
            sample.sort_unstable();
            let locate_value = |value| locate_rank(&sample, |other| other.cmp(&value));
            let coordinates =
                values.iter().map(|value| value.map_or(NULL_COORDINATE, locate_value)).collect();
            return Ok((Self::RankedBytes(sample.into_iter().map(<[u8]>::to_vec).collect()), coordinates));
        }
        let values = convert_to_numbers(array)?;
        let mut sample: Vec<_> = values.iter().step_by(stride).flatten().map(normalize_number).collect();
        sample.sort_unstable_by(f64::total_cmp);
        let window_surplus: isize = tests.map(|test| if is_window(test) { 1 } else { -1 }).sum();
        let outlier_count = (sample.len() as f64 * OUTLIER_SHARE) as usize;
        let axis = match sample.get(outlier_count).zip(sample.iter().nth_back(outlier_count)) {
            Some((min, max)) if window_surplus > 0 && (max - min).is_normal() => {
                Self::Linear { min: *min, scale: f64::from(MAX_COORDINATE) / (max - min) }
            }
            _ => Self::RankedNumbers(sample),
        };
        let coordinates = values
            .iter()
            .map(|value| value.map_or(NULL_COORDINATE, |value| axis.locate_number(value)))
            .collect();
        Ok((axis, coordinates))
    }

    /// A range that reaches past an end of the axis ends there.
    pub fn locate_range(&self, (start, end): &ValueRange) -> Interval {
        let locate_bound = |bound: &Bound<Value>, unbounded: u32, inward: i32| match bound {
            Bound::Unbounded => unbounded,
            Bound::Included(value) => self.locate_value(value),
            Bound::Excluded(value) => self.locate_value(value).saturating_add_signed(inward),
        };
        (locate_bound(start, 1, 1), locate_bound(end, MAX_COORDINATE + 1, -1))
    }

    fn locate_value(&self, value: &Value) -> u32 {
        match (self, value) {
            (Self::RankedBytes(sample), Value::Bytes(bytes)) => locate_rank(sample, |other| other.cmp(bytes)),
            (_, Value::Bytes(_)) => 1,
            (_, Value::Boolean(value)) => self.locate_number(f64::from(*value)),
            (_, Value::Int(value)) => self.locate_number(*value as f64),
            (_, Value::UInt(value)) => self.locate_number(*value as f64),
            (_, Value::Float(value)) => self.locate_number(*value),
            (_, Value::Decimal(value)) => self.locate_number(*value as f64),
        }
    }

    #[inline]
    fn locate_number(&self, value: f64) -> u32 {
        let value = normalize_number(value);
        match self {
            Self::Linear { min, scale } => 1 + (((value - min) * scale) as u32).min(MAX_COORDINATE),
            Self::RankedNumbers(sample) => locate_rank(sample, |other| other.total_cmp(&value)),
            Self::RankedBytes(_) => 1,
        }
    }
}

fn is_window(test: &RangeTest) -> bool {
    let is_bounded = |(start, end): &ValueRange| *start != Bound::Unbounded && *end != Bound::Unbounded;
    !test.is_equality() && test.ranges.iter().all(is_bounded)
}

/// Gives NaN and -0.0 their positions under invariant I7.
#[inline]
fn normalize_number(value: f64) -> f64 {
    if value.is_nan() { f64::INFINITY } else { value + 0.0 }
}

/// A sampled value gets a coordinate of its own, and the values between two samples share one.
#[inline]
fn locate_rank<T>(sample: &[T], compare: impl Fn(&T) -> std::cmp::Ordering) -> u32 {
    let rank = sample.partition_point(|other| compare(other).is_lt());
    let is_sampled = sample.get(rank).is_some_and(|other| compare(other).is_eq());
    1 + (2 * rank as u32 + u32::from(is_sampled)) * (MAX_COORDINATE / 2 / (sample.len() as u32 + 1))
}

/// Converts to the physical values, which are those of [`Value`].
fn convert_to_numbers(array: &ArrayRef) -> Result<Float64Array> {
    let array = match array.data_type() {
        DataType::Decimal128(..) => {
            return Ok(array.as_primitive::<Decimal128Type>().unary(|value| value as f64));
        }
        DataType::Date32 => cast(array, &DataType::Int32)?,
        DataType::Timestamp(..) => cast(array, &DataType::Int64)?,
        _ => array.clone(),
    };
    Ok(cast(&array, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
}
