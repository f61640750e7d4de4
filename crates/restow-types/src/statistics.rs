//! Column bounds and null counts of a zone, a block or a container.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{ColumnId, ColumnStatisticsList, Value};

/// What is known about one column over a set of rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnStatistics {
    pub null_count: u64,
    /// No non-null value is below this bound. `None` means that every value is null.
    pub min: Option<Value>,
    /// No non-null value is above this bound. With `min` present, `None` means unbounded: a truncated
    /// binary value can lack an upper bound.
    pub max: Option<Value>,
}

impl ColumnStatistics {
    pub fn for_nulls(null_count: u64) -> Self {
        Self { null_count, min: None, max: None }
    }

    /// Widens `self` to describe the rows of `other` too.
    pub fn merge(&mut self, other: &Self) {
        self.null_count += other.null_count;
        if other.min.is_none() {
            return;
        }
        if self.min.is_none() {
            self.min.clone_from(&other.min);
            self.max.clone_from(&other.max);
            return;
        }
        if other.min < self.min {
            self.min.clone_from(&other.min);
        }
        if self.max.is_some() && (other.max.is_none() || other.max > self.max) {
            self.max.clone_from(&other.max);
        }
    }
}

/// The statistics of every stored column over a set of rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Statistics {
    pub row_count: u64,
    /// Sorted by id. A column that is absent was added after the rows were written, so it is all null.
    /// [`ColumnId::ROW_ID`] is never listed.
    pub columns: ColumnStatisticsList,
}

impl Statistics {
    /// Returns `None` for a column that the rows do not store, whose values are all null.
    pub fn get_column(&self, column: ColumnId) -> Option<Cow<'_, ColumnStatistics>> {
        self.columns.find_column(column)
    }

    /// Widens `self` to describe the rows of `other` too.
    pub fn merge(&mut self, other: &Self) {
        let mut columns = std::mem::take(&mut self.columns).into_vec();
        for id in other.columns.iter_ids() {
            if let Err(index) = columns.binary_search_by_key(&id, |(id, _)| *id) {
                columns.insert(index, (id, ColumnStatistics::for_nulls(self.row_count)));
            }
        }
        for (id, column) in &mut columns {
            column.merge(
                &other.get_column(*id).unwrap_or(Cow::Owned(ColumnStatistics::for_nulls(other.row_count))),
            );
        }
        self.columns = columns.into();
        self.row_count += other.row_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_statistics(row_count: u64, column: u32, min: i64, max: Option<i64>) -> Statistics {
        let bounds = ColumnStatistics { null_count: 0, min: Some(Value::Int(min)), max: max.map(Value::Int) };
        Statistics { row_count, columns: vec![(ColumnId(column), bounds)].into() }
    }

    #[test]
    fn merge_counts_an_absent_column_as_nulls() {
        let mut merged = create_statistics(10, 2, 1, Some(5));
        merged.merge(&create_statistics(3, 1, 7, Some(9)));
        assert_eq!(merged.row_count, 13);
        assert_eq!(merged.get_column(ColumnId(1)).unwrap().null_count, 10);
        assert_eq!(merged.get_column(ColumnId(2)).unwrap().null_count, 3);
        assert_eq!(merged.get_column(ColumnId(1)).unwrap().max, Some(Value::Int(9)));
    }

    #[test]
    fn merge_keeps_an_unbounded_maximum() {
        let mut merged = create_statistics(1, 1, 4, Some(5));
        merged.merge(&create_statistics(1, 1, 6, None));
        merged.merge(&create_statistics(1, 1, 2, Some(9)));
        assert_eq!(merged, create_statistics(3, 1, 2, None));
    }
}
