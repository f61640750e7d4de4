//! A manifest in flat arrays, in which excluding a block takes about a nanosecond.

use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use restow_format::{BlockKind, get_stored_key};
use restow_types::{BlockDescriptor, ColumnId, ColumnStatistics, Manifest, Value};

use crate::CompiledScan;
use crate::predicate::ColumnTest;

pub(crate) struct ManifestSummary {
    pub manifest: Arc<Manifest>,
    /// For each block, whether it is a data block.
    pub data_block_flags: Vec<bool>,
    pub data_block_count: usize,
    /// For each block, whether the manifest has its bounds: it is a data block or an index part.
    pub bounded_block_flags: Vec<bool>,
    /// For each block, its rows if the manifest has its bounds, and otherwise 0.
    pub row_counts: Vec<u64>,
    /// Covering indexes first, and otherwise in the order of the manifest.
    pub indexes: Vec<IndexSummary>,
    /// By column id, then by block.
    bounds: Vec<OnceLock<Box<[KeyRange]>>>,
}

/// A secondary or covering index block, with its parts.
pub(crate) struct IndexSummary {
    /// The position in the manifest.
    pub position: usize,
    pub part_positions: Vec<usize>,
    /// For a hash index, the bounds of the hashes in each part.
    pub hash_bounds: Vec<ColumnStatistics>,
    pub kind: BlockKind,
    /// The stored key.
    pub key: ColumnId,
    /// The covered blocks that are in the manifest. Entries of other blocks are ignored (invariant I3).
    pub sources: Vec<SourceBlock>,
}

#[derive(Clone, Copy)]
pub(crate) struct SourceBlock {
    /// The number by which entries name the block.
    pub source_index: u32,
    /// The position in the manifest.
    pub position: u32,
}

/// An inclusive range of [`Value::get_coarse_key`].
#[derive(Clone, Copy)]
pub(crate) struct KeyRange {
    pub min: i64,
    pub max: i64,
}

fn has_exact_key(value: &Value) -> bool {
    !matches!(value, Value::Decimal(_) | Value::Bytes(_))
}

impl KeyRange {
    const EMPTY: Self = Self { min: i64::MAX, max: i64::MIN };
    const FULL: Self = Self { min: i64::MIN, max: i64::MAX };

    pub fn from_statistics(statistics: &ColumnStatistics) -> Self {
        let Some(min) = &statistics.min else { return Self::EMPTY };
        Self {
            min: min.get_coarse_key(),
            max: statistics.max.as_ref().map_or(i64::MAX, Value::get_coarse_key),
        }
    }

    /// Returns true if `test` has one range, and a block's bounds decide it.
    pub fn is_single_range(test: &ColumnTest) -> bool {
        Self::from_test(test).is_some()
            && matches!(test.set.get_ranges(), [range] if *range != (Bound::Unbounded, Bound::Unbounded))
    }

    /// Returns true if a block's statistics exclude no more than [`Self::from_test`] does.
    pub fn is_sufficient(test: &ColumnTest) -> bool {
        let is_exact = |bound: &Bound<Value>| match bound {
            Bound::Included(value) | Bound::Excluded(value) => has_exact_key(value),
            Bound::Unbounded => true,
        };
        Self::is_single_range(test)
            && test.set.get_ranges().iter().all(|it| is_exact(&it.0) && is_exact(&it.1))
    }

    /// Returns a range that has every value that passes `test`, or `None` if block bounds cannot decide it.
    pub fn from_test(test: &ColumnTest) -> Option<Self> {
        if test.matches_null || test.column == ColumnId::ROW_ID {
            return None;
        }
        let get_key = |bound: &Bound<Value>, unbounded_key, inward| match bound {
            Bound::Excluded(value) if has_exact_key(value) => value.get_coarse_key().saturating_add(inward),
            Bound::Included(value) | Bound::Excluded(value) => value.get_coarse_key(),
            Bound::Unbounded => unbounded_key,
        };
        let ranges = test.set.get_ranges();
        let hull = ranges.first().zip(ranges.last());
        Some(hull.map_or(Self::EMPTY, |(first, last)| Self {
            min: get_key(&first.0, i64::MIN, 1),
            max: get_key(&last.1, i64::MAX, -1),
        }))
    }
}

