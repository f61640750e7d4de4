# A node with a lost history was never ready after the recovery

**Found by** a model that had not written the code, while it tested the fixes of `cluster recover`.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had restarts of the whole cluster. In 4 of 8 runs a log then stayed at one replica for the whole wait of 30 or 60 s, since the fifth node
never finished copying it. In 3 of 3 runs that node kept waiting for the peers of tables that only the lost history has.

**Cause.** Not traced. From reading, both histories of the directory could use the same terms, so that nothing showed their divergence. The
directory was then not recovered, and nothing adopted or removed those tables.

**Fix.** The changes that [keep the newer history](lost-history-replaces-newer-rows.md). With them, every node became ready in 12 of 12 runs
whose lost history had two or four restarts.

**Open.** If the node with the lost history was paused and not killed, a replica stayed behind or diverged after the recovery in 4 of 18 runs.
No row or name was lost. The cause was not traced.

**Test.** `a_former_member_whose_lost_history_has_later_terms_replaces_no_newer_rows` waits until every node is ready. Without the fix it fails
earlier, at its rows.

**Cost.** None beyond that of those changes.
