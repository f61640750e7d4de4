//! Appends a stream of record batches as one atomic commit, in bounded memory.

mod block_encoder;
mod conversion;
mod decoded_size;
mod earlier_schemas;
mod renamed_tables;
mod route;
mod segments;
mod speculation;
mod table_creation;
mod used_ids;

use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use restow_format::{DataBlockReader, EncodedBlock};
use restow_protocol::messages::append_stages::{AppendStage, StageTimer};
use restow_protocol::messages::container::{AppendSize, MAX_SINGLE_BLOCK_BYTES};
use restow_protocol::messages::streams::{ReadSourceOffsets, SourceOffsets};
use restow_types::{Column, Error, ErrorKind, Result, TableId, TableLayout, TableSchema, TableVersion};
use tokio::sync::SetOnce;

pub use self::block_encoder::create_block_encoder;
pub(crate) use self::block_encoder::serialize_block_format;
pub use self::conversion::derive_table_schema;
use self::conversion::{ColumnMapping, convert_batch, map_columns, needs_conversion};
use self::decoded_size::choose_slice_rows;
pub use self::renamed_tables::{
    StatedTable, create_dropped_retry_error, format_table_id, needs_retry_hint, parse_table_id,
};
pub(crate) use self::route::AppendViews;
use self::segments::{Segment, SegmentBuilder};
pub use self::table_creation::TableCreation;
use crate::change::MergeKeys;
use crate::{Client, Receipt, StatementCommit, TableOptions, TableSnapshot, Upload};

/// Each thread holds one segment, so the limit bounds the memory of an append.
static ENCODING_THREAD_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from).min(6));

/// An upload opens once its first segment is encoded, so that it states its size and holds back no other append while it
/// has nothing to send. With a slower input it opens after this time, to report a rejection early.
const FIRST_SEGMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// When the caller commits an upload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitTime {
    /// A single small block is then sent with the commit.
    Immediate,
    /// Other work may come first, so the blocks are staged meanwhile.
    Later,
}

#[derive(Clone, Debug)]
pub struct AppendOptions {
    /// A retry with the same id, routing key and rows returns the first receipt for 24 hours. The same id and
    /// routing key with other rows is an error.
    pub id: String,
    /// Selects the write stream. The default is `id`.
    pub routing_key: Option<String>,
}

impl AppendOptions {
    pub fn with_id(id: impl Into<String>) -> Self {
        Self { id: id.into(), routing_key: None }
    }

    pub(crate) fn get_routing_key(&self) -> &str {
        self.routing_key.as_ref().unwrap_or(&self.id)
    }
}

impl Default for AppendOptions {
    /// Uses a random id.
    fn default() -> Self {
        Self::with_id(format!("{:032x}", rand::random::<u128>()))
    }
}

impl Client {
    /// Creates a missing table with the columns of an append's input.
    pub async fn create_table_for_append(
        &self,
        table: &str,
        input: &Schema,
        options: TableOptions,
    ) -> Result<Arc<TableSnapshot>> {
        self.find_or_create_append_table(table, input, options, &TableCreation::default()).await
    }

    /// Like [`Self::create_table_for_append`]. `creation` records whether this call has created the table.
    pub async fn find_or_create_append_table(
        &self,
        table: &str,
        input: &Schema,
        options: TableOptions,
        creation: &TableCreation,
    ) -> Result<Arc<TableSnapshot>> {
        match self.find_or_create_table(table, derive_table_schema(input)?, options, creation).await {
            // Whether or not the table now exists, no row has been submitted.
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => {
                Err(error.with_kind(ErrorKind::Unavailable))
            }
            result => result,
        }
    }

    /// Appends all of `batches` or nothing. An error in the stream aborts the append.
    ///
    /// Columns match by name, in any order and letter case, and values are converted only without loss. The
    /// input needs every column that the table was created with; a column added later defaults to null.
    ///
    /// `OutcomeUnknown` states a longer form of the id, with which a retry also finds the table after a rename.
    pub async fn append(
        &self,
        table: &str,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
        options: &AppendOptions,
    ) -> Result<Receipt> {
        let commit = StatementCommit::for_append(options.clone(), false);
        let result = self.append_with_commit(table, batches, &commit).await;
        result.map_err(|error| match needs_retry_hint(&error) {
            true => Error::outcome_unknown(format!("{error}; retry with the id {}", commit.get_id())),
            false => error,
        })
    }

