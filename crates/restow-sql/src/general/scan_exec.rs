//! Runs a scan as a leaf of a physical plan.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{StreamExt, TryStreamExt, stream};
use restow_scan::Expression;
use restow_types::{ColumnId, Value};

use super::provider::{MAX_ROW_IDS_PER_SCAN, ScanProvider};
use super::pushdown::RowDecoder;
use super::source_exec::{Source, SourceExec};
use super::stages::{LargeScanSignal, is_large_scan};
use super::{convert_batch, wrap_error};
use crate::BatchStream;
use crate::ordered_scan::execute_in_row_id_order;
use crate::scan::Scan;

pub(super) type ScanExec = SourceExec<ScanProvider>;

impl fmt::Display for ScanProvider {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "ScanExec: {}", self.scan.table.name)
    }
}

impl Source for ScanProvider {
    const OPERATOR_NAME: &str = "ScanExec";

    fn get_schema(&self) -> SchemaRef {
        self.schema.inner().clone()
    }

    fn estimate_row_count(&self) -> u64 {
        Self::estimate_row_count(self)
    }

    fn read_rows(&self, context: &TaskContext) -> Result<SendableRecordBatchStream> {
        let decoders = self.row_decoders.clone();
        let schema = self.get_schema();
        let finish_batch = move |batch| decode_scan_batch(batch, &decoders, &schema);
        let mut batches = start_scan(self).map_err(wrap_error)?;
        if let Some(signal) = context.session_config().get_extension::<LargeScanSignal>() {
            let is_large = Arc::new(AtomicBool::new(false));
            let report_large_scan = {
                let (signal, is_large) = (signal.clone(), is_large.clone());
                move || {
                    is_large.store(true, Ordering::Relaxed);
                    signal.proof.notify_one();
                    Ok(())
                }
            };
            let wait_for_decision = move |batch| {
                let signal = is_large.load(Ordering::Relaxed).then(|| signal.clone());
                async move {
                    if let Some(signal) = signal {
                        _ = signal.continuation.acquire().await;
                    }
                    batch
                }
            };
            batches =
                watch_scan(batches, self.scan.clone(), report_large_scan).then(wait_for_decision).boxed();
        }
        let batches = batches.map(move |batch| batch.and_then(&finish_batch).map_err(wrap_error));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.get_schema(), batches)))
    }
}

/// Calls `report_large_scan` once, if `scan` proves large while it yields `batches`. An error of it is the next item.
pub(super) fn watch_scan(
    mut batches: BatchStream,
    scan: Scan,
    report_large_scan: impl FnOnce() -> restow_types::Result<()> + Send + 'static,
) -> BatchStream {
    let mut report = Some(report_large_scan);
    // A scan is polled for each page that arrives, even if it yields no batch until its end.
    let poll_batch = move |context: &mut Context| {
        let item = batches.poll_next_unpin(context);
        let is_large =
            |_: &mut _| scan.get_statistics().is_some_and(|summary| is_large_scan(&scan.output, &summary));
        match report.take_if(is_large).map(|report| report()) {
            Some(Err(error)) => Poll::Ready(Some(Err(error))),
            _ => item,
        }
    };
    stream::poll_fn(poll_batch).boxed()
}

/// Converts a batch of a scan to `schema`, and drops any further columns.
pub(super) fn decode_scan_batch(
    batch: RecordBatch,
    decoders: &[(usize, RowDecoder)],
    schema: &SchemaRef,
) -> restow_types::Result<RecordBatch> {
    if decoders.is_empty() && !schema.fields().iter().any(|field| field.data_type().is_nested()) {
        return convert_batch(&batch, schema);
    }
    let mut columns = batch.columns().to_vec();
    for (index, decoder) in decoders {
        columns[*index] = decoder.decode_values(&columns[*index])?;
    }
    for (column, field) in columns.iter_mut().zip(schema.fields()) {
        *column = restow_nested::decode_if_array(column, field.data_type())?;
    }
    convert_batch(&RecordBatch::try_from_iter(columns.into_iter().map(|column| ("", column)))?, schema)
}

pub(super) fn test_row_ids(row_ids: &[i64]) -> Expression {
    let values = row_ids.iter().map(|row_id| Some(Value::Int(*row_id))).collect();
    Expression::InList { input: Expression::Column(ColumnId::ROW_ID).into(), values }
}

fn start_scan(provider: &ScanProvider) -> restow_types::Result<BatchStream> {
    let is_ordered = provider.is_in_row_id_order && !provider.is_sorted_later;
    let execute_scan =
        move |scan: &Scan| if is_ordered { execute_in_row_id_order(scan) } else { scan.execute() };
    let Some(row_ids) = provider.row_ids.clone() else { return execute_scan(&provider.scan) };
    let scan = provider.scan.clone();
    let starts = stream::iter((0..row_ids.len()).step_by(MAX_ROW_IDS_PER_SCAN));
    let scan_rows = move |start: usize| {
        let mut scan = scan.clone();
        scan.filters.push(test_row_ids(&row_ids[start..row_ids.len().min(start + MAX_ROW_IDS_PER_SCAN)]));
        execute_scan(&scan)
    };
    Ok(starts.map(scan_rows).try_flatten().boxed())
}
