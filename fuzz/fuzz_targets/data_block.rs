//! Edits anywhere in a data block: readers never panic, and an accepted block reads consistently.
#![no_main]

use libfuzzer_sys::fuzz_target;
use restow_format::{DataBlockReader, RowHasher};
use restow_fuzz::consistency::assert_reads_agree;
use restow_fuzz::support::validate_append;
use restow_fuzz::{HONEST_BLOCK, edit_block};
use restow_types::ErrorKind;

fuzz_target!(|edits: &[u8]| {
    let Some(block) = edit_block(&HONEST_BLOCK.0, edits) else { return };
    let digest = DataBlockReader::from_block(&block)
        .and_then(|reader| RowHasher::new([0; 32]).digest_block(&reader, 0));
    match validate_append(&block, &HONEST_BLOCK.1) {
        Ok(info) => {
            assert_eq!(digest.unwrap().row_count, info.statistics.row_count);
            assert_reads_agree(&block, 0);
        }
        Err(error) => assert_eq!(error.kind, ErrorKind::InvalidInput),
    }
});
