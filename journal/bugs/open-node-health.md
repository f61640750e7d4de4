# Outages that remain on full disks and saturated hosts

**Open.**

| Symptom | Cause | Test |
|---|---|---|
| On a saturated host, a large reorganization can time out. | Verifications of over 16 MiB, and those beyond two at a time, still run at nice 10. | None, since it depends on the machine's load. |
| Queries failed after a node's death at 70% of the peak load. | The survivors had no CPU time left; see [load controls](../load-controls.md#after-a-nodes-death). One attempt to repeat it found no peak rate on a busy host. | None, since it was not reproduced. |
| `no_request_fails_while_one_node_lacks_a_working_disk_or_descriptors` fails if the host's own disk takes 1 to 2 s for a sync. | A table's creation or a reorganization needs many syncs in turn, and then passes its 15 s. See [the runs](516-starved-reorganizations.md). | None, since it depends on the machine's load. |
