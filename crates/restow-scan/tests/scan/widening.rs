//! Keys and extremes are narrow until a value needs more bits, and keep their groups then.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use restow_scan::{Accumulator, AggregateFunction, GroupTable, WorkBudget};
use restow_types::ColumnType;

fn create_array(values: impl IntoIterator<Item = Option<i64>>) -> ArrayRef {
    Arc::new(Int64Array::from_iter(values))
}

#[test]
fn a_late_null_key_differs_from_zero() {
    // The steps give a dense index, a cache by the low bits, and only a hash table.
    for step in [1, 4097 << 8 | 1, 1 << 12] {
        let mut table = GroupTable::new(&[ColumnType::Int64]);
        let keys = (0..1000).map(|index| Some(index * step));
        table.add_rows(&[create_array(keys.clone())]).unwrap();
        let probe = [create_array([None, Some(0), Some(999 * step), Some(-1)])];
        assert_eq!(table.find_groups(&probe).unwrap(), [u32::MAX, 0, 999, u32::MAX]);
        assert_eq!(table.add_rows(&probe).unwrap().unwrap(), [1000, 0, 999, 1001]);
        assert_eq!(table.find_groups(&probe).unwrap(), [1000, 0, 999, 1001]);
        let expected = create_array(keys.chain([None, Some(-1)]));
        assert_eq!(table.into_key_arrays(&WorkBudget::unlimited()).unwrap(), [expected]);
    }
}

#[test]
fn a_late_value_at_the_end_of_its_type_is_not_null() {
    for (function, last_value) in [(AggregateFunction::Min, i64::MAX), (AggregateFunction::Max, i64::MIN)] {
        let mut accumulator = Accumulator::new(function, &ColumnType::Int64).unwrap();
        accumulator.update(&create_array([Some(-5), None, Some(5)]), Some(&[0, 1, 2]), 3).unwrap();
        accumulator.update(&create_array([Some(last_value); 2]), Some(&[0, 3]), 5).unwrap();
        let expected = create_array([Some(-5), None, Some(5), Some(last_value), None]);
        assert_eq!(&accumulator.take_results(5).unwrap(), &expected);
    }
}
