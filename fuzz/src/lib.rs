//! What the fuzz targets share: an honest block, and edits to it.

#[path = "../../crates/restow-format/tests/data_blocks/consistency.rs"]
pub mod consistency;
#[path = "../../crates/restow-format/tests/data_blocks/support.rs"]
pub mod support;

use std::sync::LazyLock;

use restow_format::EncodedBlock;
use restow_types::TableSchema;

/// Two short zones with a column of each type.
pub static HONEST_BLOCK: LazyLock<(EncodedBlock, TableSchema)> = LazyLock::new(|| {
    let mut random = support::create_random(1);
    let generate_zone = |row_count| {
        let column_types = support::list_column_types().into_iter();
        column_types
            .map(|column_type| support::generate_array(&mut random, &column_type, row_count))
            .collect()
    };
    support::write_block(&[9, 3].map(generate_zone))
});

/// Applies four-byte edits (distance from the end, operation, operand), so that no corpus is needed.
pub fn edit_block(block: &EncodedBlock, edits: &[u8]) -> Option<EncodedBlock> {
    let mut bytes = block.bytes.to_vec();
    for &[low, high, operation, operand] in edits.as_chunks().0 {
        let last = bytes.len().checked_sub(1)?;
        let index = last - usize::from(u16::from_le_bytes([low, high])) % bytes.len();
        match operation % 8 {
            0 => bytes.insert(index, operand),
            1 => drop(bytes.remove(index)),
            2..5 => bytes[index] = operand,
            _ => bytes[index] ^= 1 << (operand % 8),
        }
    }
    EncodedBlock::from_bytes(bytes.into()).ok()
}
