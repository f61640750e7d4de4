# `verify` of an intact table failed if a replica moved or a version expired

**Found by** a model that had not written the code, testing the operator's tools.

**Symptom.** After a node had joined, 6 of 26 runs exited 6 with "node 4 has no replica". A run that outlasted the version retention after a
reorganization exited 5.

**Cause.** The command used its first snapshot for every container.

**Fix.** After a failure without any corruption, a container is checked again, up to four times, if its replicas have changed or its version
has expired. A container that has expired is skipped. The client also looks up the nodes that have joined since its start, without which 1 of 108 runs
still failed.

**Regression.** Another such model found that `verify` then exited 0 after a repair, if the version expired before the last block was checked.
The replica answered only `VersionExpired`, and the next attempt found it intact. A replica with a problem now skips the freed blocks, and checks
the others. The first correction stopped at a freed block, and a third model showed that it then missed a corrupt one; that case has no test.

**Tests.** `a_verification_follows_a_moved_replica`, `a_verification_continues_after_its_version_has_expired` and
`a_verification_reports_its_repair_although_its_version_then_expires`.

**Cost.** One more read of the table's log for each container with a failed replica. The report's `version` stays the first one.
