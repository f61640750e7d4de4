# A table of a lost history took the name of a newer table

**Found by** a model that had not written the code, while it tested the fixes of `cluster recover`.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
Both histories had created `t`. The lost, empty table got the name, and the newer one became `t_recovered_ID`, without a report.

**Cause.** `rebuild_table_names` prefers a table that only the nodes know, since it is later than the tables of a stale survivor.

**Failed attempt.** If the directory had diverged, and a node had a table that the directory lacked under a name that it used, the recovery was rejected and named
that node for `--lost`. That passed the case above. It was undone with [the other rules](lost-history-replaces-newer-rows.md) that chose between two
histories, since one of them named the wrong nodes, and no time was left to test this one alone.

**Fix.** As for [lost renames](lost-rename-returns.md), and with the same limit: the inventory gives the lost table the suffix.

**Test.** `a_lost_table_does_not_take_the_name_of_a_newer_one`. It replaces an expected failure that required a rejection.

**Cost.** None measured.
