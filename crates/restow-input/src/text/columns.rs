//! Matches the columns of a file to those of a table, and collects their values into record batches.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Schema, SchemaRef};
use restow_types::{Column, Error, Result, TableSchema};

use super::header::Header;
use super::numbers::proves_decimal_comma;
use super::profile::Profile;
use super::records::{Cell, Key, RecordSink};
use super::values::{ColumnBuilder, Conventions};
use crate::TextOptions;

/// The columns of the table that the file fills, and how their values are written.
#[derive(Clone)]
pub(super) struct ColumnPlan {
    table: TableSchema,
    columns: Vec<(Column, Conventions)>,
    /// For each field of the header, its index in `columns`.
    field_columns: Vec<Option<usize>>,
    pub schema: SchemaRef,
    /// Whether `1.234` is read with a decimal point although no profile has shown that the file allows that.
    may_assume_points: bool,
}

pub(super) struct BatchBuilder<'a> {
    plan: &'a ColumnPlan,
    options: &'a TextOptions,
    builders: Vec<ColumnBuilder<'a>>,
    /// The keys seen in JSON objects, each with its index in `builders`.
    keys: Vec<(String, Option<usize>)>,
    row_count: usize,
    /// Set if a value failed because its column's decimal mark or date order is unknown.
    pub needs_profile: bool,
}

/// Matches a name in any letter case, and else ignoring spaces, hyphens and underscores if that is unambiguous.
pub(super) fn find_table_column<'a>(table: &'a TableSchema, name: &str) -> Option<&'a Column> {
    fn list_letters(name: &str) -> impl Iterator<Item = char> {
        name.chars()
            .filter(|letter| !letter.is_whitespace() && !matches!(letter, '_' | '-'))
            .flat_map(char::to_lowercase)
    }
    table.columns.iter().find(|column| column.name.eq_ignore_ascii_case(name.trim())).or_else(|| {
        let mut matches =
            table.columns.iter().filter(|column| list_letters(&column.name).eq(list_letters(name)));
        matches.next().filter(|_| !name.is_empty() && matches.next().is_none())
    })
}

/// Returns the index of the item named `name`, which is likely `position`.
pub(super) fn find_key<T>(
    items: &[T],
    get_name: impl Fn(&T) -> &str,
    name: &str,
    position: usize,
) -> Option<usize> {
    if items.get(position).is_some_and(|item| get_name(item) == name) {
        return Some(position);
    }
    items.iter().position(|item| get_name(item).eq_ignore_ascii_case(name.trim()))
}

pub(super) fn resolve_name<'a>(
    table: &'a TableSchema,
    name: &str,
    line: u64,
    options: &TextOptions,
) -> Result<Option<&'a Column>> {
    let column = find_table_column(table, name);
    if column.is_some() || options.ignore_unknown_columns {
        return Ok(column);
    }
    let names: Vec<_> = table.columns.iter().map(|column| column.name.as_str()).collect();
    Err(Error::invalid_input(format!(
        "line {line}, column {name:.80?}: the table has no such column, only {}; rename it, add it with ALTER TABLE, \
         or pass --ignore-unknown-columns",
        names.join(", ")
    )))
}

fn create_repetition_error(name: &str, line: u64) -> Error {
    Error::invalid_input(format!(
        "line {line}, column {name:?}: the column appears twice; remove or rename one"
    ))
}

impl ColumnPlan {
    /// JSON Lines, which has no header, fills every column.
    pub fn new(
        table: &TableSchema,
        header: Option<&Header>,
        conventions: Conventions,
        options: &TextOptions,
    ) -> Result<Self> {
        let mut columns: Vec<_> = table.columns.iter().filter(|_| header.is_none()).collect();
        let mut field_columns = Vec::new();
        for (name, line) in
            header.iter().flat_map(|header| header.names.iter().map(|name| (name, header.line)))
        {
            let column = if name.is_empty() { None } else { resolve_name(table, name, line, options)? };
            if column.is_some_and(|column| columns.contains(&column)) {
                return Err(create_repetition_error(name, line));
            }
            field_columns.push(column.map(|_| columns.len()));
            columns.extend(column);
        }
        let schema =
            Arc::new(Schema::new(columns.iter().map(|column| column.to_arrow()).collect::<Vec<_>>()));
        let may_assume_points = header.is_some()
            && conventions.is_point_usual
            && conventions.decimal_mark.is_none()
            && schema.fields().iter().any(|field| field.data_type().is_numeric());
        let columns = columns.into_iter().map(|column| (column.clone(), conventions)).collect();
        Ok(Self { table: table.clone(), columns, field_columns, schema, may_assume_points })
    }

