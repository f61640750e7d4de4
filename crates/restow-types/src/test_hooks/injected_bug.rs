//! Deliberate bugs, which prove that the history checker detects each of them (docs/guarantees.md).

/// A build with test hooks has the bug that the environment variable [`InjectedBug::VARIABLE`] names.
#[derive(Clone, Copy, Debug)]
pub enum InjectedBug {
    /// Most writes of the Raft log are acknowledged without a sync.
    AcknowledgeBeforeSync,
    /// Any replica of a table log answers reads from its own state.
    StaleVersionRead,
    /// A node answers from its previous version read if that began less than 200 ms ago.
    ConfirmByLease,
    SkipConflictCheck,
    /// Replaced blocks are freed without waiting for the version retention.
    CollectEarly,
    /// A scan resumes one zone before its cursor.
    DuplicateOnResume,
    /// A restarted replica skips the recovery gate.
    VoteWithOldDisk,
    /// A partition of a global index records some appends as covered without storing their rows.
    PartitionMissesAppend,
    /// A partition of a global index does not hide the rows that follow the query's version.
    PartitionReadsPastVersion,
    /// A partition of a global index does not hide the rows of expired containers.
    PartitionReadsExpiredRows,
    /// A reply of partitions does not list the containers that they lack.
    HideUncoveredRows,
    /// A partition of a global index does not hide deleted rows.
    PartitionReadsDeletedRows,
    /// A change commits although another one has committed since it read the table, and no change waits for its turn.
    SkipChangeOrder,
    /// A reply of partitions names its increments, but includes their rows in the rest of its payload.
    MisstateIncrements,
}

impl InjectedBug {
    pub const VARIABLE: &str = "RESTOW_INJECTED_BUG";

    #[inline]
    pub fn is_active(self) -> bool {
        static NAME: std::sync::LazyLock<Option<String>> =
            std::sync::LazyLock::new(|| std::env::var(InjectedBug::VARIABLE).ok());
        super::HAS_TEST_HOOKS && NAME.as_ref().is_some_and(|name| *name == format!("{self:?}"))
    }
}
