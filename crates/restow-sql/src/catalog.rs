//! `CREATE TABLE`, `ALTER TABLE`, `DROP TABLE`, `SHOW TABLES` and `DESCRIBE`.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema};
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    AlterTable, AlterTableOperation, ArrayElemTypeDef, ColumnDef, ColumnOption, CreateTable,
    CreateTableOptions, DataType, Expr, Insert, ObjectType, RenameTableNameKind, ShowCreateObject, SqlOption,
    Statement, TableObject, visit_expressions,
};
use futures::{StreamExt, stream};
use restow_types::table::{SchemaChange, TableOptions};
use restow_types::{Column, Error, ErrorCode, ErrorKind, LogicalType, Result, TableSchema};

use super::change::{change_rows, create_count_batch, find_changed_table};
use super::expansion::format_field_type;
use super::expansion::views::{drop_view, read_columns, read_view_statement};
use super::insert::insert_rows;
use super::parse::get_table_name;
use super::query::QueryContext;
use super::table_definition::format_table_definition;
use super::target_references::format_without_target;
use super::{
    COLUMN_LIST_COLUMNS, DEFINITION_COLUMNS, TABLE_LIST_COLUMNS, create_text_batch, general,
    prepare_stored_query,
};

const MAX_QUOTED_CHARACTERS: usize = 60;
/// The standard's default number of fractional digits of a `TIMESTAMP`.
const DEFAULT_TIMESTAMP_PRECISION: u64 = 6;

pub(crate) async fn execute_statement(
    mut statement: Statement,
    context: &Arc<QueryContext>,
) -> Result<RecordBatch> {
    let database = &context.database;
    if context.options.at_version.is_none() && repeats_earlier_commit(&mut statement, context).await? {
        if find_changed_table(&statement)?.is_some() {
            return create_count_batch(context);
        }
        return Ok(RecordBatch::new_empty(Arc::new(Schema::empty())));
    }
    match &statement {
        Statement::ShowTables { .. } if statement.to_string() == "SHOW TABLES" => {
            let (mut names, views) = futures::try_join!(database.list_tables(), database.list_views())?;
            names.extend(views);
            names.sort_by_key(|name| name.to_ascii_lowercase());
            return create_text_batch(TABLE_LIST_COLUMNS, [names]);
        }
        Statement::ExplainTable { table_name, .. } => {
            let schema = read_columns(get_table_name(table_name)?, context).await?;
            let (names, types) =
                schema.fields().iter().map(|it| (it.name().clone(), format_field_type(it))).unzip();
            return create_text_batch(COLUMN_LIST_COLUMNS, [names, types]);
        }
        Statement::ShowCreate { obj_type: ShowCreateObject::Table, obj_name } => {
            let table = context.open_table(get_table_name(obj_name)?).await?;
            return create_text_batch(DEFINITION_COLUMNS, [vec![format_table_definition(&table)]]);
        }
        Statement::ShowCreate { obj_type: ShowCreateObject::View, obj_name } => {
            let text = read_view_statement(get_table_name(obj_name)?, context).await?;
            return create_text_batch(DEFINITION_COLUMNS, [vec![text]]);
        }
        _ if context.options.at_version.is_some() => {
            return Err(Error::invalid_input(
                "at_version applies only to SELECT, EXPLAIN and DESCRIBE; omit it",
            ));
        }
        Statement::Insert(insert) => Box::pin(insert_rows(insert, context)).await?,
        Statement::Delete(_) | Statement::Update(_) | Statement::Merge(_) => {
            return Box::pin(change_rows(&statement, context)).await;
        }
        Statement::CreateTable(create) => Box::pin(create_table(create, context)).await?,
        Statement::AlterTable(alter) => alter_table(alter, context).await?,
        Statement::Drop { object_type: ObjectType::View, if_exists, names, cascade: false, .. } => {
            let [name] = names.as_slice() else {
                return Err(Error::invalid_input("DROP VIEW takes one view; use a statement for each"));
            };
            drop_view(get_table_name(name)?, *if_exists, context).await?;
        }
        Statement::Drop { object_type: ObjectType::Table, if_exists, names, temporary: false, .. } => {
            let [name] = names.as_slice() else {
                return Err(Error::invalid_input("DROP TABLE takes one table; use a statement for each"));
            };
            database.drop_table(get_table_name(name)?, *if_exists).await?;
        }
        _ => {
            let beginning: String = statement.to_string().chars().take(MAX_QUOTED_CHARACTERS).collect();
            return Err(Error::invalid_input(format!(
                "the statement {beginning:?} is not supported; the statements are SELECT, EXPLAIN [ANALYZE], \
                 INSERT, DELETE, UPDATE, MERGE, CREATE TABLE, ALTER TABLE, DROP TABLE, CREATE VIEW, DROP VIEW, \
                 SHOW TABLES, SHOW CREATE and DESCRIBE; load files with `restow append`, \
                 and write files with --output"
            )));
        }
    }
    Ok(RecordBatch::new_empty(Arc::new(Schema::empty())))
}

