# A lost history with a forced recovery of its own replaces newer rows

**Fixed** by [incarnations](../incarnations.md). Found by a model that had not written the code, while it tested
the fix of [a lost history that replaced newer rows](lost-history-replaces-newer-rows.md). The build before that fix has it too.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had a forced recovery. The second recovery exited with 0, and then acknowledged rows were missing, or tables failed with
`Corruption` for a manifest hash, in 2 of 2 runs. A repeated recovery found nothing to do.

**Cause.** A forced recovery starts a new epoch of each log. `check_commit` and `find_continued_history` take a later epoch for a recovery that
the other replicas have yet to follow. So the logs usually do not stop: they follow the fifth node as soon as it returns, before any command. From reading, a
container can still keep the newer history, which the log's publications then do not match.

**Test.** `a_lost_history_with_a_forced_recovery_of_its_own_is_not_followed`.
