//! The rows behind the system views. A statement reads each table once, with its own rights.

use std::collections::HashSet;
use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray, new_null_array};
use arrow::datatypes::{Field, FieldRef};
use futures::{StreamExt, TryStreamExt, stream};
use restow_types::{Column, ColumnType, ContentHash, Error, ErrorKind, LogicalType, Result};

use super::views::describe_relation;
use crate::memory_table::MemoryTable;
use crate::postgres::{POSTGRES_TYPES, PostgresType};
use crate::query::QueryContext;
use crate::{Database, PendingChange, TableReader};

pub(super) const PENDING_ROWS: &str = "(pending rows)";
const MAX_CONCURRENT_READS: usize = 32;
/// PostgreSQL's own objects have lower ids, and drivers read an id as a signed integer of 32 bits.
const TABLE_OIDS: std::ops::Range<i64> = 1 << 14..1 << 30;

/// The source of `system.query_log`.
pub trait QueryLog: Debug + Send + Sync {
    /// Returns the entries that the caller may see.
    fn read_entries(&self) -> Result<RecordBatch>;
}

/// Returns `None` unless `name` is that of a system table.
pub(crate) async fn open_system_table(
    name: &str,
    context: &Arc<QueryContext>,
) -> Result<Option<Box<dyn TableReader>>> {
    let database = &*context.database;
    let batch = match name {
        "(tables)" => create_table_list(database).await?,
        "(columns)" => create_column_list(context).await?,
        "(types)" => create_type_list()?,
        "(settings)" => {
            let settings =
                Vec::from_iter(context.options.session.iter().flat_map(|session| &session.settings));
            RecordBatch::try_from_iter([
                ("name", create_texts(&settings, |(name, _)| name)),
                ("setting", create_texts(&settings, |(_, value)| value)),
            ])?
        }
        "(query log)" => {
            let create_error =
                || Error::invalid_input("only a gateway has a query log; connect to one to read it");
            context.options.query_log.as_ref().ok_or_else(create_error)?.read_entries()?
        }
        PENDING_ROWS => read_pending_rows(context).await?,
        _ => return Ok(None),
    };
    Ok(Some(Box::new(MemoryTable::new(&batch.schema(), &[batch])?)))
}

/// Returns the rows with the columns that their table has now, which another session may have changed.
async fn read_pending_rows(context: &QueryContext) -> Result<RecordBatch> {
    let rows = context.database.read_pending_rows()?;
    let Some(PendingChange { table, appended_schema: Some(schema) }) = context.database.get_pending_change()
    else {
        return Ok(rows);
    };
    let table = context.database.open_table(&table, context.options.at_version).await?;
    let get_values = |column: &Column| match schema.columns.iter().position(|it| it.id == column.id) {
        Some(index) => rows.column(index).clone(),
        None => new_null_array(column.to_arrow().data_type(), rows.num_rows()),
    };
    let schema = table.get_schema();
    Ok(RecordBatch::try_new(schema.to_arrow(), schema.columns.iter().map(get_values).collect())?)
}

fn create_texts<'a, T, S: AsRef<str>>(rows: &'a [T], get_value: impl Fn(&'a T) -> S) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(rows.iter().map(get_value)))
}

fn create_integers<T>(rows: &[T], get_value: impl Fn(&T) -> i64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(rows.iter().map(get_value)))
}

struct ListedTable {
    oid: i64,
    name: String,
    is_view: bool,
}

/// Clients pass an id from one statement to the next, so it follows from the name.
async fn list_tables(database: &dyn Database) -> Result<Vec<ListedTable>> {
    let mut used_oids = HashSet::new();
    let assign_oid = |(name, is_view): (String, bool)| {
        let hash = ContentHash::compute(name.to_ascii_lowercase().as_bytes()).0;
        let number = i64::from(u32::from_le_bytes(std::array::from_fn(|index| hash[index])));
        let mut oid = TABLE_OIDS.start + number % (TABLE_OIDS.end - TABLE_OIDS.start);
        while !used_oids.insert(oid) {
            oid += 1;
        }
        ListedTable { oid, name, is_view }
    };
    let (tables, views) = futures::try_join!(database.list_tables(), database.list_views())?;
    let names =
        tables.into_iter().map(|name| (name, false)).chain(views.into_iter().map(|name| (name, true)));
    Ok(names.map(assign_oid).collect())
}

