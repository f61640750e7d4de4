//! The fixed-width types of up to 64 bits, behind one trait.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{
    Date32Type, Float32Type, Float64Type, Int8Type, Int16Type, Int32Type, Int64Type,
    TimestampMicrosecondType, TimestampMillisecondType, TimestampNanosecondType, TimestampSecondType,
    UInt8Type, UInt16Type, UInt32Type, UInt64Type,
};
use restow_types::{ColumnType, Value, get_f64_order_key};

use crate::encoding::Bitmask;

/// Evaluates the arm for the physical type of a column. The first arm names its [`Number`] type.
macro_rules! match_column_type {
    ($column_type:expr, $T:ident => $number:expr, decimal => $decimal:expr, bytes => $bytes:expr $(,)?) => {
        match_column_type!(@expand $column_type, $T, $number, $decimal, $bytes,
            ColumnType::Boolean => bool,
            ColumnType::Int8 => i8,
            ColumnType::Int16 => i16,
            ColumnType::Int32 | ColumnType::Date => i32,
            ColumnType::Int64 | ColumnType::Timestamp { .. } => i64,
            ColumnType::UInt8 => u8,
            ColumnType::UInt16 => u16,
            ColumnType::UInt32 => u32,
            ColumnType::UInt64 => u64,
            ColumnType::Float32 => f32,
            ColumnType::Float64 => f64)
    };
    (@expand $column_type:expr, $T:ident, $number:expr, $decimal:expr, $bytes:expr,
        $($pattern:pat => $native:ty),*) => {
        match $column_type {
            $($pattern => {
                type $T = $native;
                $number
            })*
            ColumnType::Decimal { .. } => $decimal,
            ColumnType::String | ColumnType::Binary => $bytes,
        }
    };
}
pub(crate) use match_column_type;

/// Returns the order key of `value`, as [`Number::get_order_key`] defines it, or a decimal's unscaled value.
pub(crate) fn get_value_key(value: &Value) -> Option<i128> {
    match value {
        Value::Boolean(value) => Some(value.get_order_key().into()),
        Value::Int(value) => Some((*value).into()),
        Value::UInt(value) => Some(value.get_order_key().into()),
        Value::Float(value) => Some(value.get_order_key().into()),
        Value::Decimal(value) => Some(*value),
        Value::Bytes(_) => None,
    }
}

pub(crate) trait Number: Copy + Default + Send + 'static {
    const IS_FLOAT: bool = false;

    /// Maps every bit pattern to its own integer, in the order of the values.
    fn to_stored(self) -> i64;
    /// Inverts [`Self::to_stored`], and maps any other integer to some value.
    fn from_stored(stored: i64) -> Self;
    /// Returns the stored integers on which the order key of the value never decreases.
    fn get_monotonic_domain() -> RangeInclusive<i64>;

    /// Returns an integer that orders as the [`Value`] does. It is the same for every width of a variant.
    fn get_order_key(self) -> i64;
    /// Returns the canonical value with this key. Meaningful for the keys of values of this type.
    fn from_order_key(key: i64) -> Self;

    fn to_value(self) -> Value;
    /// Returns `None` if `value` has another variant or is not exactly representable.
    fn from_value(value: &Value) -> Option<Self>;

    fn to_f64(self) -> f64;
    fn from_f64(value: f64) -> Self;

    /// Returns one value per row of `array`, which has this physical type. Null rows are arbitrary.
    fn get_values(array: &dyn Array) -> Cow<'_, [Self]>;
    fn build_array(values: Vec<Self>, nulls: Option<NullBuffer>, column_type: &ColumnType) -> ArrayRef;
}

/// Implements the members that convert to and from each Arrow type with this native type.
macro_rules! implement_arrow_conversion {
    ($($arrow_type:ty),+) => {
        #[inline(always)]
        fn to_f64(self) -> f64 {
            self as f64
        }

        #[inline(always)]
        fn from_f64(value: f64) -> Self {
            value as Self
        }

        fn get_values(array: &dyn Array) -> Cow<'_, [Self]> {
            $(if let Some(array) = array.as_primitive_opt::<$arrow_type>() {
                return Cow::Borrowed(array.values());
            })+
            unreachable!("the caller dispatched on the type of the array")
        }

        fn build_array(values: Vec<Self>, nulls: Option<NullBuffer>, column_type: &ColumnType) -> ArrayRef {
            let data_type = column_type.to_arrow();
            $(if PrimitiveArray::<$arrow_type>::is_compatible(&data_type) {
                return Arc::new(PrimitiveArray::<$arrow_type>::new(values.into(), nulls).with_data_type(data_type));
            })+
            unreachable!("the caller dispatched on `column_type`")
        }
    };
}

