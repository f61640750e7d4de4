//! Answers the metadata commands. There is one catalog with one schema, and both have the empty name.

use std::sync::Arc;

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
use restow_client::{Error, ErrorKind, Result};

use super::service::SqlService;
use super::statement::Statement;
use crate::caller::Caller;

const TABLE_TYPE: &str = "TABLE";
const VIEW_TYPE: &str = "VIEW";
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
    builder.append(VIEW_TYPE);
    builder.build().map_err(Error::internal)
}

/// Lists the tables and views that the caller can read. Only those that match the pattern have their schema read.
pub(super) async fn list_tables(
    caller: &Arc<Caller>,
    service: &SqlService,
    command: CommandGetTables,
) -> Result<RecordBatch> {
    let client = &caller.client;
    let (tables, views) = futures::try_join!(client.list_tables(), client.list_views())?;
    let tables = tables.into_iter().map(|name| (name, false));
    let mut relations = Vec::from_iter(tables.chain(views.into_iter().map(|name| (name, true))));
    if let Some(pattern) = &command.table_name_filter_pattern {
        let names = StringArray::from_iter_values(relations.iter().map(|(name, _)| name));
        let matches = like(&names, &StringArray::new_scalar(pattern)).map_err(Error::invalid_input)?;
        relations = matches.values().set_indices().map(|index| relations[index].clone()).collect();
    }
    let includes_schema = command.include_schema;
    let read_schema = |(name, is_view): (String, bool)| async move {
        let schema = match is_view {
            _ if !includes_schema => Some(Schema::empty().into()),
            false => client.find_table_snapshot(&name).await?.map(|snapshot| snapshot.schema.to_arrow()),
            _ => {
                let statement = Statement::new(format!("SELECT * FROM \"{}\"", name.replace('"', "\"\"")));
                match statement.describe(caller.clone(), service).await {
                    Err(error)
                        if matches!(error.kind, ErrorKind::InvalidInput | ErrorKind::PermissionDenied) =>
                    {
                        None
                    }
                    result => result?.schema,
                }
            }
        };
        Result::<_>::Ok(schema.map(|schema| (name, is_view, schema)))
    };
    let relations: Vec<_> =
        stream::iter(relations).map(read_schema).buffered(CONCURRENT_TABLE_COUNT).try_collect().await?;
    let mut builder = command.into_builder();
    for (name, is_view, schema) in relations.into_iter().flatten() {
        let table_type = if is_view { VIEW_TYPE } else { TABLE_TYPE };
        builder.append("", "", name, table_type, &schema).map_err(Error::internal)?;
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
