//! The statistics of many columns, in a compact form that equal lists share.
//!
//! A node holds such a list for each block, for each container, and again in the table log.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ColumnId, ColumnStatistics, ContentHash, Value, serialize};

/// A shorter list stays decoded, which is faster to read.
const MIN_ENCODED_COLUMN_COUNT: usize = 64;

static ENCODED_LISTS: Mutex<BTreeMap<ContentHash, Weak<EncodedList>>> = Mutex::new(BTreeMap::new());

/// It serializes, compares and hashes as a `Vec<(ColumnId, ColumnStatistics)>` does, in either form.
#[derive(Clone)]
pub struct ColumnStatisticsList(Form);

#[derive(Clone)]
enum Form {
    Decoded(Vec<(ColumnId, ColumnStatistics)>),
    Encoded(Arc<EncodedList>),
}

struct EncodedList {
    /// The key in [`ENCODED_LISTS`].
    hash: ContentHash,
    /// The offset of each column's statistics in `bytes`.
    offsets: Box<[(ColumnId, u32)]>,
    bytes: Box<[u8]>,
}

/// Has the encoding of [`Value`], and decodes its bytes with one copy.
#[derive(Deserialize)]
enum BorrowedValue<'a> {
    Boolean(bool),
    Int(i64),
    UInt(u64),
    Float(f64),
    Decimal(i128),
    Bytes(&'a [u8]),
}

impl From<BorrowedValue<'_>> for Value {
    fn from(value: BorrowedValue) -> Self {
        match value {
            BorrowedValue::Boolean(value) => Self::Boolean(value),
            BorrowedValue::Int(value) => Self::Int(value),
            BorrowedValue::UInt(value) => Self::UInt(value),
            BorrowedValue::Float(value) => Self::Float(value),
            BorrowedValue::Decimal(value) => Self::Decimal(value),
            BorrowedValue::Bytes(bytes) => Self::Bytes(bytes.to_vec()),
        }
    }
}

impl EncodedList {
    /// Returns the existing list if one has the same bytes.
    fn encode_columns(columns: &[(ColumnId, ColumnStatistics)]) -> Option<Arc<Self>> {
        let mut offsets = Vec::with_capacity(columns.len());
        let mut bytes = Vec::new();
        for (id, column) in columns {
            offsets.push((*id, u32::try_from(bytes.len()).ok()?));
            bytes = postcard::to_extend(column, bytes).ok()?;
        }
        let hash =
            ContentHash(blake3::Hasher::new().update(&serialize(&offsets)).update(&bytes).finalize().into());
        let mut lists = ENCODED_LISTS.lock().unwrap_or_else(PoisonError::into_inner);
        let slot = lists.entry(hash).or_default();
        slot.upgrade().or_else(|| {
            // Shrinking the vector in place could keep its spare capacity.
            let list = Arc::new(Self { hash, offsets: offsets.into(), bytes: bytes.as_slice().into() });
            *slot = Arc::downgrade(&list);
            Some(list)
        })
    }

    fn decode_column(&self, index: usize) -> ColumnStatistics {
        let bytes = &self.bytes[self.offsets[index].1 as usize..];
        let (null_count, min, max): (u64, Option<BorrowedValue>, Option<BorrowedValue>) =
            postcard::from_bytes(bytes).expect("`encode_columns` wrote these bytes");
        ColumnStatistics { null_count, min: min.map(Value::from), max: max.map(Value::from) }
    }
}

impl Drop for EncodedList {
    fn drop(&mut self) {
        let mut lists = ENCODED_LISTS.lock().unwrap_or_else(PoisonError::into_inner);
        // An equal list may have taken the entry already.
        if lists.get(&self.hash).is_some_and(|list| list.strong_count() == 0) {
            lists.remove(&self.hash);
        }
    }
}

