# A node treats new containers as expired if a lost history had expired their ids

**Open. No fix was tried**, since no time was left to test a change of the recovery. Found by a model that had not written the code, while it tested
the fix of [a lost history that replaced newer rows](lost-history-replaces-newer-rows.md). The build before that fix fails too, partly with other symptoms.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had set a retention, and the fifth node was paused, not killed. After the recovery, appends failed with "the successor of a sealed
container is not open yet" in 3 of 5 runs, and `verify` with `VersionExpired` in the other two. In one run a query failed that way too, and an earlier
one returned four rows of the lost history. Without the retention, one run passed.

**Cause.** From reading: `read_inventory` omits released replicas, so the recovered log reuses their ids. `repeat_registration` keeps those releases,
and `revoke_release` requires the same origin, so the node treats the new container as the released one.

**A fix would need** the inventory to list released replicas, so that the log skips their ids, or a node to discard a released replica of another origin.

**Workaround.** With the fifth node killed and emptied before its return, one run passed. So did one in which it was named as lost, and then started empty.

**Test.** None. The failure needs the new containers to start within the version retention of the lost ones, and its symptom varies.
