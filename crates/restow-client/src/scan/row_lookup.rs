//! Narrows a lookup that reads columns which its key's global index lacks, to the rows that the index has for its keys.
//!
//! The containers then read only the zones of those rows, so such a lookup needs no wider index to be selective.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use parking_lot::Mutex;
use restow_sandbox::Program;
use restow_scan::{Expression, ScanOutput, ScanPlan, TopK};
use restow_types::{ColumnId, Result, Value, deserialize};

use super::page::PageReader;
use super::{PreparedScan, ScanSummary};
use crate::global_index::{IndexScan, IndexScanOutcome, TableRoutes, list_keys};

/// Each page's request has all the ids, and more rows are in most zones of their containers.
const MAX_ROW_COUNT: u64 = 8192;

fn create_list_test(column: ColumnId, values: impl Iterator<Item = Value>) -> Expression {
    Expression::InList { input: Box::new(Expression::Column(column)), values: values.map(Some).collect() }
}

impl PageReader {
    /// Returns the scan with a test of `_row_id` that changes no answer, or `None` if no index gives few ids.
    pub(super) async fn narrow_to_indexed_rows(
        &self,
        routes: &Arc<TableRoutes>,
        summary: &Mutex<ScanSummary>,
    ) -> Result<Option<PreparedScan>> {
        let mut indexes = routes.indexes.indexes.iter().filter(|index| index.is_readable());
        let Some((column, keys)) = indexes
            .find_map(|index| Some((index.definition.axes[0].column, list_keys(index, &self.compiled)?)))
        else {
            return Ok(None);
        };
        let mut plan: ScanPlan = deserialize(&self.plan)?;
        let top_k = Some(TopK { sort_keys: Vec::new(), row_count: MAX_ROW_COUNT + 1 });
        let key_plan = ScanPlan {
            columns: plan.columns.iter().filter(|it| it.id == column).cloned().collect(),
            filter: Some(create_list_test(column, keys.into_iter())),
            output: ScanOutput::Rows { projection: vec![ColumnId::ROW_ID], top_k },
            use_pruning: true,
        };
        let key_scan = PreparedScan::new(&key_plan, Vec::new())?;
        let scan = IndexScan {
            client: &self.client,
            compiled: &key_scan.compiled,
            plan: &key_scan.plan,
            programs: &[],
            summary,
            list_matching_rows: None,
        };
        let view = self.view.to_read_view();
        let outcome = self.client.run_until_deadline(scan.run_scan(routes.clone(), Some(&view))).await?;
        let IndexScanOutcome::Complete(batches, _) = outcome else { return Ok(None) };
        let row_ids = batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values());
        if row_ids.clone().count() as u64 > MAX_ROW_COUNT {
            return Ok(None);
        }
        let mut conjuncts = match plan.filter.take() {
            Some(Expression::And(conjuncts)) => conjuncts,
            filter => Vec::from_iter(filter),
        };
        conjuncts.push(create_list_test(ColumnId::ROW_ID, row_ids.copied().map(Value::Int)));
        plan.filter = Some(Expression::And(conjuncts));
        let programs =
            self.program_binaries.iter().map(|binary| Program::load(binary)).collect::<Result<_>>()?;
        // The test can take a plan past its limits.
        Ok(PreparedScan::new(&plan, programs).ok())
    }
}
