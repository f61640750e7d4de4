//! The rows of the test table, and the meaning of each query over them.

use serde::{Deserialize, Serialize};

pub const KEY_COUNT: i64 = 2000;
pub const TOP_ROW_COUNT: usize = 10;
/// Stands for a null in [`hash_cells`].
pub const NULL_CELL: u64 = 0x6e75_6c6c_6e75_6c6c;
const CATEGORY_COUNT: usize = 8;
const PAYLOAD_BYTES: usize = 64;

/// The fields are the table's columns, in order.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub batch: i64,
    pub position: i64,
    /// Distinct in every row.
    pub value: i64,
    pub key: Option<i64>,
    pub category: i64,
    /// A multiple of 1/64, so that sums are exact in any order.
    pub x: f64,
    pub y: f64,
    /// ASCII text.
    pub payload: [u8; PAYLOAD_BYTES],
}

/// The finalizer of SplitMix64, a bijection.
fn mix_bits(bits: u64) -> u64 {
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Hashes one row of a result. A cell is an integer's or a float's bits, [`hash_text`] or [`NULL_CELL`].
pub fn hash_cells(cells: impl IntoIterator<Item = u64>) -> u64 {
    cells.into_iter().fold(1, |hash, cell| mix_bits(hash ^ cell).wrapping_add(1))
}

pub fn hash_text(text: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(text)
}

impl Row {
    pub fn generate(batch: u64, position: u64) -> Self {
        let value = mix_bits(batch << 32 | position);
        let bits = mix_bits(value ^ 1);
        let mut payload = [0; PAYLOAD_BYTES];
        for (index, chunk) in payload.chunks_mut(8).enumerate() {
            let letters = mix_bits(bits.wrapping_add(index as u64)) & 0x0707_0707_0707_0707;
            chunk.copy_from_slice(&(letters + u64::from_le_bytes([b'a'; 8])).to_le_bytes());
        }
        Self {
            batch: batch as i64,
            position: position as i64,
            value: value as i64,
            key: (bits & 0xff != 0).then_some((bits >> 8 & 0xffff) as i64 % KEY_COUNT),
            category: (bits >> 24) as i64 % CATEGORY_COUNT as i64,
            x: ((bits >> 28 & 0xffff) % (360 * 64)) as f64 / 64.0 - 180.0,
            y: ((bits >> 44) % (180 * 64)) as f64 / 64.0 - 90.0,
            payload,
        }
    }
}

/// Ranges include both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Filter {
    All,
    Key(i64),
    KeyIsNull,
    Value(i64),
    KeyRange(i64, i64),
    BatchRange(i64, i64),
    Region {
        x: (i32, i32),
        y: (i32, i32),
    },
    Position(i64),
    Area {
        max_position: i64,
        values: (i64, i64),
    },
    /// A filter program keeps `x > min_x`, beside a range of `y`.
    Program {
        min_x: i32,
        y: (i32, i32),
    },
    /// A slow filter program keeps the first `row_count` rows of `batch`.
    SlowProgram {
        batch: i64,
        row_count: i64,
    },
}

impl Filter {
    pub(super) fn matches_row(&self, row: &Row) -> bool {
        let is_within = |value, (min, max): (i32, i32)| f64::from(min) <= value && value <= f64::from(max);
        match *self {
            Self::All => true,
            Self::Key(key) => row.key == Some(key),
            Self::Value(value) => row.value == value,
            Self::KeyIsNull => row.key.is_none(),
            Self::KeyRange(min, max) => row.key.is_some_and(|key| (min..=max).contains(&key)),
            Self::BatchRange(min, max) => (min..=max).contains(&row.batch),
            Self::Region { x, y } => is_within(row.x, x) && is_within(row.y, y),
            Self::Position(position) => row.position == position,
            Self::Area { max_position, values: (min, max) } => {
                row.position <= max_position && (min..=max).contains(&row.value)
            }
            Self::Program { min_x, y } => row.x > f64::from(min_x) && is_within(row.y, y),
            Self::SlowProgram { batch, row_count } => row.batch == batch && row.position < row_count,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Output {
    /// Every column, with `_row_id` beside them.
    Rows,
    /// `key, value`, which a covering index can answer alone.
    Keys,
    Count,
    /// The count of a `UNION ALL` of two equal scans.
    UnionCount,
    /// `category, count(*), sum(position), sum(x), max(value)` for each category.
    Groups,
    /// The same as `Groups`, from a window, a join and two groupings.
    StagedGroups,
    /// The same, with windows over all rows.
    RankedGroups,
    /// The [`TOP_ROW_COUNT`] greatest `value`s, each followed by its index in the result.
    Top,
}

/// A result, reduced to what does not depend on the order of its rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub row_count: u64,
    /// The wrapping sum of each row's [`hash_cells`].
    pub checksum: u64,
}

impl Answer {
    pub fn add_row(&mut self, hash: u64) {
        self.row_count += 1;
        self.checksum = self.checksum.wrapping_add(hash);
    }

    fn from_rows<const N: usize>(rows: impl IntoIterator<Item = [u64; N]>) -> Self {
        let mut answer = Self::default();
        rows.into_iter().for_each(|cells| answer.add_row(hash_cells(cells)));
        answer
    }
}

#[derive(Clone, Copy, Default)]
struct Group {
    row_count: u64,
    position_sum: i64,
    x_sum: f64,
    max_value: Option<i64>,
}

/// The answer of every [`Output`] over the rows added so far.
#[derive(Clone, Default)]
pub(super) struct ExpectedAnswers {
    rows: Answer,
    keys: Answer,
    groups: [Group; CATEGORY_COUNT],
    /// Descending.
    top_values: Vec<i64>,
}

impl ExpectedAnswers {
    pub fn add_row(&mut self, row: &Row) {
        let key = row.key.map_or(NULL_CELL, |key| key as u64);
        let value = row.value as u64;
        let integers = [row.batch as u64, row.position as u64, value, key, row.category as u64];
        let other_cells = [row.x.to_bits(), row.y.to_bits(), hash_text(&row.payload)];
        self.rows.add_row(hash_cells(integers.into_iter().chain(other_cells)));
        self.keys.add_row(hash_cells([key, value]));
        let group = &mut self.groups[row.category as usize];
        group.row_count += 1;
        group.position_sum += row.position;
        group.x_sum += row.x;
        group.max_value = group.max_value.max(Some(row.value));
        let index = self.top_values.partition_point(|value| *value > row.value);
        if index < TOP_ROW_COUNT {
            self.top_values.insert(index, row.value);
            self.top_values.truncate(TOP_ROW_COUNT);
        }
    }

    pub fn get_answer(&self, output: Output) -> Answer {
        match output {
            Output::Rows => self.rows,
            Output::Keys => self.keys,
            Output::Count => Answer::from_rows([[self.rows.row_count]]),
            Output::UnionCount => Answer::from_rows([[2 * self.rows.row_count]]),
            Output::Groups | Output::StagedGroups | Output::RankedGroups => {
                Answer::from_rows((0..).zip(&self.groups).filter_map(|(category, group)| {
                    let Group { row_count, position_sum, x_sum, max_value } = *group;
                    Some([category, row_count, position_sum as u64, x_sum.to_bits(), max_value? as u64])
                }))
            }
            Output::Top => {
                Answer::from_rows((0..).zip(&self.top_values).map(|(index, value)| [*value as u64, index]))
            }
        }
    }
}
