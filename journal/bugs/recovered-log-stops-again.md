# A log stopped again just after its forced recovery

**Found by** the model that fixed the [return of lost containers](lost-containers-return.md), in the logs of that test.

**Symptom.** A second after its forced recovery, a table's log reported lost commits again. The running command forced it a second time.

**Cause.** The node with the lost commits had learned the recovery's term, and then copied entries from a peer that had yet to follow the
recovery. It reported the contradiction under its own term, so the new epoch took the report for its own.

**Fix.** A log reports a contradiction under the earlier of the two terms, so one from before a recovery is ignored. The entries are still
rejected. Containers are unchanged, since their epochs also start without an operator.

**Test.** `lost_commits_do_not_stop_a_group_again_after_its_forced_recovery`.

**Cost.** None.