    /// Like [`Self::append`]. After `OutcomeUnknown`, [`StatementCommit::get_id`] returns the id for the retry.
    pub async fn append_with_commit(
        &self,
        table: &str,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
        commit: &StatementCommit,
    ) -> Result<Receipt> {
        let upload = if commit.stated_table.is_some() {
            let snapshot = self.get_append_view(table, commit).await?;
            self.upload_rows(table, &snapshot, batches.boxed(), commit, CommitTime::Immediate).await?
        } else {
            self.upload_to_current_version(table, batches.boxed(), commit).await?
        };
        commit.commit_upload(upload).await
    }

    /// Returns the exclusive end of the offsets that `table` holds of each source. See [`StatementCommit::for_source`].
    pub async fn get_offsets(&self, table: &str) -> Result<BTreeMap<String, u64>> {
        Ok(self.read_source_offsets(self.get_table_snapshot(table).await?.id, false).await?.ends)
    }

    pub(crate) async fn read_source_offsets(
        &self,
        table: TableId,
        includes_snapshot: bool,
    ) -> Result<SourceOffsets> {
        let handle = self.get_table_handle(table)?;
        let request = ReadSourceOffsets { table, includes_snapshot };
        handle
            .call_leader(&request, self.get_call_deadline())
            .await?
            .ok_or_else(|| handle.create_dropped_error())
    }

    pub(crate) async fn upload_rows(
        &self,
        table: &str,
        snapshot: &Arc<TableSnapshot>,
        batches: BoxStream<'_, Result<RecordBatch>>,
        commit: &StatementCommit,
        commit_time: CommitTime,
    ) -> Result<Upload> {
        let routes = SetOnce::new_with(Some(snapshot.clone()));
        self.encode_and_upload(table, snapshot, &routes, batches, commit, commit_time).await
    }

    /// Encodes under `snapshot`, and sends nothing before it has `routes`, which have the same definition.
    async fn encode_and_upload(
        &self,
        table: &str,
        snapshot: &Arc<TableSnapshot>,
        routes: &SetOnce<Arc<TableSnapshot>>,
        mut batches: BoxStream<'_, Result<RecordBatch>>,
        commit: &StatementCommit,
        commit_time: CommitTime,
    ) -> Result<Upload> {
        let mut timer = StageTimer::default();
        let mut merge_keys = None;
        if !commit.merge_on.is_empty() {
            let read_input = MergeKeys::read_input(&snapshot.schema, &commit.merge_on, batches);
            let (keys, rows) = self.run_until_deadline(read_input).await?;
            merge_keys = Some(Box::new(keys));
            batches = futures::stream::iter(rows).map(Ok).boxed();
        }
        let backlog_entry = self.shared.backlogs.add_append(snapshot.id, Instant::now())?;
        let options = commit.get_options();
        let input = AppendInput {
            client: self,
            table,
            snapshot,
            options,
            schema: snapshot.schema.clone(),
            initial_column_count: None,
            earlier_schemas: None,
            batches: batches.fuse().boxed(),
            remainder: None,
            mapping: None,
            builder: SegmentBuilder::default(),
        };
        let mut blocks = input.encode_blocks().peekable();
        let create_upload = |routes, min_size| {
            let source = commit.get_source();
            let mut upload =
                self.create_append(routes, &options.id, options.get_routing_key(), source, min_size);
            upload.backlog_entry = Some(backlog_entry);
            upload
        };
        let (mut upload, mut segment) = {
            let mut first_segment = pin!(self.run_until_deadline(blocks.try_next()));
            match tokio::time::timeout(FIRST_SEGMENT_TIMEOUT, &mut first_segment).await {
                Ok(segment) => {
                    let segment = segment?;
                    let size = measure_blocks(segment.as_deref().unwrap_or_default())?;
                    timer.finish_stage(AppendStage::Encoding);
                    (create_upload(routes.wait().await, Some(size)), segment)
                }
                Err(_) => {
                    let upload = create_upload(routes.wait().await, None);
                    let result = futures::try_join!(upload.open(), first_segment)?;
                    timer.finish_stage(AppendStage::Encoding);
                    result
                }
            }
        };
        upload.timer = timer;
        upload.merge_keys = merge_keys;
        let needs_one_call = commit_time == CommitTime::Immediate
            && !commit.is_change()
            && matches!(segment.as_deref(), Some([block]) if block.bytes.len() <= MAX_SINGLE_BLOCK_BYTES)
            && matches!(Pin::new(&mut blocks).peek().now_or_never(), Some(None));
        if !needs_one_call && !upload.has_opened() {
            upload = upload.open().await?;
        }
        while let Some(segment_blocks) = segment {
            for block in segment_blocks {
                upload.write_block(block, Vec::new()).await?;
            }
            segment = self.run_until_deadline(blocks.try_next()).await?;
        }
        Ok(upload)
    }

