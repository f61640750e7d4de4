# A table of a lost history took the name of a newer table

**Found by** a model that had not written the code, while it tested the fixes of `cluster recover`.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
Both histories had created `t`. The lost, empty table got the name, and the newer one became `t_recovered_ID`, without a report.

**Cause.** `rebuild_table_names` prefers a table that only the nodes know, since it is later than the tables of a stale survivor.

**Fix.** If the directory has diverged, and a node has a table that the directory lacks under a name that the directory uses, the recovery is
rejected and names that node for `--lost`. The command that adopts the tables is unchanged, so old logs replay as before.

**Test.** `a_recovery_rejects_a_lost_table_with_the_name_of_a_newer_one`.

**Cost.** As for [lost rows that replaced newer ones](lost-history-replaces-newer-rows.md).
