# A reorganization of an expired container had an unknown outcome

**Found by.** A model that had not written the code, testing the operator's tools.

**Symptom.** If a container expired just before a `recluster` committed, the command retried for 30 s and exited with 7.

**Cause.** The leader took the table log's final rejection for an unconfirmed publication.

**Fix.** As after a drop, the leader asks whether the commit was published earlier. If not, the error is `Conflict`.

**Test.** `test_reorganization_of_a_container_that_expires_meanwhile_is_a_conflict`, which fails without the fix.

**Cost.** None.
