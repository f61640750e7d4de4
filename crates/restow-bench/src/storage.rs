//! The space that a table's data and indexes take.

use std::fmt;

use restow_client::Client;
use restow_types::Result;
use serde::Serialize;

/// The live blocks of one replica of each container.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct StorageUsage {
    pub data_bytes: u64,
    pub index_bytes: u64,
}

impl StorageUsage {
    pub async fn read(client: &Client, table: &str) -> Result<Self> {
        let snapshot = client.get_table_snapshot(table).await?;
        let mut usage = Self::default();
        for entry in &snapshot.containers {
            let manifest =
                client.get_manifest(&snapshot, entry.definition.id, entry.publication.version).await?;
            usage.data_bytes +=
                manifest.iter_data_blocks().map(|(block, _)| block.fingerprint.length).sum::<u64>();
            usage.index_bytes +=
                manifest.iter_index_blocks().map(|(block, _)| block.fingerprint.length).sum::<u64>();
        }
        Ok(usage)
    }

    pub fn get_index_share(&self) -> f64 {
        self.index_bytes as f64 / self.data_bytes.max(1) as f64
    }
}

impl fmt::Display for StorageUsage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (megabytes, percent) = (self.data_bytes as f64 / 1e6, 100.0 * self.get_index_share());
        write!(formatter, "{megabytes:.1} MB of data, and indexes add {percent:.1}%")
    }
}
