# A recovery brought back containers whose expiry the survivors knew

**Found by** a model that had not written the code (the operator's tools). It was a regression of [an earlier fix](release-of-reused-container-id.md).

**Symptom.** One node of the logs is down while containers expire, and the other four are then lost. Three further nodes run throughout.
After `cluster recover`, 90 expired rows were back. Once those nodes had deleted their replicas, the table was unavailable.

**Cause.** The recovery left out a release if any node had a live replica with that id, which a stale node has. The nodes that knew the release
then ignored the assignments of that container.

**Fix.** A node remembers the placement of each replica whose release it sees. The recovery keeps the release if the live replicas are a
minority, are of that same container, and the directory has not stopped for lost commits. After a recovery of the directory, a node also
forgets the releases of the replicas that it has deleted, and reads those that remain again.

**Rejected.** Comparing only the origins: a container that was open on the old disks has the same origin, and can have taken appends since.

**What remains.** In the case above, 20 rows still return. The other holders of their two containers are lost, so no survivor knows those releases.
The report now says that expired rows may return. Inferring an expiry from that of a later container would delete rows on a guess, since
a recovery also releases containers.

**Tests.** `a_stale_replica_does_not_undo_an_expiry_that_a_running_node_knows`. No test covers the forgotten releases.
`an_expiry_that_no_survivor_knows_stays_in_effect` is expected to fail.

**Cost.** One placement in memory for each released replica, until the node restarts. An expiry that two replicas have missed is still lost,
because a majority may have acknowledged rows.
