//! The ids of deleted rows: as blocks, and as the set that scans subtract.

mod block_rows;
mod deleted_rows;
mod paged_rows;

use std::collections::BTreeMap;

use restow_types::{ContainerId, Error, MAX_CONTAINER_ROWS, Result};

pub use self::deleted_rows::DeletedRows;
use crate::envelope::get_footer;
use crate::{BlockBuilder, BlockKind, EncodedBlock};

/// `_row_id`s.
pub type RowIdBitmap = roaring::RoaringTreemap;

/// Bounds the work that one block causes on every node. An id takes at most 22 bytes.
pub const MAX_DELETION_BLOCK_ROWS: u64 = 1 << 21;

/// Returns blocks that together have `row_ids`. Each has only a footer, in the portable format of Roaring bitmaps.
pub fn encode_deletion_blocks(mut row_ids: RowIdBitmap) -> Result<Vec<EncodedBlock>> {
    let mut blocks = Vec::new();
    while !row_ids.is_empty() {
        let mut part = match row_ids.select(MAX_DELETION_BLOCK_ROWS) {
            Some(end) => {
                let part = RowIdBitmap::from_iter(row_ids.iter().take(MAX_DELETION_BLOCK_ROWS as usize));
                row_ids.remove_range(..end);
                part
            }
            None => std::mem::take(&mut row_ids),
        };
        part.optimize();
        let mut footer = Vec::with_capacity(part.serialized_size());
        part.serialize_into(&mut footer).map_err(Error::internal)?;
        blocks.push(BlockBuilder::new(BlockKind::Deletions).finish(&footer)?);
    }
    Ok(blocks)
}

/// Decodes a whole block, which may be untrusted.
pub fn decode_deletion_block(bytes: &[u8]) -> Result<RowIdBitmap> {
    let mut footer = get_footer(bytes, BlockKind::Deletions)?;
    let row_ids = RowIdBitmap::deserialize_from(&mut footer).map_err(|error| {
        Error::invalid_input(format!("the deletion block has an invalid bitmap: {error}"))
    })?;
    let row_count = row_ids.len();
    if !footer.is_empty()
        || !(1..=MAX_DELETION_BLOCK_ROWS).contains(&row_count)
        || row_ids.max() > Some(i64::MAX as u64)
    {
        return Err(Error::invalid_input(format!(
            "the deletion block has {row_count} row ids; it must have from 1 to {MAX_DELETION_BLOCK_ROWS}, none of them \
             negative, and no other bytes"
        )));
    }
    Ok(row_ids)
}

/// Returns the greatest of `row_ids` in each container that has one.
pub fn list_last_row_ids(row_ids: &RowIdBitmap) -> BTreeMap<ContainerId, u64> {
    let last_ids =
        row_ids.bitmaps().filter_map(|(high, low)| Some(u64::from(high) << 32 | u64::from(low.max()?)));
    last_ids.map(|row_id| (ContainerId((row_id / MAX_CONTAINER_ROWS) as u32), row_id)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_row_ids_take_several_blocks_and_decode_unchanged() {
        let mut row_ids = RowIdBitmap::from_iter([3, 7 * MAX_CONTAINER_ROWS + 5]);
        row_ids.insert_range(MAX_CONTAINER_ROWS..MAX_CONTAINER_ROWS + MAX_DELETION_BLOCK_ROWS);
        let blocks = encode_deletion_blocks(row_ids.clone()).unwrap();
        let [first, second] = [0, 1].map(|index| decode_deletion_block(&blocks[index].bytes).unwrap());
        assert_eq!((blocks.len(), second.len()), (2, 2));
        assert_eq!(first | second, row_ids);
        assert!(list_last_row_ids(&row_ids).keys().eq(&[0, 1, 7].map(ContainerId)));
    }

    #[test]
    fn an_invalid_block_is_rejected() {
        let serialize_range = |range| {
            let mut row_ids = RowIdBitmap::new();
            row_ids.insert_range::<std::ops::Range<u64>>(range);
            let mut footer = Vec::new();
            row_ids.serialize_into(&mut footer).unwrap();
            footer
        };
        let footers = [
            serialize_range(0..0),
            serialize_range(0..MAX_DELETION_BLOCK_ROWS + 1),
            serialize_range(u64::MAX - 1..u64::MAX),
            [serialize_range(0..1), vec![0]].concat(),
            vec![1; 40],
        ];
        for footer in footers {
            decode_deletion_block(&BlockBuilder::new(BlockKind::Deletions).finish(&footer).unwrap().bytes)
                .unwrap_err();
        }
    }
}
