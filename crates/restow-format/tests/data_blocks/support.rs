//! Seeded arrays in the shapes that select each encoding, and shorthands for writing blocks.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, BinaryArray, BooleanArray, Float32Array, Float64Array, Int64Array,
    StringArray, make_array,
};
use arrow::buffer::{Buffer, NullBuffer};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_format::{BlockOrigin, DataBlockWriter, EncodedBlock, StoredColumn, validate_data_block};
use restow_types::{Column, ColumnId, ColumnType, DataBlockInfo, Result, TableSchema, TimeUnit};

pub type Random = ChaCha8Rng;

pub fn create_random(seed: u64) -> Random {
    Random::seed_from_u64(seed)
}

pub fn list_column_types() -> Vec<ColumnType> {
    use ColumnType::*;
    let mut types = vec![
        Boolean, Int8, Int16, Int32, Int64, UInt8, UInt16, UInt32, UInt64, Float32, Float64, String, Binary,
        Date,
    ];
    types.extend([Decimal { precision: 12, scale: 2 }, Decimal { precision: 38, scale: -3 }]);
    types.push(Timestamp { unit: TimeUnit::Nanosecond, time_zone: Some("Asia/Kathmandu".into()) });
    types.push(Timestamp { unit: TimeUnit::Second, time_zone: None });
    types
}

/// Returns integers that are uniform, constant, walking, in runs or from a small set, some with outliers.
fn generate_integers(random: &mut Random, count: usize) -> Vec<i64> {
    let mask = (u64::MAX >> random.random_range(0..64)) as i64;
    let base = *[0, 0, -1000, 1 << 40, i64::MIN, i64::MAX - 5].choose(random).unwrap();
    let step = *[1, 1, 1, 3, 1000].choose(random).unwrap();
    let outlier_share = *[0.0, 0.0, 0.002, 0.1].choose(random).unwrap();
    let pool_size = *[2, 30, 700].choose(random).unwrap();
    let pool: Vec<i64> = (0..pool_size).map(|_| random.random::<i64>() & mask).collect();
    let shape = random.random_range(0..6);
    let mut state = 0i64;
    let generate_value = |_| {
        state = match shape {
            0 => random.random::<i64>() & mask,
            1 => pool[0],
            2 => state.wrapping_add(random.random_range(-3..40)),
            3 if random.random_bool(0.98) => state,
            4 => state + 7,
            _ => *pool.choose(random).unwrap(),
        };
        if random.random_bool(outlier_share) {
            random.random()
        } else {
            base.wrapping_add(state.wrapping_mul(step))
        }
    };
    (0..count).map(generate_value).collect()
}

/// Returns short decimals, full-precision values or arbitrary bits, some mixed with special values.
fn generate_floats(random: &mut Random, integers: &[i64]) -> Vec<f64> {
    let payload_nan = f64::from_bits(0x7ff0_0000_0000_0001);
    let specials =
        [f64::NAN, -f64::NAN, payload_nan, 0.0, -0.0, f64::INFINITY, f64::NEG_INFINITY, 5e-324, f64::MAX];
    let special_share = *[0.0, 0.0, 0.01, 0.5].choose(random).unwrap();
    let shape = random.random_range(0..4);
    let divisor = 10f64.powi(random.random_range(0..7));
    let convert = |integer: &i64| match shape {
        _ if random.random_bool(special_share) => *specials.choose(random).unwrap(),
        0 => f64::from_bits(*integer as u64),
        1 => (*integer as f64).sin() + 40.0,
        _ => (integer % 1_000_000) as f64 / divisor,
    };
    integers.iter().map(convert).collect()
}

fn generate_strings(random: &mut Random, integers: &[i64]) -> Vec<String> {
    let long_prefix = "é".repeat(random.random_range(29..36));
    let prefix = *["", "", "SHP-", "\0", "https://example.com/日本語/", &long_prefix].choose(random).unwrap();
    let convert = |integer: &i64| match integer % 23 {
        1 => String::new(),
        2 => format!("{prefix}\0"),
        _ => format!("{prefix}{integer}"),
    };
    integers.iter().map(convert).collect()
}

