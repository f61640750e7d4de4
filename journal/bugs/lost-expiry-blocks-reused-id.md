# A node treats new containers as expired if a lost history had expired their ids

**Fixed** by [incarnations](../incarnations.md). Found by a model that had not written the code, while it tested
the fix of [a lost history that replaced newer rows](lost-history-replaces-newer-rows.md). The build before that fix fails too, partly with other symptoms.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had set a retention, and the fifth node was paused, not killed. After the recovery, appends failed with "the successor of a sealed
container is not open yet" in 3 of 5 runs, and `verify` with `VersionExpired` in the other two. In one run a query failed that way too, and an earlier
one returned four rows of the lost history. Without the retention, one run passed.

**Cause.** From reading: `read_inventory` omits released replicas, so the recovered log reuses their ids. `repeat_registration` keeps those releases,
and `revoke_release` requires the same origin, so the node treats the new container as the released one.

**Test.** `a_paused_node_treats_no_new_container_as_one_that_has_expired_in_a_lost_history`.
