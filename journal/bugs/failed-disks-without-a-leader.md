# Failed disks gave `Unavailable` once their container had no leader

**Found by** the test suite on a loaded machine: `without_a_majority_of_working_disks_appends_are_rejected_reads_go_on_and_writes_resume` failed once.

**Symptom.** With every disk failing its syncs, an append waited for 30 s and got `Unavailable`, not `Overloaded`.

**Cause.** Only a leader rejected appends for its replicas' disks. Failed Raft logs can elect none.

**Fix.** A replica without a leader whose own disk rejects writes asks the voters. If most reject too, it answers as a leader does: with
`Overloaded`, unless the table log seals the container for a successor.

**Test.** `an_append_is_rejected_once_failed_disks_have_left_its_container_without_a_leader`, which fails without the fix.

**Cost.** In that state, one call to each voter for each attempt.

## The same, once the table log had no leader

The test failed once more. 48 runs on two cores and 24 with random delays did not reproduce it; pausing random nodes for up to 2.5 s did, in 3 of 60.

**Cause.** The container's leader had a working disk, and its followers rejected the block. A stall had cost the table log its leader, and those disks could
elect none. The check of the append's id waits for that leader, and its timeout hid the followers' rejection.

**Fix.** An `Unavailable` from the id check counts only once the block has been replicated. Once appends read their route from that leader, the new test failed again,
so a replica of the log that has no leader also asks the voters, and rejects that read if most of their disks have failed.

**Test.** `an_append_is_rejected_once_failed_disks_have_left_its_table_log_without_a_leader`, which failed six runs of six without the fix.

**Left.** With those pauses, an append whose single call was cut off gets `OutcomeUnknown`, and `restow status` exits with 6 while the directory has no leader. Both are correct.
