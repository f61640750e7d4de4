//! A [`Database`] for tests that only plan.

use std::sync::Arc;
use std::time::Instant;

use arrow::datatypes::Schema;
use async_trait::async_trait;
use restow_sandbox::Program;
use restow_scan::ScanPlan;
use restow_types::table::TableOptions;
use restow_types::{ContainerId, Error, Result, TableSchema, TableVersion};

use crate::{Database, RunningScan, StoredRows, TableReader, TableWriter};

/// Every name is a table with this schema and no rows.
#[derive(Clone)]
pub(crate) struct EmptyDatabase(pub TableSchema);

fn create_unsupported_error() -> Error {
    Error::internal("EmptyDatabase supports only planning")
}

#[async_trait]
impl Database for EmptyDatabase {
    fn get_deadline(&self) -> Option<Instant> {
        None
    }

    async fn open_table(&self, _: &str, _: Option<TableVersion>) -> Result<Box<dyn TableReader>> {
        Ok(Box::new(self.clone()))
    }

    async fn open_unversioned_table(&self, _: &str) -> Option<Box<dyn TableReader>> {
        None
    }

    async fn has_table(&self, _: &str) -> Result<bool> {
        Ok(true)
    }

    async fn list_tables(&self) -> Result<Vec<String>> {
        Err(create_unsupported_error())
    }

    async fn create_table(&self, _: &str, _: TableSchema, _: TableOptions, _: bool) -> Result<TableVersion> {
        Err(create_unsupported_error())
    }

    async fn open_writer(&self, _: &str) -> Result<Box<dyn TableWriter>> {
        Err(create_unsupported_error())
    }

    async fn rename_table(&self, _: &str, _: &str) -> Result<()> {
        Err(create_unsupported_error())
    }

    async fn create_table_with_rows(
        &self,
        _: &str,
        _: &Schema,
        _: StoredRows,
        _: TableOptions,
        _: bool,
    ) -> Result<(TableVersion, u64)> {
        Err(create_unsupported_error())
    }

    async fn drop_table(&self, _: &str, _: bool) -> Result<()> {
        Err(create_unsupported_error())
    }
}

impl TableReader for EmptyDatabase {
    fn get_version(&self) -> Option<TableVersion> {
        Some(TableVersion::default())
    }

    fn get_schema(&self) -> &TableSchema {
        &self.0
    }

    fn iter_row_counts(&self) -> Box<dyn Iterator<Item = (ContainerId, u64)> + '_> {
        Box::new(std::iter::empty())
    }

    fn start_scan(&self, _: ScanPlan, _: Vec<Arc<Program>>, _: bool) -> Result<RunningScan> {
        Err(create_unsupported_error())
    }
}
