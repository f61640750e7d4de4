//! The frame of each row of whole, sorted partitions.

use std::ops::Range;

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};

use crate::general::time_shifts::measure_interval;

#[derive(Clone, Copy)]
enum Bound {
    /// The distance in rows from the current row or, outside a `ROWS` frame, from its peers.
    Rows(i64),
    /// The distance from the current value of the sort key, in the direction of the sort.
    Values(i64),
}

#[derive(Clone, Copy)]
pub(super) struct Frame {
    start: Bound,
    end: Bound,
    /// Whether rows that are equal in the sort keys have one frame.
    pub has_peers: bool,
}

/// Returns `offset` in the unit of the values of `key_type`, if that does not depend on the value.
fn convert_offset(offset: &ScalarValue, key_type: &DataType) -> Option<i64> {
    match key_type.is_signed_integer() && offset.data_type().is_signed_integer() {
        true => offset.cast_to(&DataType::Int64).ok()?.try_into().ok(),
        false => measure_interval(offset, key_type),
    }
}

impl Frame {
    /// `key_type` is that of the only sort key. Returns `None` for a frame that only DataFusion computes.
    pub fn new(frame: &WindowFrame, key_type: Option<&DataType>) -> Option<Self> {
        let convert_bound = |bound: &WindowFrameBound| {
            let (offset, sign) = match bound {
                WindowFrameBound::CurrentRow => return Some(Bound::Rows(0)),
                WindowFrameBound::Preceding(offset) => (offset, -1),
                WindowFrameBound::Following(offset) => (offset, 1),
            };
            Some(match (offset, frame.units) {
                _ if offset.is_null() => Bound::Rows(sign * i64::from(u32::MAX)),
                (ScalarValue::UInt64(Some(count)), WindowFrameUnits::Rows) => {
                    Bound::Rows(sign * (*count).min(u32::MAX.into()) as i64)
                }
                (_, WindowFrameUnits::Range) => {
                    Bound::Values(sign * convert_offset(offset, key_type?).filter(|offset| *offset >= 0)?)
                }
                _ => return None,
            })
        };
        Some(Self {
            start: convert_bound(&frame.start_bound)?,
            end: convert_bound(&frame.end_bound)?,
            has_peers: frame.units != WindowFrameUnits::Rows,
        })
    }

    pub fn reads_key(&self) -> bool {
        [self.start, self.end].iter().any(|bound| matches!(bound, Bound::Values(_)))
    }

    /// `peers` tile the partitions. `key` has the values of the sort key and whether it descends, if [`Self::reads_key`].
    pub fn list_frames(
        &self,
        partitions: &[Range<usize>],
        peers: impl Iterator<Item = Range<usize>>,
        key: Option<(&dyn Array, bool)>,
    ) -> Result<Vec<Range<u32>>> {
        let sign = if key.is_some_and(|(_, is_descending)| is_descending) { -1 } else { 1 };
        let key = key.map(|(values, _)| cast(values, &DataType::Int64)).transpose()?;
        let key = key.as_ref().map(|values| values.as_primitive::<Int64Type>());
        let get_value =
            |row: usize| key.filter(|it| it.is_valid(row)).map(|it| sign * i128::from(it.value(row)));
        let mut frames = Vec::with_capacity(partitions.last().map_or(0, |last| last.end));
        let mut peers = peers.peekable();
        for partition in partitions {
            // Those of the start and the end. They only advance, and never pass a null.
            let mut cursors = [None; 2];
            while let Some(current) = peers.next_if(|current| current.end <= partition.end) {
                let mut find_row = |bound: Bound, is_end: bool| {
                    let peer_row = if is_end { current.end } else { current.start };
                    match bound {
                        Bound::Rows(distance) => (peer_row as i64 + distance)
                            .clamp(partition.start as i64, partition.end as i64)
                            as u32,
                        Bound::Values(distance) => {
                            let Some(value) = get_value(current.start) else { return peer_row as u32 };
                            let limit = value + i128::from(distance) + i128::from(is_end);
                            let row = cursors[usize::from(is_end)].get_or_insert(current.start);
                            while *row < partition.end && get_value(*row).is_some_and(|value| value < limit) {
                                *row += 1;
                            }
                            *row as u32
                        }
                    }
                };
                let start = find_row(self.start, false);
                frames.resize(current.end, start..find_row(self.end, true).max(start));
            }
        }
        Ok(frames)
    }
}
