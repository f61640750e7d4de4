//! Pruning and filtering follow one definition of comparison (invariant I7).

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, Float32Array, Float64Array, Int64Array, StringArray, TimestampNanosecondArray,
    UInt64Array,
};
use restow_format::{
    DataBlockReader, MAX_BOUND_BYTES, ValueSet, build_array, compute_statistics, get_array_value,
};
use restow_types::{ColumnId, ColumnType, ErrorKind, Value};

use crate::support::{create_random, generate_array, list_column_types, validate_append, write_block};

/// Counts the matches in a block with one zone for each of `zones`, pruning first as a scan does.
/// Returns the match count and the number of zones read.
fn count_matches(zones: &[ArrayRef], set: &ValueSet) -> (usize, usize) {
    let (block, schema) = write_block(&zones.iter().map(|array| vec![array.clone()]).collect::<Vec<_>>());
    let info = validate_append(&block, &schema).unwrap();
    if !set.overlaps_bounds(&info.statistics.get_column(ColumnId(1)).unwrap()) {
        return (0, 0);
    }
    let reader = DataBlockReader::from_block(&block).unwrap();
    let overlapping = reader.get_zone_statistics(ColumnId(1)).unwrap().unwrap().find_overlapping_zones(set);
    let chunks: Vec<_> = overlapping.set_indices().map(|zone| (zone, ColumnId(1))).collect();
    let chunks = reader.read_chunks(&chunks).unwrap();
    (
        chunks.iter().flatten().map(|chunk| chunk.as_view().filter_rows(set).unwrap().count_set_bits()).sum(),
        chunks.len(),
    )
}

fn create_range(array: &ArrayRef, start: Bound<Value>, end: Bound<Value>) -> ValueSet {
    ValueSet::from_ranges(&ColumnType::from_arrow(array.data_type()).unwrap(), [(start, end)]).unwrap()
}

fn create_point(array: &ArrayRef, value: Value) -> ValueSet {
    create_range(array, Included(value.clone()), Included(value))
}

fn create_floats(values: [f32; 3]) -> [ArrayRef; 2] {
    let widen = |value: f32| f64::from(value).copysign(if value.is_sign_negative() { -1.0 } else { 1.0 });
    [Arc::new(Float32Array::from(values.to_vec())), Arc::new(Float64Array::from(values.map(widen).to_vec()))]
}

#[test]
fn nan_of_either_sign_is_above_every_number() {
    for array in [f32::NAN, -f32::NAN].into_iter().flat_map(|nan| create_floats([3.0, nan, 3.0])) {
        let count = |set: ValueSet| count_matches(std::slice::from_ref(&array), &set).0;
        assert_eq!(count(create_point(&array, Value::Float(3.0)).to_complement()), 1);
        assert_eq!(count(create_range(&array, Excluded(Value::Float(10.0)), Unbounded)), 1);
        assert_eq!(count(create_range(&array, Unbounded, Excluded(Value::Float(10.0))).to_complement()), 1);
        assert_eq!(count(create_point(&array, Value::Float(3.0))), 2);
        assert_eq!(count(create_point(&array, Value::Float(f64::NAN))), 1);
        assert_eq!(count(create_range(&array, Excluded(Value::Float(f64::NAN)), Unbounded)), 0);
    }
}

#[test]
fn zero_of_either_sign_finds_the_other() {
    for zero in [0.0f32, -0.0] {
        for array in [[zero; 3], [zero, 1.5, 2.5], [-1.5, -2.5, zero]].into_iter().flat_map(create_floats) {
            let expected = if get_array_value(&array, 1).unwrap() == Some(Value::Float(0.0)) { 3 } else { 1 };
            let set = create_point(&array, Value::Float((-zero).into()));
            assert_eq!(count_matches(&[array], &set), (expected, 1));
        }
    }
}

#[test]
fn strings_are_found_when_a_bound_is_truncated_inside_a_character() {
    for prefix_length in MAX_BOUND_BYTES - 5..=MAX_BOUND_BYTES + 1 {
        for character in ['é', '語', '😀', char::MAX] {
            let strings =
                ["", "a", "z"].map(|suffix| format!("{}{character}{suffix}", "p".repeat(prefix_length)));
            let array: ArrayRef = Arc::new(StringArray::from(strings.to_vec()));
            let zones = [array.clone(), Arc::new(StringArray::from(vec!["a", "b"]))];
            for string in &strings {
                assert_eq!(
                    count_matches(&zones, &create_point(&array, Value::Bytes(string.clone().into()))),
                    (1, 1)
                );
            }
            let (start, end) = ValueSet::get_prefix_range(strings[0].as_bytes());
            assert_eq!(count_matches(&zones, &create_range(&array, start, end)), (3, 1));
        }
    }
}

#[test]
fn a_long_value_of_maximal_bytes_has_no_upper_bound() {
    let value = vec![0xff; MAX_BOUND_BYTES + 1];
    let array: ArrayRef = Arc::new(BinaryArray::from_iter_values([&value]));
    assert_eq!(compute_statistics(&array).unwrap().max, None);
    assert_eq!(
        count_matches(std::slice::from_ref(&array), &create_point(&array, Value::Bytes(value))),
        (1, 1)
    );
}

