# Failed disks gave `Unavailable` once their container had no leader

**Found by** the test suite on a loaded machine: `without_a_majority_of_working_disks_appends_are_rejected_reads_go_on_and_writes_resume` failed once.

**Symptom.** With every disk failing its syncs, an append waited for 30 s and got `Unavailable`, not `Overloaded`.

**Cause.** Only a leader rejected appends for its replicas' disks. Failed Raft logs can elect none.

**Fix.** A replica without a leader whose own disk rejects writes asks the voters. If most reject too, it answers as a leader does: with
`Overloaded`, unless the table log seals the container for a successor.

**Test.** `an_append_is_rejected_once_failed_disks_have_left_its_container_without_a_leader`, which fails without the fix.

**Cost.** In that state, one call to each voter for each attempt.
