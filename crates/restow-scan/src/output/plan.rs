//! The checked output of a scan, and its schemas.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use restow_types::{ColumnId, ColumnType, Error, MAX_COLUMN_COUNT, Result};

use super::top_k::TopKPlan;
use crate::aggregate::Aggregation;
use crate::columns::Slot;
use crate::expression::compile::{Compiler, check_limit};
use crate::{ScanOutput, TopK};

pub(crate) struct OutputPlan {
    pub kind: OutputKind,
    /// For rows, the columns of `page_schema`: the projection, then the other columns of the sort keys.
    pub row_slots: Vec<Slot>,
    pub page_schema: SchemaRef,
    pub result_schema: SchemaRef,
}

pub(crate) enum OutputKind {
    Rows,
    TopK(TopKPlan),
    Aggregates(Box<Aggregation>),
}

impl OutputPlan {
    /// `may_prune` tells whether a top-k scan may skip the rows after its bound.
    pub fn compile(compiler: &mut Compiler, output: &ScanOutput, may_prune: bool) -> Result<Self> {
        match output {
            ScanOutput::Rows { projection, top_k } => {
                Self::compile_rows(compiler, projection, top_k.as_ref(), may_prune)
            }
            ScanOutput::Aggregates { group_keys, aggregates, limit, unnest } => Self::for_aggregation(
                Aggregation::compile(compiler, group_keys, aggregates, limit.as_deref(), unnest.as_deref())?,
            ),
        }
    }

    fn compile_rows(
        compiler: &mut Compiler,
        projection: &[ColumnId],
        top_k: Option<&TopK>,
        may_prune: bool,
    ) -> Result<Self> {
        check_limit("projected columns", projection.len(), MAX_COLUMN_COUNT + 1)?;
        let mut row_slots = Vec::with_capacity(projection.len() + 2);
        for column in projection {
            let slot = compiler.slots.assign_slot(*column)?;
            if row_slots.contains(&slot) {
                return Err(Error::invalid_input(format!("the projection lists column {column} twice")));
            }
            row_slots.push(slot);
        }
        let top_k =
            top_k.map(|top_k| TopKPlan::compile(top_k, compiler, &mut row_slots, may_prune)).transpose()?;
        let fields: Vec<_> = row_slots
            .iter()
            .map(|slot| Arc::new(compiler.slots.get_column(*slot).to_stored_arrow()))
            .collect();
        let result_schema = Arc::new(Schema::new(&fields[..projection.len()]));
        let page_schema = if top_k.is_some() { Arc::new(Schema::new(fields)) } else { result_schema.clone() };
        Ok(Self {
            kind: top_k.map_or(OutputKind::Rows, OutputKind::TopK),
            row_slots,
            page_schema,
            result_schema,
        })
    }

    fn for_aggregation(aggregation: Aggregation) -> Result<Self> {
        let key_types = aggregation.list_key_types();
        let (state_types, result_types) = aggregation.list_value_types()?;
        let create_schema = |value_types: Vec<ColumnType>| {
            let fields =
                [("key", &key_types), ("value", &value_types)].into_iter().flat_map(|(prefix, types)| {
                    let types = types.iter().enumerate();
                    types.map(move |(index, column_type)| {
                        Field::new(format!("{prefix}_{index}"), column_type.to_arrow(), true)
                    })
                });
            Arc::new(Schema::new(fields.collect::<Vec<_>>()))
        };
        Ok(Self {
            page_schema: create_schema(state_types),
            result_schema: create_schema(result_types),
            kind: OutputKind::Aggregates(aggregation.into()),
            row_slots: Vec::new(),
        })
    }

    /// Returns the distinct slots that the output reads.
    pub fn list_slots(&self) -> Vec<Slot> {
        match &self.kind {
            OutputKind::Aggregates(aggregation) => aggregation.list_slots(),
            OutputKind::Rows | OutputKind::TopK(_) => self.row_slots.clone(),
        }
    }

    pub fn get_prunable_top_k(&self) -> Option<&TopKPlan> {
        match &self.kind {
            OutputKind::TopK(top_k) if top_k.may_prune => Some(top_k),
            _ => None,
        }
    }
}
