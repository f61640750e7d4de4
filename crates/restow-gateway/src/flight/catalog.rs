//! Answers the metadata commands. There is one catalog with one schema, and both have the empty name.

use arrow::array::{RecordBatch, StringArray};
use arrow::compute::like;
use arrow::datatypes::Schema;
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::SqlInfoDataBuilder;
use arrow_flight::sql::{
    CommandGetCatalogs, CommandGetDbSchemas, CommandGetSqlInfo, CommandGetTableTypes, CommandGetTables,
    SqlInfo, SqlSupportedTransaction,
};
use futures::{StreamExt, TryStreamExt, stream};
use restow_client::{Client, Error, Result};

const TABLE_TYPE: &str = "TABLE";
const CONCURRENT_TABLE_COUNT: usize = 16;

pub(super) fn list_catalogs(command: CommandGetCatalogs) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    builder.append("");
    builder.build().map_err(Error::internal)
}

pub(super) fn list_schemas(command: CommandGetDbSchemas) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    builder.append("", "");
    builder.build().map_err(Error::invalid_input)
}

pub(super) fn list_table_types(command: CommandGetTableTypes) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    builder.append(TABLE_TYPE);
    builder.build().map_err(Error::internal)
}

/// Lists the tables that the caller can read. Only those that match the pattern have their schema read.
pub(super) async fn list_tables(client: &Client, command: CommandGetTables) -> Result<RecordBatch> {
    let mut names = client.list_tables().await?;
    if let Some(pattern) = &command.table_name_filter_pattern {
        let matches = like(&StringArray::from_iter_values(&names), &StringArray::new_scalar(pattern))
            .map_err(Error::invalid_input)?;
        names = matches.values().set_indices().map(|index| names[index].clone()).collect();
    }
    let includes_schema = command.include_schema;
    let read_schema = |name: String| async move {
        if !includes_schema {
            return Ok(Some((name, Schema::empty().into())));
        }
        let snapshot = client.find_table_snapshot(&name).await?;
        Result::<_>::Ok(snapshot.map(|snapshot| (name, snapshot.schema.to_arrow())))
    };
    let tables: Vec<_> =
        stream::iter(names).map(read_schema).buffered(CONCURRENT_TABLE_COUNT).try_collect().await?;
    let mut builder = command.into_builder();
    for (name, schema) in tables.into_iter().flatten() {
        builder.append("", "", name, TABLE_TYPE, &schema).map_err(Error::internal)?;
    }
    builder.build().map_err(Error::invalid_input)
}

pub(super) fn get_sql_info(command: CommandGetSqlInfo) -> Result<RecordBatch> {
    let mut builder = SqlInfoDataBuilder::new();
    builder.append(SqlInfo::FlightSqlServerName, "Restow");
    builder.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    builder.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    builder.append(SqlInfo::FlightSqlServerReadOnly, false);
    builder.append(SqlInfo::FlightSqlServerSql, true);
    builder.append(SqlInfo::FlightSqlServerSubstrait, false);
    builder.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
    builder.append(SqlInfo::FlightSqlServerCancel, false);
    builder.append(SqlInfo::FlightSqlServerBulkIngestion, true);
    builder.append(SqlInfo::FlightSqlServerIngestTransactionsSupported, false);
    builder.append(SqlInfo::SqlDdlCatalog, false);
    builder.append(SqlInfo::SqlDdlSchema, false);
    builder.append(SqlInfo::SqlDdlTable, true);
    builder.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    let build_batch = || -> Result<_, FlightError> { command.into_builder(&builder.build()?).build() };
    build_batch().map_err(Error::internal)
}
