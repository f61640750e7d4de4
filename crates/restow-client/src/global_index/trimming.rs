//! Reduces a reply of partitions to an earlier version, so that all the replies of a query have one view (invariant I12).

use bytes::Bytes;
use restow_protocol::messages::global_index::PartitionCoverage;
use restow_types::ReadView;

/// Drops the increments that `view` lacks. Returns false, and changes nothing, unless exactly the rows of `view` remain.
pub(super) fn trim_reply(coverage: &mut PartitionCoverage, payload: &mut Bytes, view: &ReadView) -> bool {
    if !coverage.view.has_same_history(view) {
        return false;
    }
    let mut row_ids = coverage.view.row_ids.clone();
    let mut payload_length = payload.len();
    let mut increments = &coverage.increments[..];
    while row_ids != view.row_ids {
        let Some((last, earlier)) = increments.split_last() else { return false };
        let Some(length) = payload_length.checked_sub(last.payload_length) else { return false };
        row_ids = row_ids.to_difference(&last.row_ids);
        payload_length = length;
        increments = earlier;
    }
    coverage.increments.truncate(increments.len());
    coverage.view = view.clone();
    payload.truncate(payload_length);
    true
}

#[cfg(test)]
mod tests {
    use restow_protocol::messages::global_index::Increment;
    use restow_types::{ContainerId, Lineage, RowIdSet, TableVersion};

    use super::*;

    fn create_view(offsets: std::ops::Range<u64>) -> ReadView {
        let version = TableVersion(offsets.end);
        ReadView { version, row_ids: RowIdSet::for_container(ContainerId(0), offsets), ..ReadView::default() }
    }

    /// The reply has the offsets below 30, and those from 10 on in two increments.
    fn trim_payload(view: &ReadView) -> Option<Bytes> {
        let create_increment =
            |offsets| Increment { row_ids: create_view(offsets).row_ids, payload_length: 1 };
        let mut coverage = PartitionCoverage {
            cells: Vec::new(),
            view: create_view(0..30),
            increments: [10..20, 20..30].map(create_increment).into(),
            uncovered_row_ids: RowIdSet::default(),
            statistics: Default::default(),
        };
        let mut payload = Bytes::from("base12");
        trim_reply(&mut coverage, &mut payload, view).then_some(payload)
    }

    #[test]
    fn a_reply_is_trimmed_only_to_a_boundary_of_its_increments() {
        assert_eq!(trim_payload(&create_view(0..30)).unwrap(), "base12");
        assert_eq!(trim_payload(&create_view(0..20)).unwrap(), "base1");
        assert_eq!(trim_payload(&create_view(0..10)).unwrap(), "base");
        for offsets in [0..5, 0..15, 0..40, 5..20] {
            assert_eq!(trim_payload(&create_view(offsets.clone())), None, "{offsets:?}");
        }
        assert_eq!(trim_payload(&ReadView { lineage: Lineage(7), ..create_view(0..20) }), None);
    }
}