    /// Like [`Self::append`], for an iterator that may block, such as a file reader. It runs on its own thread.
    pub async fn append_reader(
        &self,
        table: &str,
        batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
        options: &AppendOptions,
    ) -> Result<Receipt> {
        self.append(table, read_on_thread(batches), options).await
    }

    /// Like [`Self::append_with_commit`], for an iterator of rows that were converted for the schema of `snapshot`. It fails if that table has
    /// lost the name `table`. Without a snapshot, it appends to the table that has the name.
    pub async fn append_parsed_rows(
        &self,
        table: &str,
        snapshot: Option<&Arc<TableSnapshot>>,
        batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
        commit: &StatementCommit,
    ) -> Result<Receipt> {
        let Some(snapshot) = snapshot else {
            return self.append_with_commit(table, read_on_thread(batches), commit).await;
        };
        let batches = read_on_thread(batches).boxed();
        commit
            .commit_upload(self.upload_rows(table, snapshot, batches, commit, CommitTime::Immediate).await?)
            .await
    }

    /// The first half of [`Self::append_parsed_rows`]. [`StatementCommit::commit_upload`] is the second.
    pub async fn upload_parsed_rows(
        &self,
        table: &str,
        snapshot: &Arc<TableSnapshot>,
        batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
        commit: &StatementCommit,
    ) -> Result<Upload> {
        self.upload_rows(table, snapshot, read_on_thread(batches).boxed(), commit, CommitTime::Later).await
    }
}

/// Returns the columns of `batch` as a table with `schema` stores them.
pub(crate) fn convert_columns(schema: &TableSchema, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
    convert_batch(schema, &map_columns(schema, batch.schema_ref())?, batch)
}

pub(crate) fn read_on_thread(
    mut batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
) -> impl Stream<Item = Result<RecordBatch>> + Send {
    let (sender, receiver) = tokio::sync::mpsc::channel(2);
    let reader =
        tokio::task::spawn_blocking(move || batches.try_for_each(|batch| sender.blocking_send(batch).ok()));
    futures::stream::try_unfold((receiver, reader), |(mut receiver, reader)| async move {
        match receiver.recv().await {
            Some(batch) => Ok(Some((batch?, (receiver, reader)))),
            // A panic also closes the channel, and must not commit the rows before it.
            None => reader
                .await
                .map(|_| None)
                .map_err(|error| Error::invalid_input(format!("cannot read the input: {error}"))),
        }
    })
}

fn measure_blocks(blocks: &[EncodedBlock]) -> Result<AppendSize> {
    let mut size = AppendSize::default();
    for block in blocks {
        size.row_count += DataBlockReader::from_block(block)?.get_row_count() as u64;
        size.byte_count += block.fingerprint.length;
    }
    Ok(size)
}

fn encode_segment(
    segment: Segment,
    schema: Arc<TableSchema>,
    layout: Arc<TableLayout>,
) -> impl Future<Output = Result<Vec<EncodedBlock>>> {
    let task = tokio::task::spawn_blocking(move || segment.encode_blocks(&schema, layout.kd_tree.as_ref()));
    async { task.await.map_err(Error::internal)? }
}

struct AppendInput<'a> {
    client: &'a Client,
    table: &'a str,
    snapshot: &'a TableSnapshot,
    options: &'a AppendOptions,
    /// That of the blocks. A retry must repeat the values of the columns that have been dropped since its first attempt.
    schema: Arc<TableSchema>,
    /// The number of columns that the table was created with, once it has been read.
    initial_column_count: Option<usize>,
    /// The result of [`Client::list_earlier_schemas`], once it has been read.
    earlier_schemas: Option<Vec<Arc<TableSchema>>>,
    batches: BoxStream<'a, Result<RecordBatch>>,
    /// The rows of the current batch that have not been converted.
    remainder: Option<RecordBatch>,
    /// The mapping of the latest input schema.
    mapping: Option<(SchemaRef, Arc<ColumnMapping>)>,
    builder: SegmentBuilder,
}

