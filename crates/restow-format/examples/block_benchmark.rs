//! Measures the size and speed of data blocks on one core, beside zstd Parquet.
//!
//! Usage: `cargo run --release -p restow-format --example block_benchmark -- FILE.parquet`

use std::error::Error;
use std::fs::File;
use std::hint::black_box;
use std::ops::Bound;
use std::time::Instant;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::compute::{cast, concat_batches};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use restow_format::{
    BlockOrigin, BlockStreamWriter, Chunk, DataBlockReader, EncodedBlock, RowHasher, StoredColumn,
    StreamOptions, ValueSet, get_array_value, validate_data_block,
};
use restow_types::{Column, TableSchema};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const MAX_ROWS: usize = 1 << 20;
const REPEAT_COUNT: usize = 9;
const SELECTED_ROW_COUNT: usize = 10;

/// Returns the least time of `run` in microseconds, which is the least disturbed by other processes.
fn measure_microseconds<T>(mut run: impl FnMut() -> Result<T>) -> Result<f64> {
    let mut least = f64::MAX;
    for _ in 0..REPEAT_COUNT {
        let start = Instant::now();
        black_box(run()?);
        least = least.min(start.elapsed().as_secs_f64() * 1e6);
    }
    Ok(least)
}

/// Returns the mean over `items` of the least time of `run`, so the item is in the CPU's cache.
fn measure_each<I, T>(items: &[I], run: impl Fn(&I) -> restow_types::Result<T>) -> Result<f64> {
    let times = items.iter().map(|item| measure_microseconds(|| Ok(run(item)?)));
    Ok(times.sum::<Result<f64>>()? / items.len() as f64)
}

fn read_input(path: &str) -> Result<(TableSchema, RecordBatch)> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?;
    let file_schema = builder.schema().clone();
    let batches = builder.with_limit(MAX_ROWS).build()?.collect::<std::result::Result<Vec<_>, _>>()?;
    let schema = TableSchema::from_arrow(&file_schema)?;
    let mut arrays = Vec::new();
    for (array, column) in concat_batches(&file_schema, &batches)?.columns().iter().zip(&schema.columns) {
        arrays.push(cast(array, &column.column_type.to_arrow())?);
    }
    let batch = RecordBatch::try_new(schema.to_arrow(), arrays)?;
    Ok((schema, batch))
}

fn encode_blocks(columns: &[Column], arrays: &[ArrayRef]) -> Result<Vec<EncodedBlock>> {
    let mut writer =
        BlockStreamWriter::new(columns.iter().map(StoredColumn::from).collect(), StreamOptions::default());
    Ok([writer.write_batch(arrays)?, writer.flush_blocks()?].concat())
}

fn measure_parquet_size(batch: &RecordBatch) -> Result<usize> {
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(Default::default())).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties))?;
    writer.write(batch)?;
    Ok(writer.into_inner()?.len())
}

/// Returns bytes per row in blocks and in Parquet, then microseconds per zone for each operation.
fn measure_column(column: &Column, batch: &RecordBatch) -> Result<[f64; 7]> {
    let encode_column = || encode_blocks(std::slice::from_ref(column), batch.columns());
    let blocks = encode_column()?;
    let mut zones = Vec::new();
    for block in &blocks {
        let reader = DataBlockReader::from_block(block)?;
        zones.extend((0..reader.get_zone_count()).map(|zone| (reader.clone(), zone)));
    }
    let read_chunk = |(reader, zone): &(DataBlockReader, usize)| reader.read_chunks(&[(*zone, column.id)]);
    let mut chunks: Vec<(Chunk, Vec<u32>, ValueSet)> = Vec::new();
    for zone in &zones {
        let chunk = read_chunk(zone)?.remove(0).ok_or("the block lacks its column")?;
        let rows =
            (0..SELECTED_ROW_COUNT).map(|index| (index * chunk.get_row_count() / SELECTED_ROW_COUNT) as u32);
        let start = get_array_value(&chunk.decode_all()?, 0)?.map_or(Bound::Unbounded, Bound::Included);
        let set = ValueSet::from_ranges(&column.column_type, [(start, Bound::Unbounded)])?;
        chunks.push((chunk.clone(), rows.collect(), set));
    }
    let row_count = batch.num_rows() as f64;
    Ok([
        blocks.iter().map(|block| block.bytes.len()).sum::<usize>() as f64 / row_count,
        measure_parquet_size(batch)? as f64 / row_count,
        measure_microseconds(encode_column)? / zones.len() as f64,
        measure_each(&zones, read_chunk)?,
        measure_each(&chunks, |(chunk, ..)| chunk.decode_all())?,
        measure_each(&chunks, |(chunk, rows, _)| chunk.decode_rows(rows))?,
        measure_each(&chunks, |(chunk, _, set)| chunk.as_view().filter_rows(set))?,
    ])
}

fn measure_table(schema: &TableSchema, batch: &RecordBatch) -> Result<()> {
    let row_count = batch.num_rows() as f64;
    let get_size = |array: &ArrayRef| array.to_data().get_slice_memory_size();
    let arrow_bytes: usize = batch.columns().iter().map(get_size).sum::<std::result::Result<_, _>>()?;
    let encode_table = || encode_blocks(&schema.columns, batch.columns());
    println!("encode: {:.0} MB/s of Arrow", arrow_bytes as f64 / measure_microseconds(encode_table)?);

    let blocks = encode_table()?;
    let byte_count: usize = blocks.iter().map(|block| block.bytes.len()).sum();
    println!("size in blocks of all columns: {:.2} bytes per row", byte_count as f64 / row_count);
    let hasher = RowHasher::new([7; 32]);
    for (name, has_digest) in [("validate", false), ("validate and digest", true)] {
        let block_microseconds = measure_each(&blocks, |block| {
            validate_data_block(block, schema, BlockOrigin::Append, |zone| {
                black_box(has_digest.then(|| hasher.digest_zone(zone, 0)).transpose()).map(drop)
            })
        })?;
        println!("{name}: {:.1} ns/row", block_microseconds * 1000.0 * blocks.len() as f64 / row_count);
    }
    Ok(())
}

fn main() -> Result<()> {
    let (schema, batch) = read_input(&std::env::args().nth(1).ok_or("usage: block_benchmark FILE.parquet")?)?;
    println!("{} rows; sizes in bytes per row, times in µs per zone", batch.num_rows());
    let titles = ["size", "parquet", "encode", "checksum", "decode", "10 rows", "filter"];
    println!("{:16}{}", "column", titles.map(|title| format!("{title:>10}")).concat());
    let print_row =
        |name: &str, row: [f64; 7]| println!("{name:16}{}", row.map(|cell| format!("{cell:10.2}")).concat());
    let mut totals = [0.0; 7];
    for (index, column) in schema.columns.iter().enumerate() {
        let row = measure_column(column, &batch.project(&[index])?)?;
        print_row(&column.name, row);
        totals = std::array::from_fn(|index| totals[index] + row[index]);
    }
    print_row("total", totals);
    measure_table(&schema, &batch)
}
