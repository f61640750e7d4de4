# `token revoke` of a wrong id succeeds after a restart

Found by a model that had not written the code, while it tested the fix of [table ids after old disks](table-id-after-old-disks.md), which caused it.

**Symptom.** After a restart of the cluster, `token revoke` of a mistyped id printed "revoked token N", and the intended token stayed valid.

**Cause.** Every id up to the list's version counted as revoked already, and a restarted directory moves that version to the clock's milliseconds.

**Fix.** After the command is applied, the id must be among the recorded revocations. The command is unchanged, so old logs replay as before.

**Cost.** Repeating a revocation after 1,024 later ones is an error.

**Test.** `revoking_an_id_that_was_never_issued_fails_after_a_restart`.