async fn repeats_earlier_commit(statement: &mut Statement, context: &QueryContext) -> Result<bool> {
    let changed_table = find_changed_table(statement)?;
    let is_change = changed_table.is_some();
    let name = match &*statement {
        _ if let Some(name) = changed_table => name,
        Statement::Insert(Insert { table: TableObject::TableName(name), .. }) => name,
        Statement::CreateTable(create) if create.query.is_some() || create.or_replace => &create.name,
        _ => return Ok(false),
    };
    let name = get_table_name(name)?.to_owned();
    let texts = format_without_target(statement, &name);
    let [identity, source_identity] = texts.map(|text| format_statement_identity(statement, text, context));
    let commit = context.database.find_earlier_commit(&name, &identity, &source_identity, is_change).await?;
    Ok(commit.inspect(|(version, row_count)| context.record_insertion(*version, *row_count)).is_some())
}

/// Returns `text`, the strings of `statement` and the hashes of the programs that it calls. The text alone is
/// ambiguous, since `Display` does not escape a doubled quote.
fn format_statement_identity(statement: &Statement, text: String, context: &QueryContext) -> String {
    let mut parts = vec![text];
    _ = visit_expressions(statement, |expr| {
        match expr {
            Expr::Value(value) => parts.extend(value.value.clone().into_string()),
            Expr::Function(function) => {
                let name = function.name.0.last().and_then(|part| part.as_ident());
                let program = name.and_then(|name| context.options.find_program(&name.value));
                parts.extend(program.map(|(_, program)| format!("{:?}", program.get_hash().0)));
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    parts.iter().map(|part| format!("{}:{part}", part.len())).collect()
}

async fn create_table(create: &CreateTable, context: &Arc<QueryContext>) -> Result<()> {
    let supported = CreateTableBuilder::new(create.name.clone())
        .or_replace(create.or_replace)
        .if_not_exists(create.if_not_exists && !create.or_replace)
        .columns(create.columns.clone())
        .query(create.query.clone().filter(|_| create.columns.is_empty()))
        .table_options(create.table_options.clone())
        .hive_formats(create.hive_formats.clone().filter(|formats| *formats == Default::default()))
        .build();
    if supported != *create {
        return Err(Error::invalid_input(
            "the supported forms of CREATE TABLE are CREATE [OR REPLACE] TABLE [IF NOT EXISTS] name (column type, ...) \
             [WITH (container_rows = N, write_streams = N, retention = '45d')], and the same with AS query at the end \
             in place of the columns; OR REPLACE excludes IF NOT EXISTS; to load a file, use `restow append --create`",
        ));
    }
    let database = &context.database;
    let name = get_table_name(&create.name)?;
    let options = convert_table_options(&create.table_options)?;
    let (schema, rows) = match &create.query {
        Some(_) if create.if_not_exists && database.has_table(name).await? => return Ok(()),
        Some(query) => {
            context.destination.get_or_init(|| general::Destination::NewTable);
            prepare_stored_query(query, context).await?.start_storing(context).await?
        }
        None if create.or_replace => {
            let fields =
                Vec::from_iter(convert_columns(&create.columns)?.columns.iter().map(Column::to_arrow));
            (Arc::new(Schema::new(fields)), stream::empty().boxed().into())
        }
        None => {
            let schema = convert_columns(&create.columns)?;
            context.record_version(database.create_table(name, schema, options, create.if_not_exists).await?);
            return Ok(());
        }
    };
    match database.create_table_with_rows(name, &schema, rows, options, create.or_replace).await {
        Ok((version, row_count)) => context.record_insertion(version, row_count),
        // Another statement has created the table since the check above.
        Err(error) if create.if_not_exists && error.is_rejection(ErrorCode::TableExists) => {}
        Err(error) => return Err(error),
    }
    Ok(())
}

async fn alter_table(alter: &AlterTable, context: &QueryContext) -> Result<()> {
    let name = get_table_name(&alter.name)?;
    loop {
        match try_alter_table(name, &alter.operations, context).await {
            // Another statement has changed the schema or the name first.
            Err(error) if error.kind == ErrorKind::Conflict => {}
            Err(error) if alter.if_exists && error.is_rejection(ErrorCode::TableMissing) => return Ok(()),
            result => return result,
        }
    }
}

async fn try_alter_table(
    name: &str,
    operations: &[AlterTableOperation],
    context: &QueryContext,
) -> Result<()> {
    let database = &context.database;
    let table = database.open_writer(name).await?;
    let change = match operations {
        [AlterTableOperation::AddColumn { if_not_exists, column_def, column_position: None, .. }] => {
            let column = convert_columns(std::slice::from_ref(column_def))?.columns.swap_remove(0);
            if *if_not_exists && table.get_schema().find_column(&column.name).is_ok() {
                return Ok(());
            }
            SchemaChange::AddColumn {
                name: column.name,
                column_type: column.column_type,
                logical_type: column.logical_type,
            }
        }
        [AlterTableOperation::RenameColumn { old_column_name, new_column_name }] => {
            let column = table.get_schema().find_column(&old_column_name.value)?.id;
            SchemaChange::RenameColumn { column, name: new_column_name.value.clone() }
        }
        [AlterTableOperation::DropColumn { .. }, ..] => {
            let columns = list_dropped_columns(table.get_schema(), operations)?;
            if columns.is_empty() {
                return Ok(());
            }
            SchemaChange::DropColumns { columns }
        }
        [AlterTableOperation::RenameTable { table_name: RenameTableNameKind::To(new_name) }] => {
            return database.rename_table(name, get_table_name(new_name)?).await;
        }
        [AlterTableOperation::SetOptionsParens { options }] => match options.as_slice() {
            [SqlOption::KeyValue { key, value }] if key.value.eq_ignore_ascii_case("retention") => {
                SchemaChange::SetRetention { retention_ms: parse_retention(&value.to_string())? }
            }
            [SqlOption::KeyValue { key, value }]
                if key.value.eq_ignore_ascii_case("write_streams") && value.to_string() == "'auto'" =>
            {
                SchemaChange::SetAutomaticStreams
            }
            _ => {
                return Err(Error::invalid_input(
                    "only the option retention can change: SET (retention = '45d'); or SET (write_streams = 'auto')",
                ));
            }
        },
        _ => return Err(create_alteration_error()),
    };
    context.record_version(table.alter_table(change).await?);
    Ok(())
}

fn create_alteration_error() -> Error {
    Error::invalid_input(
        "ALTER TABLE takes one change, which is ADD COLUMN name type, RENAME COLUMN old TO new, RENAME TO name or SET \
         (retention = '45d'), or else a list of DROP COLUMN name",
    )
}

/// No object depends on a column, so `CASCADE` and `RESTRICT` have no effect.
fn list_dropped_columns(
    schema: &TableSchema,
    operations: &[AlterTableOperation],
) -> Result<Vec<restow_types::ColumnId>> {
    let mut ids = Vec::new();
    for operation in operations {
        let AlterTableOperation::DropColumn { column_names, if_exists, .. } = operation else {
            return Err(create_alteration_error());
        };
        for name in column_names {
            match schema.find_column(&name.value) {
                Ok(column) if !ids.contains(&column.id) => ids.push(column.id),
                Err(error) if !if_exists => return Err(error),
                _ => {}
            }
        }
    }
    Ok(ids)
}

fn convert_columns(definitions: &[ColumnDef]) -> Result<TableSchema> {
    let mut fields = Vec::new();
    for ColumnDef { name, data_type, options } in definitions {
        if let Some(option) = options.iter().find(|option| option.option != ColumnOption::Null) {
            return Err(Error::invalid_input(format!(
                "column {:?} has the unsupported option {option}; remove it, since every column is nullable and \
                 has no default or constraint",
                name.value
            )));
        }
        if matches!(data_type, DataType::JSON | DataType::JSONB) {
            fields.push(LogicalType::Json.create_field(&name.value));
            continue;
        }
        let data_type = general::convert_data_type(set_default_precision(data_type))
            .map_err(|error| error.with_context(format_args!("column {:?}", name.value)))?;
        fields.push(Field::new(&name.value, data_type, true));
    }
    TableSchema::from_arrow(&Schema::new(fields))
}

fn set_default_precision(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Timestamp(None, zone) => DataType::Timestamp(Some(DEFAULT_TIMESTAMP_PRECISION), *zone),
        // As in PostgreSQL, a declared length is no constraint.
        DataType::Array(
            ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::AngleBracket(element),
        ) => DataType::Array(ArrayElemTypeDef::SquareBracket(set_default_precision(element).into(), None)),
        other => other.clone(),
    }
}

fn convert_table_options(clause: &CreateTableOptions) -> Result<TableOptions> {
    let create_error = |option: &dyn std::fmt::Display| {
        Error::invalid_input(format!(
            "invalid table option {option}; the options are WITH (container_rows = N, write_streams = N, \
             retention = '45d')"
        ))
    };
    let mut options = TableOptions::default();
    let settings = match clause {
        CreateTableOptions::None => return Ok(options),
        CreateTableOptions::With(settings) => settings,
        _ => return Err(create_error(clause)),
    };
    for setting in settings {
        let SqlOption::KeyValue { key, value } = setting else { return Err(create_error(setting)) };
        let value = value.to_string();
        match key.value.to_ascii_lowercase().as_str() {
            "container_rows" if value.parse() == Ok(0_u64) => {
                return Err(Error::invalid_input("container_rows is 0; it must be at least 1"));
            }
            "container_rows" => options.container_rows = value.parse().map_err(|_| create_error(setting))?,
            "write_streams" if value == "'auto'" => {}
            "write_streams" => {
                let count = value.parse().map_err(|_| create_error(setting))?;
                options.write_streams = TableOptions::convert_write_streams(Some(count))?;
            }
            "retention" => options.retention_ms = parse_retention(&value)?,
            _ => return Err(create_error(setting)),
        }
    }
    options.validate()?;
    Ok(options)
}

/// `literal` is the SQL text of the value, with its quotes.
fn parse_retention(literal: &str) -> Result<Option<u64>> {
    let text = literal.trim_matches('\'');
    if text.eq_ignore_ascii_case("none") {
        return Ok(None);
    }
    let duration = humantime::parse_duration(text).ok();
    duration.and_then(|duration| duration.as_millis().try_into().ok()).map(Some).ok_or_else(|| {
        Error::invalid_input(format!(
            "retention is {literal}; it must be a duration such as '45d' or '12h', or 'none' to keep every row"
        ))
    })
}
