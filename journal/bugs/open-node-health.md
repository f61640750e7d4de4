# Outages that remain on full disks and saturated hosts

**Open.**

| Symptom | Cause | Test |
|---|---|---|
| A large reorganization can time out if its host becomes saturated during its verification. | The node [chooses the priority at the start](705-starved-rewrites.md), and a thread cannot raise it. | None, since no test can keep a shared machine idle at that start. |
| When queries saturated one host of 120 nodes, an append took 11 s. With half of those cores, appends failed and took up to 93 s; see [the runs](../long-run.md#a-rate-that-the-machine-could-not-serve). | Not profiled. Probably the network threads, which serve every page and ping at the priority of appends, and a backlog of appends that is uploaded again at each seal of a container of 50 appends. No fix has been tried. | None, since it needs 120 nodes and depends on the machine's load. |
| `no_request_fails_while_one_node_lacks_a_working_disk_or_descriptors` fails if the host's own disk takes 1 to 2 s for a sync. | A table's creation or a reorganization needs many syncs in turn, and then passes its 15 s. See [the runs](516-starved-reorganizations.md). | None, since it depends on the machine's load. |
