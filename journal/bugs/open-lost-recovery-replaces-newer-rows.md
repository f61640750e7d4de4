# A lost history with a forced recovery of its own replaces newer rows

**Open. No fix was tried**, since no time was left to test a change of the recovery. Found by a model that had not written the code, while it tested
the fix of [a lost history that replaced newer rows](lost-history-replaces-newer-rows.md). The build before that fix has it too.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had a forced recovery. The second recovery exited with 0, and then acknowledged rows were missing, or tables failed with
`Corruption` for a manifest hash, in 2 of 2 runs. A repeated recovery found nothing to do.

**Cause.** From reading: a forced recovery starts a new epoch of each log. `find_continued_history` takes a survivor with a later epoch for the source
of an interrupted recovery, so the log continues from it. A container can still keep the newer history, which that log's publications do not match.

**A fix would need** to tell the two apart, for example by recording in each epoch the position from which it continued, and to reject the recovery
if a quorum has committed beyond that position in another history.

**Workaround.** With the fifth node emptied before its start, one run passed. Naming it as lost after its return still gave `Corruption` in one run.

**Test.** None yet.
