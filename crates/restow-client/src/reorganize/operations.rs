//! The built-in reorganizations, with their columns given by name.

use std::fmt;

use restow_format::quad_tree::BoundingBox;
use restow_rewrite::{Reorganization, RowOrder};
use restow_types::{ColumnId, IndexDefinition, Result, TableSchema};

use super::{ReorganizeOptions, ReorganizeReport};
use crate::Client;

#[derive(Clone, Debug, PartialEq)]
pub enum Operation {
    /// Splits the quad-tree leaves that intersect `region`, which wraps if `x_min` is above `x_max`. A
    /// container with no tree on `x` and `y` gets one instead.
    Split {
        x: String,
        y: String,
        region: BoundingBox,
    },
    /// Moves the blocks that were appended after the tree was created into its leaves.
    Absorb {
        x: String,
        y: String,
    },
    /// Orders rows by each column in turn or, with `use_curve`, along a Hilbert curve over all of them.
    Recluster {
        columns: Vec<String>,
        use_curve: bool,
    },
    /// Merges small blocks, within each leaf of a tree.
    Merge,
    /// Adds a secondary index or, with `included` columns, a covering index.
    AddIndex {
        column: String,
        included: Vec<String>,
    },
    DropIndex {
        column: String,
        included: Vec<String>,
    },
}

impl Operation {
    pub(super) fn resolve_columns(&self, schema: &TableSchema) -> Result<Reorganization> {
        let find_id = |name: &String| schema.find_column(name).map(|column| column.id);
        let find_ids = |names: &[String]| names.iter().map(find_id).collect::<Result<Vec<ColumnId>>>();
        let define_index = |column, included: &[String]| -> Result<_> {
            Ok(match (find_id(column)?, find_ids(included)?) {
                (key, included) if included.is_empty() => IndexDefinition::Secondary { key },
                (key, included) => IndexDefinition::Covering { key, included },
            })
        };
        let reorganization = match self {
            Self::Split { x, y, region } => {
                Reorganization::Split { x: find_id(x)?, y: find_id(y)?, region: *region }
            }
            Self::Absorb { x, y } => Reorganization::Absorb { x: find_id(x)?, y: find_id(y)? },
            Self::Recluster { columns, use_curve } => {
                let create_order = if *use_curve { RowOrder::Curve } else { RowOrder::Columns };
                Reorganization::Recluster(create_order(find_ids(columns)?))
            }
            Self::Merge => Reorganization::Merge,
            Self::AddIndex { column, included } => Reorganization::AddIndex(define_index(column, included)?),
            Self::DropIndex { column, included } => {
                Reorganization::DropIndex(define_index(column, included)?)
            }
        };
        reorganization.validate_parameters(schema)?;
        Ok(reorganization)
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe_index = |column: &str, included: &[String]| match included {
            [] => format!("index on {column}"),
            _ => format!("index on {column} including {}", included.join(",")),
        };
        match self {
            Self::Split { x, y, region: BoundingBox { x_min, y_min, x_max, y_max } } => {
                write!(formatter, "split {x},{y} in box {x_min:?},{y_min:?},{x_max:?},{y_max:?}")
            }
            Self::Absorb { x, y } => write!(formatter, "absorb into the tree on {x},{y}"),
            Self::Recluster { columns, use_curve } => {
                write!(
                    formatter,
                    "recluster by {}{}",
                    if *use_curve { "a curve over " } else { "" },
                    columns.join(",")
                )
            }
            Self::Merge => formatter.write_str("merge"),
            Self::AddIndex { column, included } => {
                write!(formatter, "add {}", describe_index(column, included))
            }
            Self::DropIndex { column, included } => {
                write!(formatter, "drop {}", describe_index(column, included))
            }
        }
    }
}

fn copy_names(names: &[&str]) -> Vec<String> {
    names.iter().map(ToString::to_string).collect()
}

/// Shorthands for [`Client::reorganize`]; [`Operation`] describes each.
impl Client {
    pub async fn split(
        &self,
        table: &str,
        [x, y]: [&str; 2],
        region: BoundingBox,
        options: &ReorganizeOptions,
    ) -> Result<ReorganizeReport> {
        self.reorganize(table, &Operation::Split { x: x.into(), y: y.into(), region }, options).await
    }

    pub async fn recluster(
        &self,
        table: &str,
        columns: &[&str],
        options: &ReorganizeOptions,
    ) -> Result<ReorganizeReport> {
        self.reorganize(
            table,
            &Operation::Recluster { columns: copy_names(columns), use_curve: false },
            options,
        )
        .await
    }

    pub async fn merge(&self, table: &str, options: &ReorganizeOptions) -> Result<ReorganizeReport> {
        self.reorganize(table, &Operation::Merge, options).await
    }

    pub async fn add_index(
        &self,
        table: &str,
        column: &str,
        included: &[&str],
        options: &ReorganizeOptions,
    ) -> Result<ReorganizeReport> {
        let operation = Operation::AddIndex { column: column.into(), included: copy_names(included) };
        self.reorganize(table, &operation, options).await
    }

    pub async fn drop_index(
        &self,
        table: &str,
        column: &str,
        included: &[&str],
        options: &ReorganizeOptions,
    ) -> Result<ReorganizeReport> {
        let operation = Operation::DropIndex { column: column.into(), included: copy_names(included) };
        self.reorganize(table, &operation, options).await
    }
}
