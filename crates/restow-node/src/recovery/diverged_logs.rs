//! Chooses between the histories of a log that has diverged. Each restart skips terms, so their positions do not compare.

use std::collections::BTreeMap;

use restow_protocol::messages::placement::SurvivingReplica;
use restow_types::{Error, GroupId, NodeId, Result, get_epoch};

use super::Recovery;

/// Returns the index of the longest log among a quorum that was voting when it diverged, and that ends with one term.
/// `survivors` is sorted by last position.
///
/// That quorum's history has no commit of a later term. A survivor with such a term has either uncommitted entries or
/// a lost history, whose terms do not compare. A later epoch, however, comes from an interrupted recovery.
pub(super) fn find_continued_history(survivors: &[(NodeId, SurvivingReplica)]) -> Option<usize> {
    let epoch = get_epoch(survivors.last()?.1.last_position.term);
    survivors.iter().rposition(|(_, candidate)| {
        let term = candidate.last_position.term;
        let members = survivors.iter().filter(|(node, replica)| {
            candidate.voters.contains(node)
                && replica.last_position.term == term
                && replica.divergence.is_some_and(|it| it.has_passed_gate)
        });
        get_epoch(term) == epoch && members.count() > candidate.voters.len() / 2
    })
}

/// Returns the nodes with the latest applied term of a diverged log, and a greater number that end with one earlier term.
/// Those are either stale or the rest of the newer history. `survivors` is sorted by last position.
fn find_conflicting_nodes(survivors: &[(NodeId, SurvivingReplica)]) -> Option<[Vec<NodeId>; 2]> {
    let applied_term = survivors.last()?.1.divergence?.applied_position.term;
    let mut nodes_by_term: BTreeMap<u64, Vec<NodeId>> = BTreeMap::new();
    for (node, replica) in survivors {
        let term = replica.last_position.term.min(applied_term);
        if replica.last_position.index > 0 && get_epoch(term) == get_epoch(applied_term) {
            nodes_by_term.entry(term).or_default().push(*node);
        }
    }
    let later_nodes = nodes_by_term.remove(&applied_term)?;
    let earlier_nodes = nodes_by_term.into_values().find(|nodes| nodes.len() > later_nodes.len())?;
    Some([later_nodes, earlier_nodes])
}

impl Recovery<'_> {
    /// Fails if only the operator can know which of `survivors` have the newer history of `group`.
    pub(super) fn check_single_history(
        &self,
        group: GroupId,
        survivors: &[(NodeId, SurvivingReplica)],
    ) -> Result<()> {
        let Some(nodes) = find_conflicting_nodes(survivors) else { return Ok(()) };
        let [first_names, second_names] = nodes
            .map(|nodes| Vec::from_iter(nodes.into_iter().map(|node| self.node.pool.get_node_name(node))));
        Err(Error::invalid_input(format!(
            "{group} has lost acknowledged commits; nodes {first_names:?} and nodes {second_names:?} may hold different \
             histories of it, and no quorum shows which is newer; stop the nodes that were down while the cluster \
             continued from old disks, and name them with --lost"
        )))
    }
}

#[cfg(test)]
mod tests {
    use restow_protocol::messages::placement::DivergedReplica;
    use restow_types::{LogPosition, get_next_epoch_term};

    use super::*;

    /// Each state is the last term, the applied term and `has_passed_gate` of one of five voters, from node 1 on.
    fn create_survivors(states: &[(u64, u64, bool)]) -> Vec<(NodeId, SurvivingReplica)> {
        let create_replica = |&(term, applied_term, has_passed_gate): &(u64, u64, bool)| SurvivingReplica {
            group: GroupId::Directory,
            voters: (1..=5).map(NodeId).collect(),
            is_stalled: true,
            min_log_position: None,
            is_awaiting_peers: false,
            holders_after_moves: None,
            last_position: LogPosition { term, index: 9 },
            container: None,
            divergence: Some(DivergedReplica {
                applied_position: LogPosition { term: applied_term, index: 8 },
                has_passed_gate,
            }),
        };
        (1..).map(NodeId).zip(states.iter().map(create_replica)).collect()
    }

    #[test]
    fn a_voting_quorum_is_preferred_to_a_later_term_but_not_to_a_later_epoch() {
        let mut states = [(2, 2, true), (7, 7, true), (7, 7, true), (7, 7, true), (9, 9, true)];
        assert_eq!(find_continued_history(&create_survivors(&states)), Some(3));
        states[4] = (get_next_epoch_term(7), get_next_epoch_term(7), true);
        assert_eq!(find_continued_history(&create_survivors(&states)), None);
        assert_eq!(find_conflicting_nodes(&create_survivors(&states)), None);
    }

    #[test]
    fn a_later_term_on_fewer_nodes_conflicts_without_a_voting_quorum() {
        let survivors = create_survivors(&[(7, 7, false), (7, 7, false), (7, 7, true), (9, 9, true)]);
        assert_eq!(find_continued_history(&survivors), None);
        let expected = [vec![NodeId(4)], vec![NodeId(1), NodeId(2), NodeId(3)]];
        assert_eq!(find_conflicting_nodes(&survivors), Some(expected));
    }

    #[test]
    fn neither_a_new_leader_nor_an_earlier_term_on_fewer_nodes_conflicts() {
        for states in
            [[(7, 7, false), (7, 7, true), (8, 7, true)], [(2, 2, true), (7, 7, true), (7, 7, true)]]
        {
            assert_eq!(find_conflicting_nodes(&create_survivors(&states)), None);
        }
    }
}
