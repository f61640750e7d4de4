//! The choice of replicas for requests that each read several containers of one node, in order.

use std::collections::{HashMap, HashSet};

use restow_types::{ContainerId, Error, ErrorKind, NodeId, Result};

/// An error may concern one block or the whole node. So it rules the node out only for the container that was being
/// read, and makes it the last choice for the others.
#[derive(Default)]
pub struct ReplicaFailures {
    nodes: HashSet<NodeId>,
    errors: HashMap<(ContainerId, NodeId), Error>,
}

impl ReplicaFailures {
    pub fn record_failure(&mut self, container: ContainerId, node: NodeId, error: Error) {
        self.nodes.insert(node);
        self.errors.insert((container, node), error);
    }

    /// Returns the first of the best `replicas`. Once all have failed, the error is `Corruption` only if each was.
    pub fn choose_replica(
        &self,
        container: ContainerId,
        replicas: impl IntoIterator<Item = NodeId>,
    ) -> Result<NodeId> {
        let (failed, untried): (Vec<_>, Vec<_>) =
            replicas.into_iter().partition(|node| self.errors.contains_key(&(container, *node)));
        untried.into_iter().min_by_key(|node| self.nodes.contains(node)).ok_or_else(|| {
            let errors = failed.iter().map(|node| &self.errors[&(container, *node)]);
            let error = errors.min_by_key(|error| match error.kind {
                ErrorKind::Corruption => 2,
                ErrorKind::Unavailable | ErrorKind::Overloaded => 1,
                _ => 0,
            });
            error
                .cloned()
                .unwrap_or_else(|| Error::unavailable(format!("container {container} has no replica")))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPLICAS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    #[test]
    fn a_failed_node_is_the_last_choice_for_other_containers() {
        let mut failures = ReplicaFailures::default();
        for (index, expected) in [(0, NodeId(2)), (1, NodeId(3)), (2, NodeId(1))] {
            failures.record_failure(ContainerId(index as u32), REPLICAS[index], Error::corruption("a block"));
            assert_eq!(failures.choose_replica(ContainerId(9), REPLICAS), Ok(expected));
        }
        assert_eq!(failures.choose_replica(ContainerId(0), REPLICAS), Ok(NodeId(2)));
    }

    #[test]
    fn a_container_is_corrupt_only_if_each_replica_is() {
        let container = ContainerId(0);
        let mut failures = ReplicaFailures::default();
        for node in REPLICAS {
            failures.record_failure(container, node, Error::corruption("a block"));
        }
        assert_eq!(failures.choose_replica(container, REPLICAS).unwrap_err().kind, ErrorKind::Corruption);
        failures.record_failure(container, NodeId(2), Error::unavailable("a node"));
        assert_eq!(failures.choose_replica(container, REPLICAS).unwrap_err().kind, ErrorKind::Unavailable);
    }
}