impl ColumnStatisticsList {
    pub fn len(&self) -> usize {
        match &self.0 {
            Form::Decoded(columns) => columns.len(),
            Form::Encoded(list) => list.offsets.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter_ids(&self) -> impl DoubleEndedIterator<Item = ColumnId> {
        (0..self.len()).map(|index| match &self.0 {
            Form::Decoded(columns) => columns[index].0,
            Form::Encoded(list) => list.offsets[index].0,
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (ColumnId, Cow<'_, ColumnStatistics>)> {
        self.iter_ids().enumerate().map(|(index, id)| (id, self.get_statistics(index)))
    }

    fn get_statistics(&self, index: usize) -> Cow<'_, ColumnStatistics> {
        match &self.0 {
            Form::Decoded(columns) => Cow::Borrowed(&columns[index].1),
            Form::Encoded(list) => Cow::Owned(list.decode_column(index)),
        }
    }

    /// The list must be sorted by id.
    #[inline]
    pub(crate) fn find_column(&self, column: ColumnId) -> Option<Cow<'_, ColumnStatistics>> {
        let index = match &self.0 {
            Form::Decoded(columns) => columns.binary_search_by_key(&column, |(id, _)| *id),
            Form::Encoded(list) => list.offsets.binary_search_by_key(&column, |(id, _)| *id),
        };
        Some(self.get_statistics(index.ok()?))
    }

    pub fn into_vec(self) -> Vec<(ColumnId, ColumnStatistics)> {
        match self.0 {
            Form::Decoded(columns) => columns,
            Form::Encoded(_) => self.iter().map(|(id, column)| (id, column.into_owned())).collect(),
        }
    }

    /// Call it on a list that stays in memory. A deserialized list is compact already.
    pub fn compact(&mut self) {
        if let Form::Decoded(columns) = &self.0
            && columns.len() >= MIN_ENCODED_COLUMN_COUNT
            && let Some(list) = EncodedList::encode_columns(columns)
        {
            self.0 = Form::Encoded(list);
        }
    }
}

impl Default for ColumnStatisticsList {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl From<Vec<(ColumnId, ColumnStatistics)>> for ColumnStatisticsList {
    fn from(columns: Vec<(ColumnId, ColumnStatistics)>) -> Self {
        Self(Form::Decoded(columns))
    }
}

impl FromIterator<(ColumnId, ColumnStatistics)> for ColumnStatisticsList {
    fn from_iter<I: IntoIterator<Item = (ColumnId, ColumnStatistics)>>(columns: I) -> Self {
        Vec::from_iter(columns).into()
    }
}

impl PartialEq for ColumnStatisticsList {
    fn eq(&self, other: &Self) -> bool {
        matches!((&self.0, &other.0), (Form::Encoded(left), Form::Encoded(right)) if Arc::ptr_eq(left, right))
            || self.iter().eq(other.iter())
    }
}

impl Eq for ColumnStatisticsList {}

impl Hash for ColumnStatisticsList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len().hash(state);
        self.iter().for_each(|entry| entry.hash(state));
    }
}

impl fmt::Debug for ColumnStatisticsList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for ColumnStatisticsList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for ColumnStatisticsList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut list = Self::from(Vec::deserialize(deserializer)?);
        list.compact();
        Ok(list)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::deserialize;

    fn create_columns(null_count: u64) -> Vec<(ColumnId, ColumnStatistics)> {
        let values = [
            Some(Value::Boolean(true)),
            Some(Value::Int(i64::MIN)),
            Some(Value::UInt(u64::MAX)),
            Some(Value::Float(-0.0)),
            Some(Value::Float(-f64::NAN)),
            Some(Value::Decimal(i128::MIN)),
            Some(Value::Bytes(Vec::new())),
            Some(Value::Bytes(vec![0xff; 200])),
            None,
        ];
        let pairs = values.iter().flat_map(|min| values.iter().map(move |max| (min.clone(), max.clone())));
        let create_column = |(id, (min, max))| (ColumnId(id), ColumnStatistics { null_count, min, max });
        (1..).step_by(2).zip(pairs).map(create_column).collect()
    }

    fn get_encoded_list(list: &ColumnStatisticsList) -> &Arc<EncodedList> {
        let Form::Encoded(encoded) = &list.0 else { panic!("the list is decoded") };
        encoded
    }

    #[test]
    fn an_encoded_list_has_the_values_and_the_bytes_of_a_vector() {
        let columns = create_columns(u64::MAX);
        let bytes = serialize(&columns);
        let list: ColumnStatisticsList = deserialize(&bytes).unwrap();
        assert_eq!(get_encoded_list(&list).offsets.len(), columns.len());
        assert_eq!(serialize(&list), bytes);
        for (id, column) in &columns {
            assert_eq!(list.find_column(*id).as_deref(), Some(column));
            assert_eq!(list.find_column(ColumnId(id.0 + 1)), None);
        }
        assert_eq!(list, columns.clone().into());
        assert_eq!(serialize(&list.into_vec()), bytes);
    }

    #[test]
    fn only_equal_lists_share_their_bytes_until_the_last_is_dropped() {
        let mut renumbered = create_columns(7);
        renumbered[0].0 = ColumnId(0);
        let lists = [create_columns(7), create_columns(7), create_columns(8), renumbered]
            .map(|columns| deserialize::<ColumnStatisticsList>(&serialize(&columns)).unwrap());
        let is_shared =
            lists.each_ref().map(|it| Arc::ptr_eq(get_encoded_list(it), get_encoded_list(&lists[0])));
        assert_eq!(is_shared, [true, true, false, false]);
        let hash = get_encoded_list(&lists[0]).hash;
        drop(lists);
        assert!(!ENCODED_LISTS.lock().unwrap().contains_key(&hash));
    }
}