impl<'a> AppendInput<'a> {
    /// Returns the blocks of each segment, in input order.
    fn encode_blocks(self) -> BoxStream<'a, Result<Vec<EncodedBlock>>> {
        let snapshot = self.snapshot;
        let segments = futures::stream::try_unfold(self, |input| {
            input
                .read_segment()
                .map_ok(|read| read.map(|(segment, input)| ((segment, input.schema.clone()), input)))
        });
        let encodings = segments.map_ok(move |(segment, schema)| {
            let layout =
                if Arc::ptr_eq(&schema, &snapshot.schema) { snapshot.layout.clone() } else { Arc::default() };
            encode_segment(segment, schema, layout)
        });
        encodings.try_buffered(*ENCODING_THREAD_COUNT).boxed()
    }

    async fn read_segment(mut self) -> Result<Option<(Segment, Self)>> {
        loop {
            let batch = match self.remainder.take() {
                Some(batch) => Some(batch),
                None => self.batches.try_next().await?,
            };
            let Some(batch) = batch else { return Ok(self.builder.finish().map(|segment| (segment, self))) };
            let row_count = choose_slice_rows(&batch)?;
            self.remainder =
                (batch.num_rows() > row_count).then(|| batch.slice(row_count, batch.num_rows() - row_count));
            let slice = batch.slice(0, row_count);
            let mapping = self.get_mapping(slice.schema()).await?;
            let schema = self.schema.clone();
            let arrays = if needs_conversion(&schema, &mapping, &slice) {
                let task = tokio::task::spawn_blocking(move || convert_batch(&schema, &mapping, &slice));
                task.await.map_err(Error::internal)??
            } else {
                convert_batch(&schema, &mapping, &slice)?
            };
            if let Some(segment) = self.builder.add_rows(arrays)? {
                return Ok(Some((segment, self)));
            }
        }
    }

    async fn get_mapping(&mut self, input: SchemaRef) -> Result<Arc<ColumnMapping>> {
        if let Some((_, mapping)) = self.mapping.as_ref().filter(|(schema, _)| *schema == input) {
            return Ok(mapping.clone());
        }
        if self.earlier_schemas.is_none() {
            self.earlier_schemas = Some(self.client.list_earlier_schemas(self.snapshot, self.options).await?);
        }
        let schemas = self.earlier_schemas.clone().unwrap_or_default();
        let mut earlier_mappings =
            schemas.iter().map(|schema| Some((schema.clone(), map_columns(schema, &input).ok()?)));
        // A name may belong to another column by now, so a retry prefers the names of its commit.
        let (schema, mapping) = match earlier_mappings.next().flatten() {
            Some(mapping) => mapping,
            None => match self.map_current_columns(&input).await {
                Err(error) if error.kind == ErrorKind::InvalidInput => {
                    earlier_mappings.flatten().next().ok_or(error)?
                }
                result => (self.snapshot.schema.clone(), result?),
            },
        };
        if self.mapping.is_none() && schema.columns.iter().any(|column| self.schema.is_dropped(column.id)) {
            self.schema = schema.clone();
        }
        let find_index = |column: &Column| mapping[schema.find_position(column.id)?];
        let mapping = self.schema.columns.iter().map(find_index).collect();
        Ok(self.mapping.insert((input, Arc::new(mapping))).1.clone())
    }

    async fn map_current_columns(&mut self, input: &Schema) -> Result<ColumnMapping> {
        let mapping = map_columns(&self.snapshot.schema, input)?;
        let Some(index) = mapping.iter().position(Option::is_none) else { return Ok(mapping) };
        let initial_column_count = match self.initial_column_count {
            Some(count) => count,
            None => {
                let schemas = self.client.read_schemas(self.snapshot.id, TableVersion(0)).await?;
                *self
                    .initial_column_count
                    .insert(schemas.first().map_or(0, |schema| schema.count_column_ids()))
            }
        };
        let column = &self.snapshot.schema.columns[index];
        if column.id.0 as usize <= initial_column_count {
            return Err(Error::invalid_input(format!(
                "the input lacks column {:?} ({}) of table {:?}; add it, with nulls if it has no values",
                column.name,
                column.format_type(),
                self.table
            )));
        }
        Ok(mapping)
    }
}
