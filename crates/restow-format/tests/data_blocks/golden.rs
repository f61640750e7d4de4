//! A stored block of format version 2 stays readable, whatever later encoders choose.

use std::fs::File;

use arrow::ipc::reader::FileReader;
use arrow::ipc::writer::{FileWriter, IpcWriteOptions};
use restow_format::{DataBlockReader, EncodedBlock};
use restow_types::TableSchema;

use crate::consistency::assert_reads_agree;
use crate::support::{
    create_random, generate_array, list_column_types, list_shapes, validate_append, write_block,
};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden");

#[test]
fn the_version_2_block_decodes_to_its_arrow_file() {
    let block =
        EncodedBlock::from_bytes(std::fs::read(format!("{DIRECTORY}/v2.block")).unwrap().into()).unwrap();
    let batches = FileReader::try_new(File::open(format!("{DIRECTORY}/v2.arrow")).unwrap(), None).unwrap();
    validate_append(&block, &TableSchema::from_arrow(&batches.schema()).unwrap()).unwrap();
    let reader = DataBlockReader::from_block(&block).unwrap();
    assert_eq!(reader.get_zone_count(), batches.num_batches());
    for (zone, batch) in reader.iter_zones().zip(batches) {
        let actual = zone.unwrap().columns.into_iter().map(|(_, array)| array.to_data());
        assert!(actual.eq(batch.unwrap().columns().iter().map(|array| array.to_data())));
    }
    assert_reads_agree(&block, 0);
}

/// Writes the golden files of the current format version. Those of a released version must never change.
#[test]
#[ignore = "writes to the source tree"]
fn write_golden_files() {
    let mut random = create_random(5);
    let generate_zone = |row_count| {
        let mut arrays = list_shapes(row_count).map(|(_, _, array)| array).to_vec();
        arrays.extend(
            list_column_types().iter().map(|column_type| generate_array(&mut random, column_type, row_count)),
        );
        arrays
    };
    let zones = [1030, 100, 100, 100, 100, 1].map(generate_zone);
    let (block, schema) = write_block(&zones);
    let stem = format!("{DIRECTORY}/v{}", restow_format::FORMAT_VERSION);
    std::fs::write(format!("{stem}.block"), block.bytes).unwrap();
    let options =
        IpcWriteOptions::default().try_with_compression(Some(arrow::ipc::CompressionType::ZSTD)).unwrap();
    let file = File::create(format!("{stem}.arrow")).unwrap();
    let mut writer = FileWriter::try_new_with_options(file, &schema.to_arrow(), options).unwrap();
    for arrays in zones {
        writer.write(&arrow::array::RecordBatch::try_new(schema.to_arrow(), arrays).unwrap()).unwrap();
    }
    writer.finish().unwrap();
}
