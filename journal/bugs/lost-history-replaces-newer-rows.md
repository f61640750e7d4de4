# A lost history replaced newer, acknowledged rows

**Found by** a model that had not written the code, while it tested the fixes of `cluster recover`.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
If the lost history had a restart of the whole cluster, its rows replaced acknowledged rows that had three intact replicas. The command exited with 0.

**Causes.** The positions of two histories did not compare, and the greater one won.

1. Each replica's fence starts an epoch of its container. The lost history reached epoch 3 with three restarted replicas, and the newer one epoch 2
   with two. Debug logs showed that no forced step replaced the rows. The fifth node won an ordinary election, once the recovery had made the leader
   step down, and its snapshot replaced its peers' state. Any other election could have done so, which is why no check in the recovery was enough.
2. A restart adds up to 65,535 terms to a table's log, so two can exceed the 65,536 that a log skips without a silent voter. The recovery then
   continued from the lost history.
3. From reading: the directory's first restart moves it to term 65,536, where the newer history also began. Both could use the same terms.

**Fix.**

1. The table log's leader gives each fence a minimum epoch from its clock, two for each second, in the new command `FenceTermsFrom`. A container
   that loses commits always needs a fence, so its newer history has the later epoch. A wrong clock loses only that order.
2. A voter of a container ignores a node that is in neither its membership nor its placement, except for probes. This needs no clock. It also
   covers a new container that has a lost one's id and no fence.
3. A diverged log continues from a quorum that was voting and ends with one term, since that history has no later commit. Without one, the
   recovery is rejected if the latest applied term is on fewer nodes than an earlier term. The error lists both sets, and calls neither lost.
4. The directory adds the gap for a silent voter to its minimum term.

**Failed attempts.** Two rejected the recovery, and named the nodes with the later term or epoch as lost. Both missed the case with one restart.
A model that had not written the code also showed that the second could name the nodes with the *newer* history, if one more node had lost its
container files. Following that advice lost acknowledged rows, so it was undone.

**Regression.** Another such model restarted the lost history with one node down, so that both histories of the directory ended with one term.
The recovery took the fifth node's longer log for the quorum's, and kept the lost names. Letting a replica vouch only for its own voters failed in
3 of 3 runs. The directory's gap for a silent voter now has a random part, so the terms differ in all but about 1 of 65,536 cases.
Equal terms had also let the directory fork unnoticed if the lost log was the shorter one, so that newer tables vanished in a later rolling restart.
That case failed in 5 of 5 runs before the random gap, 3 of them with this loss, and passed in 4 of 4 with it.

**Limits**, from reading. A returning node that is still a voter wins if the clock was set back between the histories' fences, or if the lost
history had more than two fences for each second until the newer one began. A log without a quorum still continues from its longest replica if
as many survivors have that history as the other.

**Still open**, and reproduced: a lost history can [win a log's election](lost-snapshot-replaces-newer-log.md),
[have a forced recovery of its own](lost-recovery-replaces-newer-rows.md), or [reuse expired ids](lost-expiry-blocks-reused-id.md).

**Tests.** `a_voter_whose_lost_history_has_more_fences_replaces_no_newer_rows`, `a_former_member_whose_lost_history_has_later_terms_replaces_no_newer_rows`,
`a_node_that_is_neither_a_holder_nor_a_member_wins_no_election`, and the unit tests of `diverged_logs.rs`. The second replaces an expected failure
that required a rejection. `two_runs_from_the_same_disks_without_a_silent_voter_use_different_terms` covers the random gap.

**Cost.** After a fence, a term takes 9 bytes instead of 5, also in each block id. A voter that has missed a change of its container's members
follows a new member only once it has read the placement from the directory. A restart of all nodes after the logs have stopped can lead
to the rejection, and the named nodes then need empty disks.