/// Returns a sliced array whose null rows hold arbitrary values.
pub fn generate_array(random: &mut Random, column_type: &ColumnType, row_count: usize) -> ArrayRef {
    let offset = random.random_range(0..10);
    let integers = generate_integers(random, offset + row_count);
    let data_type = column_type.to_arrow();
    let build_fixed = |buffer| {
        ArrayData::builder(data_type.clone()).len(integers.len()).add_buffer(buffer).build().unwrap()
    };
    let array: ArrayRef = match column_type {
        ColumnType::Boolean => {
            Arc::new(BooleanArray::from_iter(integers.iter().map(|integer| integer & 1 == 1)))
        }
        ColumnType::Float64 => make_array(build_fixed(Buffer::from_vec(generate_floats(random, &integers)))),
        ColumnType::Float32 => {
            // Casts of NaN are not portable, and would not produce a payload.
            let narrow = |value: f64| {
                if value.is_nan() { f32::from_bits((value.to_bits() >> 32) as u32 | 1) } else { value as f32 }
            };
            make_array(build_fixed(generate_floats(random, &integers).into_iter().map(narrow).collect()))
        }
        ColumnType::Decimal { precision, .. } => {
            let factor = *[1, i128::from(i64::MAX) + 12].choose(random).unwrap();
            let convert =
                |integer: &i64| i128::from(*integer).wrapping_mul(factor) % 10i128.pow((*precision).into());
            make_array(build_fixed(integers.iter().map(convert).collect()))
        }
        ColumnType::String => Arc::new(StringArray::from(generate_strings(random, &integers))),
        ColumnType::Binary => {
            let prefix = vec![0xff; *[0, 3, 70].choose(random).unwrap()];
            let convert = |integer: &i64| [&prefix, &integer.to_le_bytes()[..*integer as usize % 9]].concat();
            Arc::new(BinaryArray::from_iter_values(integers.iter().map(convert)))
        }
        _ => {
            let width = data_type.primitive_width().unwrap();
            let bytes: Vec<u8> =
                integers.iter().flat_map(|integer| integer.to_le_bytes().into_iter().take(width)).collect();
            make_array(build_fixed(Buffer::from_slice_ref(bytes)))
        }
    };
    let null_share = *[0.0, 0.0, 0.0, 0.01, 0.3, 0.95, 1.0].choose(random).unwrap();
    let nulls: NullBuffer = (0..array.len()).map(|_| !random.random_bool(null_share)).collect();
    make_array(array.to_data().into_builder().nulls(Some(nulls)).build().unwrap()).slice(offset, row_count)
}

pub fn create_schema(arrays: &[ArrayRef]) -> TableSchema {
    let create_column = |(array, id): (&ArrayRef, u32)| Column {
        id: ColumnId(id),
        name: format!("column_{id}"),
        column_type: ColumnType::from_arrow(array.data_type()).unwrap(),
        logical_type: None,
    };
    TableSchema::new(arrays.iter().zip(1..).map(create_column).collect())
}

/// Writes a block whose columns have the ids 1, 2 and so on.
pub fn write_block(zones: &[Vec<ArrayRef>]) -> (EncodedBlock, TableSchema) {
    let schema = create_schema(&zones[0]);
    let mut writer = DataBlockWriter::new(StoredColumn::list_from_schema(&schema));
    zones.iter().for_each(|arrays| writer.write_zone(arrays).unwrap());
    (writer.finish().unwrap(), schema)
}

pub fn validate_append(block: &EncodedBlock, schema: &TableSchema) -> Result<DataBlockInfo> {
    validate_data_block(block, schema, BlockOrigin::Append, |_| Ok(()))
}

fn collect_rows<A: Array + FromIterator<T> + 'static, T>(
    row_count: usize,
    generate: impl Fn(&mut Random, i64) -> T,
) -> ArrayRef {
    let mut random = create_random(3);
    Arc::new((0..row_count as i64).map(|row| generate(&mut random, row)).collect::<A>())
}

/// Returns an array for each encoding, with its name and the bits per row that it needs at 4,000 rows.
pub fn list_shapes(row_count: usize) -> [(&'static str, f64, ArrayRef); 13] {
    [
        ("constant", 0.1, collect_rows::<Int64Array, _>(row_count, |_, _| 1 << 50)),
        ("regular interval", 0.1, collect_rows::<Int64Array, _>(row_count, |_, row| (1 << 50) + row * 1000)),
        (
            "runs",
            0.7,
            collect_rows::<Int64Array, _>(row_count, |_, row| {
                (row / 100).wrapping_mul(0x1234_5678_9abc_def1) >> 20
            }),
        ),
        (
            "coarse unit",
            10.1,
            collect_rows::<Int64Array, _>(row_count, |random, _| random.random_range(0..1024) * 1_000_000),
        ),
        (
            "outliers",
            9.0,
            collect_rows::<Int64Array, _>(row_count, |random, row| {
                random.random_range(0..200) << if row % 100 == 9 { 30 } else { 0 }
            }),
        ),
        (
            "dictionary",
            4.4,
            collect_rows::<Int64Array, _>(row_count, |random, _| 3i64.pow(random.random_range(20..36)) + 1),
        ),
        (
            "mostly null",
            2.0,
            collect_rows::<Int64Array, _>(row_count, |random, row| (row % 100 == 0).then(|| random.random())),
        ),
        (
            "short decimals",
            10.5,
            collect_rows::<Float64Array, _>(row_count, |random, _| {
                f64::from(random.random_range(-500..500)) / 100.0
            }),
        ),
        (
            "short Float32",
            10.1,
            collect_rows::<Float32Array, _>(row_count, |random, _| {
                random.random_range(0..1000) as f32 / 10.0
            }),
        ),
        (
            "nearby floats",
            41.1,
            collect_rows::<Float64Array, _>(row_count, |random, _| random.random_range(48.0..48.01)),
        ),
        (
            "floats of both signs",
            57.5,
            collect_rows::<Float64Array, _>(row_count, |random, _| random.random_range(-90.0..90.0)),
        ),
        (
            "few strings",
            2.3,
            collect_rows::<StringArray, _>(row_count, |random, _| {
                Some(["in transit", "idle", "lost", ""][random.random_range(0..4)])
            }),
        ),
        (
            "distinct strings",
            64.0,
            collect_rows::<StringArray, _>(row_count, |random, _| {
                Some(format!("shipment/{:010}", random.random_range(0..1 << 20)))
            }),
        ),
    ]
}
