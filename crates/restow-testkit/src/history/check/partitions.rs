//! Checks that changes of a global index's partitions are rejected when they overlap, and only then (promise P4).

use super::{Verdict, ViolationKind};
use crate::history::{Operation, Reply, Request};

pub(super) fn check_partition_changes(operations: &[Operation], verdict: &mut Verdict) {
    let mut commits = Vec::new();
    for operation in operations {
        let Request::CommitPartitions { base_version, partitions } = operation.request else { continue };
        match operation.get_reply() {
            Some(Reply::PartitionsCommitted { version }) => {
                commits.push((operation, *base_version, *version, partitions));
            }
            Some(Reply::PartitionsRejected { has_changed: false }) => {
                let message =
                    format!("partitions {partitions:?} have not changed since version {base_version}");
                verdict.add_violation(ViolationKind::UnjustifiedConflict, operation, message);
            }
            _ => {}
        }
    }
    for (operation, base_version, version, partitions) in &commits {
        let winner = commits.iter().find(|(_, _, other_version, others)| {
            base_version < other_version
                && other_version < version
                && others.iter().any(|other| partitions.contains(other))
        });
        if let Some((_, _, other_version, others)) = winner {
            let message = format!(
                "partitions {partitions:?} with base version {base_version} changed in version {version}, although \
                 version {other_version} changed {others:?}"
            );
            verdict.add_violation(ViolationKind::OverlappingCommits, operation, message);
        }
    }
}
