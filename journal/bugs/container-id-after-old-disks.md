# Lost containers joined their table again

**Found by** the model that fixed the [reuse of table ids](table-id-after-old-disks.md).

**Symptom.** The five nodes of the logs return to old disks. The sixth returns, the table stops, and `cluster recover` continues it. During
later appends, 3,000 rows of the lost history appeared in it, in 2 of 2 runs.

**Cause.** The table's log reused the ids of the lost containers, which the directory had lost too. The sixth node took its old replica for
the new container's, and that replica had the longest log.

**Fix.** A row id contains its container's id, so these cannot be random.

1. The forced recovery of a table's log asks every node for its containers, and skips their ids.
2. An id can be reused before that node returns. A placement's first nodes and their boot nonces tell the two containers apart. After its start,
   a node asks the directory's leader about each container that its assignments lack. If the id has been reused, it removes the replica and
   renames the file to `*.restow.lost-N`. A forced recovery waits for that.
3. From reading: a recovery of the directory could prefer the lost container's placement for its higher version. It now keeps its own.

**Failed attempt.** At first a node replaced its replica only when it was given the new container. The test then lost 20 new rows in one run,
presumably because the forced recovery took the old replica for the best survivor.

A voter never gives up its replica this way. Earlier releases could place a container twice, and such a replica has acknowledged commits.

**Test.** `the_containers_of_a_lost_history_never_join_their_table_again`. The third part has none.

**Cost.** The files of lost containers stay on the disk, for the operator to delete.
