//! A user's own reorganization: moves the rows in which a boolean column is true into blocks of their own.
//!
//! Queries for rare events then skip every other block, and both groups stay in arrival order.
//!
//! ```text
//! cargo run --release -p restow-client --example separate_rows -- restow-data/cluster.json telemetry door_open
//! ```

use arrow::array::{AsArray, BooleanArray};
use arrow::compute::filter;
use restow_client::{Client, Error, Receipt, ReorganizationRequest, Result};
use restow_format::{BlockStreamWriter, EncodedBlock, StreamOptions};
use restow_rewrite::{BlockSink, ContainerView, convert_zone, list_rewritten_columns};
use restow_types::{ColumnId, ColumnType};

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [cluster_file, table, column] = &arguments[..] else {
        return Err(Error::invalid_input("usage: separate_rows CLUSTER_FILE TABLE BOOLEAN_COLUMN"));
    };
    for receipt in separate_rows(&Client::connect(cluster_file).await?, table, column).await? {
        println!(
            "container {}: {} rows, table version {}",
            receipt.container, receipt.row_count, receipt.version
        );
    }
    Ok(())
}

pub async fn separate_rows(client: &Client, table: &str, column_name: &str) -> Result<Vec<Receipt>> {
    let table = client.get_table_snapshot(table).await?;
    let column = table.schema.find_column(column_name)?.clone();
    if column.column_type != ColumnType::Boolean {
        return Err(Error::invalid_input(format!("column {column_name:?} is not boolean")));
    }
    let mut receipts = Vec::new();
    for entry in table.containers.iter().filter(|entry| entry.publication.statistics.row_count > 0) {
        let base = client.open_container(&table, entry.definition.id, entry.publication.version).await?;
        let data_blocks: Vec<_> = base.manifest.iter_data_blocks().map(|(block, _)| block.id).collect();
        let request = ReorganizationRequest {
            id: format!("separate_rows/{}", table.version),
            request_digest: column.id.0.into(),
            base_version: base.manifest.version,
            reserved_blocks: data_blocks.clone(),
            description: format!("separate the rows where {column_name}"),
        };
        let write_blocks =
            move |view: &ContainerView, sink: &mut dyn BlockSink| write_groups(view, column.id, sink);
        receipts.push(client.rewrite_container(&base, request, data_blocks, write_blocks).await.result?);
    }
    Ok(receipts)
}

fn write_groups(view: &ContainerView, column: ColumnId, sink: &mut dyn BlockSink) -> Result<()> {
    let mut upload_blocks = |blocks: Vec<EncodedBlock>| {
        blocks.into_iter().try_for_each(|block| sink.write_block(block, Vec::new()).map(drop))
    };
    let create_writer =
        || BlockStreamWriter::new(list_rewritten_columns(view.schema), StreamOptions::default());
    let mut groups = [true, false].map(|is_event| (is_event, create_writer()));
    for (block, data) in view.manifest.iter_data_blocks() {
        for zone in view.open_data_block(block)?.iter_zones() {
            // The first array holds the row offsets, which every reorganization must keep.
            let arrays = convert_zone(view.schema, &zone?, data.row_offset_base);
            let flags = arrays[column.0 as usize].as_boolean();
            for (is_event, writer) in &mut groups {
                let mask: BooleanArray =
                    flags.iter().map(|flag| Some((flag == Some(true)) == *is_event)).collect();
                let rows = arrays.iter().map(|array| filter(array, &mask)).collect::<Result<Vec<_>, _>>()?;
                upload_blocks(writer.write_batch(&rows)?)?;
            }
        }
    }
    groups.iter_mut().try_for_each(|(_, writer)| upload_blocks(writer.flush_blocks()?))
}
