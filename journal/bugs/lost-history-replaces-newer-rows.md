# A recovery can replace acknowledged rows with those of a lost history

**Open, after a fix that was undone.**

**Found by** a model that had not written the code, while it tested the fixes of `cluster recover`.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
If the lost history had a restart of the whole cluster, its rows replaced acknowledged rows that had three intact replicas. The command exited with 0.

**Cause.** The recovery prefers the greatest log position, but the positions of two histories do not compare. A restart starts epochs in each
container, and adds up to 65,535 terms to a table's log. The lost history could thus be ahead in either, or in the directory.

**Attempt.** Each round of the recovery was rejected, with the nodes to name as lost, in two cases:

- A table's log or the directory has diverged, a majority of its voters ends with one term, and a node has a later term of the same epoch.
- A table's log has diverged, and a node's replica of a container has applied a later epoch than all its peers, which are a majority.
  Such a replica won the next election, and its snapshot replaced the peers' commits.

**An earlier attempt.** The first rule compared positions, and only of replicas that had moved off the node. It missed the reproduction, where the node
can still be a member. It also rejected the recovery of `a_table_stops_when_the_only_current_replica_of_its_log_returns_after_its_replacement`.

**Rejected.** Continuing from the majority without the operator. The node's replicas of all groups would have to be discarded, which `--lost`
already does. Also rejecting every recovery with such a node: the others keep the newer history, and can return lost containers.

**Why it was undone.** The case that first showed the bug, with one restart, still lost the rows in 2 of 2 runs. And another model that had not written
the code showed that the second rule could name the nodes with the *newer* history, if one more node had lost its container files. Following that
advice lost acknowledged rows. The first rule can name the wrong node too: a leader that was elected just before its log stopped.

**Workaround.** Naming the returning node as lost kept the rows in one run.

**Test.** `a_recovery_rejects_a_lost_history_with_later_terms` is expected to fail. It requires a rejection, and does not show the loss itself.