async fn create_table_list(database: &dyn Database) -> Result<RecordBatch> {
    let tables = list_tables(database).await?;
    Ok(RecordBatch::try_from_iter([
        ("oid", create_integers(&tables, |table| table.oid)),
        ("name", create_texts(&tables, |table| &table.name)),
        ("kind", create_texts(&tables, |table| if table.is_view { "v" } else { "r" })),
    ])?)
}

/// Returns the name of a column's type, or Arrow's name for a type that only an expression has.
pub(crate) fn format_field_type(field: &Field) -> String {
    if let Some(logical_type) = LogicalType::from_arrow(field) {
        return logical_type.to_string();
    }
    let data_type = field.data_type();
    ColumnType::from_arrow(data_type)
        .map_or_else(|| data_type.to_string(), |column_type| column_type.to_string())
}

struct ListedColumn<'a> {
    table: &'a ListedTable,
    position: i64,
    field: FieldRef,
    postgres_type: PostgresType,
}

async fn list_columns<'a>(
    context: &Arc<QueryContext>,
    table: &'a ListedTable,
) -> Result<Vec<ListedColumn<'a>>> {
    let schema = match table.is_view {
        true => describe_relation(&table.name, context).await,
        false => {
            context.database.open_table(&table.name, None).await.map(|reader| reader.get_schema().to_arrow())
        }
    };
    let fields = match schema {
        Ok(schema) => schema.fields().to_vec(),
        // It has been dropped since it was listed, is being restored, or is a view that cannot be planned.
        Err(error) if matches!(error.kind, ErrorKind::InvalidInput | ErrorKind::PermissionDenied) => {
            Vec::new()
        }
        Err(error) => return Err(error),
    };
    let describe_column = |(field, position): (FieldRef, _)| ListedColumn {
        table,
        position,
        postgres_type: PostgresType::from_field(&field),
        field,
    };
    Ok(fields.into_iter().zip(1..).map(describe_column).collect())
}

async fn create_column_list(context: &Arc<QueryContext>) -> Result<RecordBatch> {
    // A view of this list needs only its types to be described.
    let is_nested = context.is_listing_columns.swap(true, Ordering::Relaxed);
    let tables = if is_nested { Vec::new() } else { list_tables(&*context.database).await? };
    let reads = Vec::from_iter(tables.iter().map(|table| list_columns(context, table)));
    let rows: Vec<_> = stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_concat().await?;
    context.is_listing_columns.store(is_nested, Ordering::Relaxed);
    Ok(RecordBatch::try_from_iter([
        ("table_oid", create_integers(&rows, |row| row.table.oid)),
        ("table_name", create_texts(&rows, |row| &row.table.name)),
        ("column_name", create_texts(&rows, |row| row.field.name())),
        ("ordinal_position", create_integers(&rows, |row| row.position)),
        ("data_type", create_texts(&rows, |row| format_field_type(&row.field))),
        ("type_oid", create_integers(&rows, |row| row.postgres_type.oid.into())),
        ("type_modifier", create_integers(&rows, |row| row.postgres_type.modifier.into())),
        ("type_length", create_integers(&rows, |row| row.postgres_type.get_length().into())),
    ])?)
}

/// Each type is followed by its array.
fn create_type_list() -> Result<RecordBatch> {
    let rows = Vec::from_iter(POSTGRES_TYPES.iter().flat_map(|entry| [(entry, false), (entry, true)]));
    let choose = |is_array: &bool, array: i64, scalar: i64| if *is_array { array } else { scalar };
    Ok(RecordBatch::try_from_iter([
        (
            "oid",
            create_integers(&rows, |(it, is_array)| choose(is_array, it.array_oid.into(), it.oid.into())),
        ),
        (
            "name",
            create_texts(&rows, |(it, is_array)| ["", "_"][usize::from(*is_array)].to_owned() + it.name),
        ),
        (
            "sql_name",
            create_texts(&rows, |(it, is_array)| it.sql_name.to_owned() + ["", "[]"][usize::from(*is_array)]),
        ),
        ("category", create_texts(&rows, |(it, is_array)| if *is_array { "A" } else { it.category })),
        ("length", create_integers(&rows, |(it, is_array)| choose(is_array, -1, it.length.into()))),
        ("element_oid", create_integers(&rows, |(it, is_array)| choose(is_array, it.oid.into(), 0))),
        ("array_oid", create_integers(&rows, |(it, is_array)| choose(is_array, 0, it.array_oid.into()))),
    ])?)
}
