# Two restarts before a recovery let the lost renames apply

**Fixed** by [incarnations](../incarnations.md). Found by a model that had not written the code, while it tested
the fix of [a lost history that replaced newer rows](lost-history-replaces-newer-rows.md). The build before that fix has it too.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
Two of the four nodes restarted after the directory had stopped. The recovery applied the lost renames, so two names meant other tables, and exited
with 0, in 2 of 2 runs. With one restart, one run passed.

**Cause.** From reading: `Gate::was_voting` is only in memory. After two restarts, `find_continued_history` finds no quorum that was voting, so the
recovery adopts the nodes' renames [as it must for stale survivors](lost-rename-returns.md). Nodes copy renames from their peers, so the others have them too.

**Test.** `lost_appends_and_renames_stay_lost_although_two_nodes_restart`.
