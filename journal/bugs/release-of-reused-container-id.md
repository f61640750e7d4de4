# A recovery deletes new containers whose ids had expired in a lost history

Found by a model that had not written the code, while it tested the fix of [container ids after old disks](container-id-after-old-disks.md).

**Symptom.** Containers expire under a retention. Four of five nodes return to older disks while the fifth is paused, and the table takes 12
appends. After the fifth resumes, `cluster recover` deletes 5 of those appends, although all their replicas are intact.

**Cause.** The paused node remembers the released containers by id. The recovered directory adopted those releases, and the new containers had
the same ids.

**Fix.** `merge_inventories` leaves out a release if any node has a live replica with that id. This happens before the command is proposed, so
old logs replay as before. That was [too broad](recovery-undoes-expiry.md).

**Cost.** If the directory has lost a release that one holder has not learned either, that container stays. This was already so after a restart
of the other holders. From reading: a paused node that has yet to delete its replica accepts none with that id until it restarts.

**Test.** `a_recovery_keeps_new_containers_whose_ids_have_expired_in_a_lost_history`.
