//! The Arrow PyCapsule interface, by which batches cross in both directions without a copy.

use std::ffi::CStr;

use arrow::array::{RecordBatch, RecordBatchIterator, RecordBatchReader};
use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ffi::FFI_ArrowSchema;
use arrow::ffi_stream::{FFI_ArrowArrayStream, RecordBatchStreamReader};
use pyo3::prelude::*;
use pyo3::types::PyCapsule;
use restow_types::Error;

use crate::error::CallResult;

const STREAM_CAPSULE_NAME: &CStr = c"arrow_array_stream";

/// Batches in memory.
#[pyclass(frozen, module = "restow._native")]
pub struct Batches {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
}

#[pymethods]
impl Batches {
    #[pyo3(signature = (requested_schema=None))]
    fn __arrow_c_stream__<'py>(
        &self,
        py: Python<'py>,
        requested_schema: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyCapsule>> {
        // The protocol lets a producer ignore the request.
        drop(requested_schema);
        export_stream(
            py,
            RecordBatchIterator::new(self.batches.clone().into_iter().map(Ok), self.schema.clone()),
        )
    }
}

pub fn export_stream(
    py: Python<'_>,
    reader: impl RecordBatchReader + Send + 'static,
) -> PyResult<Bound<'_, PyCapsule>> {
    PyCapsule::new_with_value(py, FFI_ArrowArrayStream::new(Box::new(reader)), STREAM_CAPSULE_NAME)
}

pub fn export_schema<'py>(py: Python<'py>, schema: &Schema) -> CallResult<Bound<'py, PyCapsule>> {
    let schema = FFI_ArrowSchema::try_from(schema).map_err(Error::from)?;
    Ok(PyCapsule::new_with_value(py, schema, c"arrow_schema")?)
}

/// Takes the stream out of a capsule that `__arrow_c_stream__` returned.
#[allow(unsafe_code)]
pub fn import_stream(capsule: &Bound<'_, PyAny>) -> CallResult<RecordBatchStreamReader> {
    let capsule = capsule.cast::<PyCapsule>().map_err(PyErr::from)?;
    let pointer = capsule.pointer_checked(Some(STREAM_CAPSULE_NAME))?;
    // SAFETY: by the PyCapsule interface, a capsule with this name points to an ArrowArrayStream that a consumer
    // may move. `from_raw` marks the original as released, so the capsule's destructor leaves it alone.
    let stream = unsafe { FFI_ArrowArrayStream::from_raw(pointer.as_ptr().cast()) };
    Ok(capsule.py().detach(|| RecordBatchStreamReader::try_new(stream)).map_err(convert_input_error)?)
}

pub fn convert_input_error(error: ArrowError) -> Error {
    Error::invalid_input(format!("cannot read data as a table: {error}"))
}