/// `$bias` is added to a value to give its key. It shifts unsigned values into the signed range.
macro_rules! implement_integer {
    ($native:ty, $variant:ident, $bias:expr, $($arrow_type:ty),+) => {
        impl Number for $native {
            #[inline(always)]
            fn to_stored(self) -> i64 {
                if size_of::<Self>() == 8 { self.get_order_key() } else { self as i64 }
            }

            #[inline(always)]
            fn from_stored(stored: i64) -> Self {
                Self::from_order_key(stored)
            }

            fn get_monotonic_domain() -> RangeInclusive<i64> {
                Self::MIN.to_stored()..=Self::MAX.to_stored()
            }

            #[inline(always)]
            fn get_order_key(self) -> i64 {
                (self as i64).wrapping_add($bias)
            }

            #[inline(always)]
            fn from_order_key(key: i64) -> Self {
                key.wrapping_sub($bias) as Self
            }

            fn to_value(self) -> Value {
                Value::$variant(self.into())
            }

            fn from_value(value: &Value) -> Option<Self> {
                let Value::$variant(value) = value else { return None };
                Self::try_from(*value).ok()
            }

            implement_arrow_conversion!($($arrow_type),+);
        }
    };
}

implement_integer!(i8, Int, 0, Int8Type);
implement_integer!(i16, Int, 0, Int16Type);
implement_integer!(i32, Int, 0, Int32Type, Date32Type);
implement_integer!(
    i64,
    Int,
    0,
    Int64Type,
    TimestampMicrosecondType,
    TimestampMillisecondType,
    TimestampNanosecondType,
    TimestampSecondType
);
implement_integer!(u8, UInt, i64::MIN, UInt8Type);
implement_integer!(u16, UInt, i64::MIN, UInt16Type);
implement_integer!(u32, UInt, i64::MIN, UInt32Type);
implement_integer!(u64, UInt, i64::MIN, UInt64Type);

macro_rules! implement_float {
    ($native:ty, $bits:ty, $arrow_type:ty) => {
        impl Number for $native {
            const IS_FLOAT: bool = true;

            #[inline(always)]
            fn to_stored(self) -> i64 {
                let bits = self.to_bits() as $bits;
                (bits ^ (bits >> (<$bits>::BITS - 1) & <$bits>::MAX)).into()
            }

            #[inline(always)]
            fn from_stored(stored: i64) -> Self {
                let stored = stored as $bits;
                Self::from_bits((stored ^ (stored >> (<$bits>::BITS - 1) & <$bits>::MAX)) as _)
            }

            /// Leaves out negative NaNs, which are stored lowest and compare greatest.
            fn get_monotonic_domain() -> RangeInclusive<i64> {
                Self::NEG_INFINITY.to_stored()..=<$bits>::MAX.into()
            }

            #[inline(always)]
            fn get_order_key(self) -> i64 {
                get_f64_order_key(self.into())
            }

            fn from_order_key(key: i64) -> Self {
                if key == i64::MAX { Self::NAN } else { f64::from_stored(key) as Self }
            }

            fn to_value(self) -> Value {
                Value::Float(self.into())
            }

            fn from_value(value: &Value) -> Option<Self> {
                let Value::Float(wide) = value else { return None };
                Some(*wide as Self).filter(|narrow| narrow.to_value() == *value)
            }

            implement_arrow_conversion!($arrow_type);
        }
    };
}

implement_float!(f32, i32, Float32Type);
implement_float!(f64, i64, Float64Type);

impl Number for bool {
    #[inline(always)]
    fn to_stored(self) -> i64 {
        self.into()
    }

    #[inline(always)]
    fn from_stored(stored: i64) -> Self {
        stored != 0
    }

    fn get_monotonic_domain() -> RangeInclusive<i64> {
        0..=1
    }

    #[inline(always)]
    fn get_order_key(self) -> i64 {
        self.into()
    }

    fn from_order_key(key: i64) -> Self {
        key != 0
    }

    fn to_value(self) -> Value {
        Value::Boolean(self)
    }

    fn from_value(value: &Value) -> Option<Self> {
        let Value::Boolean(value) = value else { return None };
        Some(*value)
    }

    fn to_f64(self) -> f64 {
        self.into()
    }

    fn from_f64(value: f64) -> Self {
        value != 0.0
    }

    fn get_values(array: &dyn Array) -> Cow<'_, [Self]> {
        array.as_boolean().values().iter().collect()
    }

    fn build_array(values: Vec<Self>, nulls: Option<NullBuffer>, _: &ColumnType) -> ArrayRef {
        Arc::new(BooleanArray::new(Bitmask::from_values(&values, |value| value).into_buffer(), nulls))
    }
}
