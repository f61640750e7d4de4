# A node that missed a rename denied permitted requests

**Found by.** A model that had not written the code, testing the core.

**Symptom.** One node was cut off from its peers, and `staging` was renamed to `live`. Then 55 to 68% of the requests of a token with a right on
`live` alone got `PermissionDenied`, until the partition ended.

**Cause.** The node checked the right against its old copy of the names, and a client asks no other node after a denial.

**Fix.** If the token has the needed right on any name, a denial by table id waits for a read of the directory that confirms the node's
copy of the renames. After 2 s without one, the error is `Unavailable`.

**Test.** `a_node_that_may_have_missed_a_rename_denies_no_reader_of_the_new_name`, which fails without the fix.

**Cost.** Such a denial waits for a read of the directory, which a node makes at most every 100 ms. Without the directory it is `Unavailable`.
Permitted requests do not wait.
