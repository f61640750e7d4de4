# Two restarts before a recovery let the lost renames apply

**Open. No fix was tried**, since no time was left to test a change of the recovery. Found by a model that had not written the code, while it tested
the fix of [a lost history that replaced newer rows](lost-history-replaces-newer-rows.md). The build before that fix has it too.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
Two of the four nodes restarted after the directory had stopped. The recovery applied the lost renames, so two names meant other tables, and exited
with 0, in 2 of 2 runs. With one restart, one run passed.

**Cause.** From reading: `Gate::was_voting` is only in memory. After two restarts, `find_continued_history` finds no quorum that was voting, so the
recovery adopts the nodes' renames [as it must for stale survivors](lost-rename-returns.md). Nodes copy renames from their peers, so the others have them too.

**A fix would need** to store that fact, in a way that an old copy of a disk cannot repeat, or to reject a recovery that would rename a table until the operator confirms it.

**Workaround.** With the fifth node emptied before its start, one run passed. Naming it as lost after the restarts still applied the renames in one run.

**Test.** None. One with these steps was not kept: in 1 of 11 runs the rename did not return, for a reason that is unknown.
