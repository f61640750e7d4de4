//! The arguments and outcomes of reorganizations.

use pyo3::prelude::*;
use restow_client::{BoundingBox, Client, ContainerOutcome, Operation};

use crate::error::create_exception;

/// A dictionary whose keys select the operation. `None` is a merge.
#[derive(FromPyObject)]
pub enum OperationArguments {
    Split {
        #[pyo3(item)]
        columns: [String; 2],
        #[pyo3(item("box"))]
        edges: [f64; 4],
    },
    Absorb {
        #[pyo3(item("tree_columns"))]
        columns: [String; 2],
    },
    Recluster {
        #[pyo3(item)]
        by: Vec<String>,
        #[pyo3(item)]
        curve: bool,
    },
    Index {
        #[pyo3(item)]
        column: String,
        #[pyo3(item("include"))]
        included: Vec<String>,
        #[pyo3(item)]
        drop: bool,
    },
}

impl From<OperationArguments> for Operation {
    fn from(arguments: OperationArguments) -> Self {
        match arguments {
            OperationArguments::Split { columns: [x, y], edges: [x_min, y_min, x_max, y_max] } => {
                Self::Split { x, y, region: BoundingBox { x_min, y_min, x_max, y_max } }
            }
            OperationArguments::Absorb { columns: [x, y] } => Self::Absorb { x, y },
            OperationArguments::Recluster { by, curve } => Self::Recluster { columns: by, use_curve: curve },
            OperationArguments::Index { column, included, drop: false } => {
                Self::AddIndex { column, included }
            }
            OperationArguments::Index { column, included, drop: true } => {
                Self::DropIndex { column, included }
            }
        }
    }
}

/// The fields of `restow.ContainerOutcome`.
#[derive(IntoPyObject)]
pub struct OutcomeFields<'py> {
    container: u32,
    version: Option<u64>,
    row_count: u64,
    bytes_written: u64,
    error: Option<Bound<'py, PyAny>>,
}

#[derive(IntoPyObject)]
pub struct ReportFields<'py> {
    version: u64,
    items: Vec<OutcomeFields<'py>>,
    /// The exception to raise.
    pub error: Option<Bound<'py, PyAny>>,
}

pub fn convert_outcomes<'py>(
    py: Python<'py>,
    base_version: u64,
    outcomes: &[ContainerOutcome],
) -> PyResult<ReportFields<'py>> {
    let convert_error = |error: Option<_>| error.map(|error| create_exception(py, error)).transpose();
    let mut items = Vec::new();
    for ContainerOutcome { container, bytes_written, result } in outcomes {
        items.push(OutcomeFields {
            container: container.0,
            version: result.as_ref().ok().map(|receipt| receipt.version.0),
            row_count: result.as_ref().map_or(0, |receipt| receipt.row_count),
            bytes_written: *bytes_written,
            error: convert_error(result.as_ref().err())?,
        });
    }
    Ok(ReportFields {
        version: items.iter().filter_map(|item| item.version).max().unwrap_or(base_version),
        items,
        error: convert_error(Client::select_error(
            outcomes.iter().filter_map(|outcome| outcome.result.as_ref().err()),
        ))?,
    })
}
