# A node with a lost history is never ready after the recovery

**Open.** **Found by** a model that had not written the code, while it tested the fixes of `cluster recover`.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had restarts of the whole cluster. In 4 of 8 runs a log then stayed at one replica for the whole wait of 30 or 60 s, since the fifth node
never finished copying it. In 3 of 3 runs that node kept waiting for the peers of tables that only the lost history has.

**Cause.** Not found for the first. For the second, the directory seems not to have been recovered, so nothing adopted or removed those tables.

**Attempt.** A [rejection](lost-history-replaces-newer-rows.md) of such recoveries was undone.

**Test.** None, since the result depends on random terms.