#[test]
fn the_greatest_timestamp_is_found_at_full_precision_in_any_time_zone() {
    let greatest = 1_767_225_600_123_456_789;
    for time_zone in [None, Some("UTC"), Some("Asia/Kathmandu"), Some("-08:00")] {
        let array: ArrayRef = Arc::new(
            TimestampNanosecondArray::from(vec![0, greatest - 1, greatest]).with_timezone_opt(time_zone),
        );
        let zones = std::slice::from_ref(&array);
        assert_eq!(count_matches(zones, &create_point(&array, Value::Int(greatest))), (1, 1));
        assert_eq!(
            count_matches(zones, &create_range(&array, Excluded(Value::Int(greatest)), Unbounded)),
            (0, 0)
        );
    }
}

#[test]
fn zones_outside_the_set_and_null_zones_are_pruned() {
    let mut zones: Vec<ArrayRef> =
        (0..100).map(|zone| Arc::new(Int64Array::from_iter_values(zone * 10..zone * 10 + 10)) as _).collect();
    zones.push(Arc::new(Int64Array::new_null(5)));
    let range = create_range(&zones[0], Excluded(Value::Int(19)), Excluded(Value::Int(40)));
    assert_eq!(count_matches(&zones, &range), (20, 2));
    let points = ValueSet::from_values(&ColumnType::Int64, [5, 995, 2000, 5].map(Value::Int)).unwrap();
    assert_eq!(count_matches(&zones, &points), (2, 2));
    assert_eq!(count_matches(&zones, &range.to_union(&points)), (22, 4));
    assert_eq!(count_matches(&zones, &range.to_complement().to_intersection(&points)), (2, 2));
    assert_eq!(count_matches(&zones, &range.to_intersection(&points)), (0, 0));
    assert_eq!(count_matches(&zones, &create_range(&zones[0], Unbounded, Unbounded)), (1000, 100));

    let (block, _) = write_block(&zones.iter().map(|array| vec![array.clone()]).collect::<Vec<_>>());
    let reader = DataBlockReader::from_block(&block).unwrap();
    let statistics = reader.get_zone_statistics(ColumnId(1)).unwrap().unwrap();
    assert!((0..zones.len()).filter(|zone| statistics.is_zone_contained(*zone, &range)).eq([2, 3]));
}

#[test]
fn unsigned_values_above_the_signed_range_keep_their_order() {
    let array: ArrayRef = Arc::new(UInt64Array::from(vec![0, 1 << 63, u64::MAX]));
    let set = create_range(&array, Excluded(Value::UInt(i64::MAX as u64)), Unbounded);
    assert_eq!(count_matches(&[array], &set), (2, 1));
}

#[test]
fn values_of_another_type_are_rejected() {
    let set = ValueSet::from_values(&ColumnType::Float64, [Value::Int(1)]);
    assert_eq!(set.unwrap_err().kind, ErrorKind::InvalidInput);
    let set = ValueSet::from_values(&ColumnType::UInt64, [Value::UInt(1)]).unwrap();
    assert_eq!(set.filter_array(&Int64Array::from(vec![1])).unwrap_err().kind, ErrorKind::InvalidInput);
    for (column_type, value) in [
        (ColumnType::Int8, Value::Int(128)),
        (ColumnType::Int64, Value::UInt(1)),
        (ColumnType::Float32, Value::Float(0.1)),
        (ColumnType::Decimal { precision: 2, scale: 0 }, Value::Decimal(100)),
        (ColumnType::String, Value::Bytes(vec![0xff])),
    ] {
        assert_eq!(build_array(&column_type, [Some(&value)]).unwrap_err().kind, ErrorKind::InvalidInput);
    }
}

#[test]
fn conversion_and_statistics_agree_with_the_order_of_values() {
    for (seed, column_type) in (0..400).zip(list_column_types().iter().cycle()) {
        let array = generate_array(&mut create_random(seed), column_type, 100);
        let get_values =
            |array: &ArrayRef| (0..100).map(|row| get_array_value(array, row).unwrap()).collect::<Vec<_>>();
        let values = get_values(&array);
        let rebuilt = build_array(column_type, values.iter().map(Option::as_ref)).unwrap();
        assert_eq!((rebuilt.data_type(), get_values(&rebuilt)), (array.data_type(), values.clone()));
        let expected = values.iter().flatten().min().cloned().zip(values.iter().flatten().max().cloned());
        assert_eq!(restow_format::find_min_max(&array).unwrap(), expected);
    }
}

#[test]
fn sorted_string_zones_are_pruned_as_their_bounds_say() {
    let strings = [
        [None, None],
        [None, Some("b")],
        [Some("b"), Some("d")],
        [Some("d"), Some("d")],
        [Some("f"), Some("h")],
    ];
    let zones = strings.map(|zone| vec![Arc::new(StringArray::from(zone.to_vec())) as ArrayRef]);
    let reader = DataBlockReader::from_block(&write_block(&zones).0).unwrap();
    let statistics = reader.get_zone_statistics(ColumnId(1)).unwrap().unwrap();
    let values = (b'a'..=b'i').map(|letter| Value::Bytes(vec![letter]));
    let bounds: Vec<_> =
        values.flat_map(|value| [Included(value.clone()), Excluded(value)]).chain([Unbounded]).collect();
    for (start, end) in bounds.iter().flat_map(|start| bounds.iter().map(move |end| (start, end))) {
        let range = create_range(&zones[0][0], start.clone(), end.clone());
        for set in [range.to_complement(), range] {
            let expected = (0..zones.len()).map(|zone| set.overlaps_bounds(&statistics.get_zone(zone)));
            assert!(statistics.find_overlapping_zones(&set).iter().eq(expected), "{set:?}");
        }
    }
}
