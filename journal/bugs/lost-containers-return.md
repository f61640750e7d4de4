# Containers of a lost history return with a recovery of the directory

**Fixed** by [incarnations](../incarnations.md), which replaced the partial fix below. Found by a model that had not written the code, while it tested the fix of
[container ids after old disks](container-id-after-old-disks.md).

**Symptom.** Four of five nodes return to old disks, and the table takes fewer containers than it has lost. The fifth node returns, and after
`cluster recover` some lost appends were back. Those that were loaded again in between were there twice.

**Cause.** The fifth node has a replica of the directory, so the directory is recovered too. It adopted that node's containers with unused ids,
as it must for a stale survivor, and the table's log then took them for placed ones.

**Fix.** The directory leaves out a table's containers beyond those that it and the table's log know, if all of this holds:

1. Both logs have stopped for lost commits.
2. A quorum of the table's log was voting when it stopped, and has entries of a term after every lost commit that a node knows. That quorum
   has every container with acknowledged rows of the later history.
3. A node has acknowledged an append in such a term. Otherwise nothing was loaded again, and the surviving rows are better kept.

The log then skips their ids. Such replicas would wait for their peers forever and keep their node from being ready, so the recovery removes
them and renames their files. The estimate names these containers, and says for every such log that lost appends may return.

**Rejected.** Deciding by the directory alone: a table's log on other nodes can be current, and then has the containers that the directory has
lost. Deciding by the table's log alone: it reaches the containers that the directory has placed even without a recovery.

**Failed attempt.** The third condition first looked for a publication with append ids. That can occur without a new append, presumably when a
container's new leader publishes again. In 2 of 10 runs, a table without later appends lost its surviving containers.

**What remains.** Without that quorum, a container that the survivors lack can have acknowledged rows of the later history, so it is adopted.
The second and third facts are only in memory, so a restart can lose them too. From reading, a lost append can also return in a container that
both histories have, or whose id the later one has used but not placed.

**Test.** `lost_appends_and_renames_stay_lost_without_a_majority_of_the_newer_history`.
