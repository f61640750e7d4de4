//! Tells each generator's oracle the table version of every append, of all generators and all runs.

use std::collections::BTreeMap;
use std::ops::Range;

use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

use super::Generator;
use crate::harness::get_append_id;
use crate::oracle::AppendRecord;

const STEP_SUFFIX: &str = "/receipts";

/// The rows of one partition in one batch.
#[derive(Serialize, Deserialize)]
struct PartitionReceipt {
    row_indexes: Range<u64>,
    partition: usize,
    version: u64,
}

/// Shares the receipts since the last call, and gives the oracle those of all generators.
pub(super) async fn share_receipts(generator: &Generator, phase: &str) -> Result<()> {
    let mut versions = generator.system.take_versions();
    let mut receipts = Vec::new();
    for AppendRecord { row_indexes, .. } in &generator.harness.lock_history().appends {
        for (partition, version) in versions.remove(&get_append_id(row_indexes)).unwrap_or_default() {
            receipts.push(PartitionReceipt { row_indexes: row_indexes.clone(), partition, version });
        }
    }
    generator.exchange.gather(&format!("{phase}{STEP_SUFFIX}"), &receipts).await?;
    read_receipts(generator).await.map(drop)
}

/// Continues after the rows of earlier runs, and returns whether there are any.
pub(super) async fn restore_row_count(generator: &Generator) -> Result<bool> {
    let row_count = read_receipts(generator).await?;
    let table = &generator.options.table;
    let stored_row_count = generator.client.get_table_snapshot(table).await?.get_row_count();
    // No generator appends until all have read the row count.
    generator.exchange.gather("start", &()).await?;
    if stored_row_count != row_count {
        return Err(Error::invalid_input(format!(
            "table {table:?} has {stored_row_count} rows, but earlier runs recorded {row_count}; pass another --table"
        )));
    }
    generator.harness.allocate_rows(row_count);
    Ok(row_count > 0)
}

/// Replaces the appends in the history with all that were shared, and returns their number of rows.
async fn read_receipts(generator: &Generator) -> Result<u64> {
    let receipts: Vec<Vec<PartitionReceipt>> = generator.exchange.read_earlier_values(STEP_SUFFIX).await?;
    let mut appends = BTreeMap::new();
    for PartitionReceipt { row_indexes, partition, version } in receipts.into_iter().flatten() {
        let append = appends.entry(row_indexes.start).or_insert_with(|| AppendRecord {
            row_indexes,
            version,
            partition_versions: vec![0; generator.options.partitions],
        });
        append.version = append.version.max(version);
        *append.partition_versions.get_mut(partition).ok_or_else(|| {
            Error::invalid_input(format!(
                "an earlier run wrote partition {partition}; pass the same --partitions"
            ))
        })? = version;
    }
    let row_count = appends.last_key_value().map_or(0, |(_, append)| append.row_indexes.end);
    generator.harness.lock_history().appends = appends.into_values().collect();
    Ok(row_count)
}
