//! The lines of `EXPLAIN` and `EXPLAIN ANALYZE` for a tree of operators.

use std::sync::Arc;

use datafusion::physical_plan::{ExecutionPlan, displayable};
use restow_types::OperatorMetrics;

use super::operator_metrics::inspect_operator;
use super::scan_exec::ScanExec;
use super::stages::LeafExec;
use crate::explain::describe_scan;
use crate::scan::Scan;

pub(super) fn describe_operators(root: &Arc<dyn ExecutionPlan>) -> Vec<String> {
    describe_stage_operators(root, None, &[])
}

/// For operators that have run on the nodes, `stage_scan` is their scan, and `totals` are their metrics, parents first.
pub(super) fn describe_stage_operators(
    root: &Arc<dyn ExecutionPlan>,
    stage_scan: Option<&Scan>,
    totals: &[OperatorMetrics],
) -> Vec<String> {
    let mut lines = Vec::new();
    let mut totals = totals.iter().copied();
    let mut pending = vec![(root, String::new())];
    while let Some((node, indentation)) = pending.pop() {
        let (operator, own_metrics) = inspect_operator(node);
        let stage_scan = stage_scan
            .filter(|_| operator.downcast_ref::<LeafExec>().is_some_and(|leaf| leaf.source.is_scan()));
        let mut description =
            match operator.downcast_ref::<ScanExec>().map(|it| &it.source.scan).or(stage_scan) {
                Some(scan) => describe_scan(scan),
                None => vec![displayable(operator.as_ref()).one_line().to_string().trim_end().to_owned()],
            };
        if let Some(OperatorMetrics { time, row_count, byte_count }) = totals.next().or(own_metrics) {
            description[0] += &format!(" (time={time:.1?} rows={row_count} bytes={byte_count})");
        }
        lines.extend(description.iter().map(|line| format!("{indentation}{line}")));
        pending.extend(node.children().into_iter().rev().map(|child| (child, format!("{indentation}  "))));
    }
    lines
}
