//! Converts errors to the exceptions of `restow.errors`.

use pyo3::prelude::*;
use restow_types::Error;

pub type CallResult<T> = Result<T, CallError>;

/// An error of the client, or an exception such as the `KeyboardInterrupt` of a signal handler.
pub enum CallError {
    Client(Error),
    Python(PyErr),
}

impl From<Error> for CallError {
    fn from(error: Error) -> Self {
        Self::Client(error)
    }
}

impl From<PyErr> for CallError {
    fn from(error: PyErr) -> Self {
        Self::Python(error)
    }
}

impl From<CallError> for PyErr {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Client(error) => Python::attach(|py| match create_exception(py, &error) {
                Ok(exception) => Self::from_value(exception),
                Err(error) => error,
            }),
            CallError::Python(error) => error,
        }
    }
}

pub fn get_class_name(error: &Error) -> String {
    format!("{:?}Error", error.kind)
}

pub fn create_exception<'py>(py: Python<'py>, error: &Error) -> PyResult<Bound<'py, PyAny>> {
    let exception = py.import("restow.errors")?.getattr(get_class_name(error))?.call1((&error.message,))?;
    if let Some(delay) = error.get_retry_delay() {
        exception.setattr("retry_after", delay.as_secs_f64())?;
    }
    Ok(exception)
}
