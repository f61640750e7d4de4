//! Places a join: both inputs are partitioned by its keys, or the small one is broadcast to the large one's stage.

use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan};

use super::fragment::{Fragment, is_partition_key};
use super::{Splitter, project_columns, replace_inputs};
use crate::general::row_order::list_columns;
use crate::general::stages::order_column::pair_orders;

/// Each run of a stage reads all of a broadcast input, and builds its own hash table.
const MAX_BROADCAST_ROWS: u64 = 2 << 20;
/// A node runs a stage that reads containers about this many times.
const SCAN_RUNS_PER_NODE: u64 = 4;
/// A stage that reads slices runs once for about four times as many rows.
const MAX_SLICE_BROADCAST_ROWS: u64 = 32 << 10;
/// A join without keys tests each pair. With a larger input it is mostly a mistake, which should not occupy the nodes.
const MAX_NESTED_LOOP_ROWS: u64 = 32 << 10;

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Left,
    Right,
}

/// Returns whether the join returns no row of `side` for lack of a match, or for only one of its matches.
/// `None` is an ASOF join.
fn can_broadcast(join: Option<&Join>, side: Side) -> bool {
    use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi};
    let Some(join) = join else { return side == Side::Right };
    let join_type = if side == Side::Right { join.join_type } else { join.join_type.swap() };
    matches!(join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark)
}

impl Splitter {
    fn choose_broadcast_side(
        &self,
        join: Option<&Join>,
        left: &Fragment,
        right: &Fragment,
        has_keys: bool,
    ) -> Option<Side> {
        let is_cheaper =
            |small: &Fragment, large: &Fragment| match large.scan.is_some() && !large.has_scanned_groups() {
                true => {
                    small.table_row_count * self.options.node_count as u64 * SCAN_RUNS_PER_NODE
                        <= large.table_row_count
                }
                false => small.table_row_count <= MAX_SLICE_BROADCAST_ROWS.min(large.table_row_count / 2),
            };
        let max_row_count = if join.is_some_and(|join| join.on.is_empty()) {
            MAX_NESTED_LOOP_ROWS
        } else {
            MAX_BROADCAST_ROWS
        };
        let candidates = [(Side::Right, right, left), (Side::Left, left, right)].into_iter().filter(
            |(side, small, large)| {
                can_broadcast(join, *side)
                    && small.table_row_count <= max_row_count
                    && (!has_keys || is_cheaper(small, large))
            },
        );
        candidates.min_by_key(|(_, small, _)| small.table_row_count).map(|(side, ..)| side)
    }

    /// Returns `None`, and adds no stage, unless `plan` is a join that can run on the nodes.
    pub(super) fn place_join(
        &mut self,
        plan: &LogicalPlan,
        mut left: Fragment,
        mut right: Fragment,
        is_order_needed: bool,
    ) -> Result<Option<Fragment>> {
        let (pairs, join) = match plan {
            // A null key on one side decides the result for every key of the other.
            LogicalPlan::Join(join) => (if join.null_aware { &[][..] } else { &join.on[..] }, Some(join)),
            LogicalPlan::AsOfJoin(join) => (&join.on[..], None),
            _ => return Ok(None),
        };
        let (left_schema, right_schema) = (left.plan.schema(), right.plan.schema());
        let can_partition = |(left_key, right_key): &&(Expr, Expr)| {
            is_partition_key(left_key, left_schema)
                && is_partition_key(right_key, right_schema)
                && left_key.get_type(left_schema).ok() == right_key.get_type(right_schema).ok()
        };
        let (left_keys, right_keys): (Vec<_>, Vec<_>) = pairs.iter().filter(can_partition).cloned().unzip();
        let broadcast_side = self.choose_broadcast_side(join, &left, &right, !left_keys.is_empty());
        if join.is_none() && !is_order_needed {
            left = left.remove_order()?;
        }
        match broadcast_side {
            Some(Side::Right) => right = self.exchange_rows(right, &[], left.count_leaves())?,
            Some(Side::Left) => left = self.exchange_rows(left, &[], right.count_leaves())?,
            None if left_keys.is_empty() => return Ok(None),
            None => {
                left = self.exchange_rows(left, &left_keys, 0)?;
                right = self.exchange_rows(right, &right_keys, 1)?;
            }
        }
        if join.is_none() {
            // The order of the right rows decides between those with equal times.
            right = right.sort_by_order();
        }
        let joined = replace_inputs(plan, [left.plan.clone(), right.plan.clone()])?.recompute_schema()?;
        let is_output =
            |name: &&String| is_order_needed && joined.schema().has_column_with_unqualified_name(name);
        let orders =
            [&left, &right].into_iter().filter(|side| side.order_name.as_ref().filter(is_output).is_some());
        let order = orders.filter_map(Fragment::get_order_column).reduce(pair_orders);
        let order_name = order.as_ref().map(|_| self.create_order_name());
        let order = order.zip(order_name.as_ref()).map(|(value, name)| value.alias(name));
        let columns = list_columns(plan.schema()).into_iter().chain(order).collect();

        let table_row_count = left.table_row_count.max(right.table_row_count);
        let is_reduced =
            if left.table_row_count < right.table_row_count { right.is_reduced } else { left.is_reduced };
        let (mut base, other) =
            if broadcast_side == Some(Side::Left) { (right, left) } else { (left, right) };
        // The padded rows of an outer join have null keys in every run.
        if broadcast_side.is_none() && !can_broadcast(join, Side::Right) {
            base.partition_columns.clear();
        }
        base.inputs.extend(other.inputs);
        Ok(Some(Fragment {
            plan: project_columns(joined, columns)?,
            order_name,
            table_row_count,
            is_reduced,
            is_worthwhile: true,
            ..base
        }))
    }
}