    /// `1.234` is taken to have a decimal point, which a decimal comma in another column puts in doubt.
    pub fn check_assumed_points(&self, profile: &Profile) -> Result<()> {
        let is_numeric = |name: &str| {
            let target = find_table_column(&self.table, name)?;
            Some(target.column_type.to_arrow().is_numeric())
        };
        for source in &profile.columns {
            // A column that is left out counts too. One that is stored as text can hold lists or addresses.
            let comma_column = source.comma_columns.iter().find(|name| is_numeric(name) != Some(false));
            let comma_column = comma_column.or(source.comma_proof_column.as_ref());
            if let Some(comma_column) = comma_column.filter(|_| is_numeric(&source.name) == Some(true)) {
                return Err(Error::invalid_input(format!(
                    "column {:?}: its points may separate thousands, because column {comma_column:?} is written for \
                     a decimal comma; pass --decimal-mark comma if they do, --decimal-mark point if that column is \
                     text, or else write both columns in one style",
                    source.name
                )));
            }
        }
        Ok(())
    }

    /// Takes each decimal mark and date order that no option gave from `profile`.
    pub fn adopt_conventions(&mut self, profile: &Profile) {
        self.may_assume_points = false;
        for source in &profile.columns {
            let target = find_table_column(&self.table, &source.name);
            if let Some((_, conventions)) = self.columns.iter_mut().find(|(column, _)| Some(column) == target)
            {
                conventions.decimal_mark = conventions.decimal_mark.or(source.decimal_mark);
                conventions.has_mixed_marks = source.has_mixed_marks();
                conventions.date_order = conventions.date_order.or(source.date_order);
            }
        }
    }
}

impl<'a> BatchBuilder<'a> {
    pub fn new(plan: &'a ColumnPlan, options: &'a TextOptions) -> Self {
        let builders = plan
            .columns
            .iter()
            .map(|(column, conventions)| ColumnBuilder::new(column, *conventions, options));
        Self {
            plan,
            options,
            builders: builders.collect(),
            keys: Vec::new(),
            row_count: 0,
            needs_profile: false,
        }
    }

    fn resolve_key(&mut self, name: &str, position: usize, line: u64) -> Result<Option<usize>> {
        if let Some(index) = find_key(&self.keys, |(key, _)| key, name, position) {
            return Ok(self.keys[index].1);
        }
        let target = resolve_name(&self.plan.table, name, line, self.options)?;
        let index = self.plan.columns.iter().position(|(column, _)| Some(column) == target);
        if self.keys.len() < restow_types::MAX_COLUMN_COUNT {
            self.keys.push((name.to_owned(), index));
        }
        Ok(index)
    }

    pub fn finish_batch(self) -> Result<RecordBatch> {
        let arrays = self.builders.into_iter().map(ColumnBuilder::finish_array).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(self.row_count));
        Ok(RecordBatch::try_new_with_options(self.plan.schema.clone(), arrays, &options)?)
    }
}

impl RecordSink for BatchBuilder<'_> {
    fn add_cell(&mut self, key: Key, cell: Option<Cell>, line: u64) -> Result<()> {
        let index = match key {
            Key::Index(index) => self.plan.field_columns[index],
            Key::Name { name, position } => self.resolve_key(name, position, line)?,
        };
        let Some(index) = index else { return Ok(()) };
        let (builder, (column, _)) = (&mut self.builders[index], &self.plan.columns[index]);
        if builder.row_count > self.row_count {
            return Err(create_repetition_error(&column.name, line));
        }
        if self.plan.may_assume_points
            && self.plan.schema.field(index).data_type().is_string()
            && column.logical_type.is_none()
            && cell.is_some_and(|cell| proves_decimal_comma(cell.text.trim_ascii()))
        {
            self.needs_profile = true;
            return Err(Error::internal("a decimal comma in a column of text needs the profile of the file"));
        }
        builder.add_value(cell).map_err(|error| {
            self.needs_profile = error.is_ambiguity();
            let cause = error.describe_cause(cell.map_or("", |cell| cell.text), column);
            Error::invalid_input(format!("line {line}, column {:?}: {cause}", column.name))
        })
    }

    fn finish_record(&mut self) {
        self.row_count += 1;
        self.builders
            .iter_mut()
            .filter(|builder| builder.row_count < self.row_count)
            .for_each(ColumnBuilder::add_null);
    }
}
