//! Arbitrary chunk bytes with honest statistics: if validation accepts them, every read agrees.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use restow_format::MAX_ZONE_ROWS;
use restow_format::forgery::BlockParts;
use restow_fuzz::HONEST_BLOCK;
use restow_fuzz::consistency::assert_reads_agree;
use restow_fuzz::support::validate_append;

static HONEST_PARTS: LazyLock<BlockParts> =
    LazyLock::new(|| BlockParts::from_block(&HONEST_BLOCK.0).unwrap());

fuzz_target!(|input: &[u8]| {
    let [column_index, rows, seed, bytes @ ..] = input else { return };
    let mut column = HONEST_PARTS.columns[usize::from(*column_index) % HONEST_PARTS.columns.len()].clone();
    column.chunks.truncate(1);
    column.chunks[0].bytes = bytes.to_vec();
    let row_count = match *rows {
        255 => MAX_ZONE_ROWS as u16,
        250.. => 1022 + u16::from(rows % 5),
        _ => 1 + u16::from(rows % 70),
    };
    let mut parts = BlockParts {
        kind: HONEST_PARTS.kind,
        zone_row_counts: vec![row_count],
        decoded_size: 0,
        columns: vec![column],
        index_header: Vec::new(),
    };
    if parts.recompute_statistics().is_ok() {
        let block = parts.assemble_block().unwrap();
        if validate_append(&block, &HONEST_BLOCK.1).is_ok() {
            assert_reads_agree(&block, (*seed).into());
        }
    }
});
