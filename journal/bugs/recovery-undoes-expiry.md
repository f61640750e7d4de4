# A recovery brings back containers whose expiry some survivors know

**Fixed** with [incarnations](../incarnations.md).

**Found by** a model that had not written the code (the operator's tools). It was a regression of [an earlier fix](release-of-reused-container-id.md).

**Symptom.** One node of the logs is down while containers expire, and the other four are then lost. Three further nodes run throughout.
After `cluster recover`, 90 expired rows were back. Once those nodes had deleted their replicas, the table was unavailable.

**Cause.** The recovery left out a release if any node had a live replica with that id, which a stale node has. The nodes that knew the release
then ignored the assignments of that container.

**Partial fix.** After a recovery of the directory, a node forgets the releases of the replicas that it has deleted, so the table stays available.
The report says that expired rows may return.

**Failed attempt.** The recovery kept a release if the live replicas were a minority of that same container. Another model that had not written
the code showed that this deleted acknowledged rows in two ways. A second recovery applied a release that the first had left out. And after old
disks, the only survivor can have formed a majority with lost nodes. A survivor that missed the expiry cannot be told from that one by
its placement, and returning rows are the smaller harm, so the attempt was undone.

**Rejected.** Comparing only the origins: a container that was open on the old disks has the same origin, and can have taken appends since.
Inferring an expiry from that of a later container would delete rows on a guess, since a recovery also releases containers.

**Fix.** A node with a release of a lost history now quarantines it before it takes part in anything. So every release that a recovery sees is
of its own history, and it applies them all. Nodes store their releases, so that a restart does not forget one.

Only the holders of a container read its release, so the rows still returned if the one surviving holder had been down. Now every node reads all
releases at its next poll, and stores them as ranges of ids. One survivor that ran for a few seconds after the expiry is enough.

**What remains.** If every survivor was down or cut off, their disks equal those of a cluster without the expiry, in which the rows must be kept.
The only other rule would be to let nothing expire while any node is down, and a dead node would then stop the retention for good.

**Tests.** `a_stale_replica_does_not_undo_an_expiry_that_a_running_node_knows`, and the same for a restarted node and for one without a replica.
`an_expiry_that_no_survivor_knows_stays_in_effect` is expected to fail.
