//! What is written is read back bit for bit, by every access path.

use proptest::prelude::*;
use restow_format::{DataBlockReader, MAX_ZONE_ROWS};

use crate::consistency::assert_reads_agree;
use crate::support::{create_random, generate_array, list_column_types, validate_append, write_block};

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_type_round_trips_and_all_reads_agree(
        seed: u64,
        row_counts in prop::collection::vec(
            prop_oneof![1..4usize, 1..300usize, 1020..1030usize, 1..3000usize, 1..=MAX_ZONE_ROWS], 1..3),
    ) {
        let mut random = create_random(seed);
        let generate_zone = |row_count: &usize| {
            list_column_types().iter().map(|column_type| generate_array(&mut random, column_type, *row_count)).collect()
        };
        let zones: Vec<Vec<_>> = row_counts.iter().map(generate_zone).collect();
        let (block, schema) = write_block(&zones);

        let row_count = row_counts.iter().sum::<usize>() as u64;
        let info = validate_append(&block, &schema).unwrap();
        prop_assert_eq!((info.statistics.row_count, info.row_offsets), (row_count, 0..row_count));
        let decoded: Vec<_> = DataBlockReader::from_block(&block).unwrap().iter_zones().map(Result::unwrap).collect();
        prop_assert_eq!(decoded.len(), zones.len());
        for (zone, arrays) in decoded.iter().zip(&zones) {
            for ((_, actual), expected) in zone.columns.iter().zip(arrays) {
                // Arrow compares the bytes of floats.
                prop_assert_eq!(actual.to_data(), expected.to_data());
            }
        }
        assert_reads_agree(&block, seed);
    }
}
