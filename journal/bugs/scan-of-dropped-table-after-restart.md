# A scan of a replaced table failed after restarts

**Found by.** A model that had not written the code, testing the core.

**Symptom.** With one replica down and two restarted, a running scan of a replaced table got `this replica is at version 3, behind
version 4`.

**Cause.** The restarted replicas had not stored that their last entry had committed. They asked the table log for a fence, which a
dropped table rejects, so they never had a leader.

**Fix.** After a failed fence, a replica with uncommitted entries reads the published position, and applies the entries up to it.
Accepting fences in a dropped table's log was rejected, since it would change the replay of existing logs.

**Test.** `a_scan_reads_a_dropped_table_from_restarted_replicas` in `scan_retries.rs`.

**Cost.** One read of the table log after each failed fence.

**The control.** Without the replacement, the same scan fails today, and passes with a repair delay of 3 s. Four restarted replicas of the
table's log [wait for the fifth](109-old-disks.md), and the container waits for that log. That is the [known outage](515-outages-with-a-majority-up.md),
which the control predates.