impl ManifestSummary {
    pub fn new(manifest: Arc<Manifest>) -> Self {
        let data_block_flags: Vec<bool> =
            manifest.blocks.iter().map(|block| block.as_data().is_some()).collect();
        let bounded_block_flags =
            manifest.blocks.iter().map(|block| block.get_statistics().is_some()).collect();
        let mut indexes: Vec<IndexSummary> = Vec::new();
        for (position, block) in manifest.blocks.iter().enumerate() {
            if let Some(part) = block.as_index_part()
                && let Some(index) =
                    indexes.iter_mut().rfind(|index| manifest.blocks[index.position].id == part.root)
            {
                index.part_positions.push(position);
                if index.key.get_hashed_column().is_some() {
                    let bounds = part.statistics.get_column(index.key).as_deref().cloned();
                    let row_count = part.statistics.row_count;
                    index.hash_bounds.push(bounds.unwrap_or_else(|| ColumnStatistics::for_nulls(row_count)));
                }
            }
            let Some(index) = block.as_index() else { continue };
            let Some((kind, key)) = get_stored_key(&index.definition) else { continue };
            let find_source = |(id, source_index)| {
                let position = manifest.blocks.binary_search_by_key(id, |block| block.id).ok()?;
                data_block_flags[position].then_some(SourceBlock { source_index, position: position as u32 })
            };
            let sources = index.covered_blocks.iter().zip(0..).filter_map(find_source).collect();
            indexes.push(IndexSummary {
                position,
                part_positions: Vec::new(),
                hash_bounds: Vec::new(),
                kind,
                key,
                sources,
            });
        }
        indexes.sort_by_key(|index| index.kind != BlockKind::CoveringIndex);
        let last_columns = manifest
            .iter_data_blocks()
            .filter_map(|(_, data)| data.statistics.columns.iter_ids().next_back());
        let column_id_count = last_columns.map(|id| id.0 as usize + 1).max().unwrap_or(0);
        let bounds = (0..column_id_count).map(|_| OnceLock::new()).collect();
        let data_block_count = manifest.iter_data_blocks().count();
        let row_counts =
            manifest.blocks.iter().map(|block| block.get_statistics().map_or(0, |it| it.row_count)).collect();
        Self {
            manifest,
            data_block_flags,
            data_block_count,
            bounded_block_flags,
            row_counts,
            indexes,
            bounds,
        }
    }

    /// Returns whether the statistics of the block at `position`, which [`Self::exclude_blocks`] has kept, may
    /// exclude it. Reading them misses the CPU's caches several times.
    pub fn needs_exact_test(&self, scan: &CompiledScan, position: usize) -> bool {
        let is_tie = |(column, range): &(ColumnId, KeyRange)| {
            let bounds = self.bounds.get(column.0 as usize).and_then(OnceLock::get);
            bounds.is_none_or(|it| it[position].min >= range.max || it[position].max <= range.min)
        };
        !scan.are_key_ranges_sufficient && (!scan.are_single_ranges || scan.key_ranges.iter().any(is_tie))
    }

    /// Clears the flag of each block that has no value of `column` in `range`.
    pub fn exclude_blocks(&self, column: ColumnId, range: KeyRange, flags: &mut [bool]) {
        let Some(bounds) = self.bounds.get(column.0 as usize) else { return flags.fill(false) };
        let bounds = bounds.get_or_init(|| {
            let get_range = |block: &Arc<BlockDescriptor>| {
                // A data block that lacks a column has nulls in it, but an index part says nothing about it.
                let absent_range = if block.as_data().is_some() { KeyRange::EMPTY } else { KeyRange::FULL };
                let statistics = block.get_statistics().and_then(|statistics| statistics.get_column(column));
                statistics.as_deref().map_or(absent_range, KeyRange::from_statistics)
            };
            self.manifest.blocks.iter().map(get_range).collect()
        });
        for (flag, bounds) in flags.iter_mut().zip(bounds) {
            *flag &= (bounds.min <= range.max) & (bounds.max >= range.min);
        }
    }
}
