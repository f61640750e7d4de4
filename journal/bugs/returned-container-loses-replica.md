# A container that a recovery brought back lost a replica

**Found by** a model that had not written the code, while it tested the fixes of `cluster recover`.

**Symptom.** A forced recovery [brings back an expired container](recovery-undoes-expiry.md). A node that knew the expiry deleted its replica after the
version retention, with the appends since. Until that node restarted, some queries got `VersionExpired`, and `verify` exited with 5.

**Cause.** The node kept the release while it had the replica, so it ignored the container's assignments. Nothing could cancel the deletion.

**Fix.** A node stores its replica's placement with the release. An assignment of the same container from a later forced recovery of the directory
revokes the release, and cancels the deletion. If that has already begun, the replica starts again as an empty one.

**Test.** `a_node_that_knew_an_expiry_keeps_its_replica_of_a_container_that_a_recovery_brings_back`.

**Cost.** One placement in memory for each released replica.
