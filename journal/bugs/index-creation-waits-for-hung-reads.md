# Creating a global index waited for a disk whose reads hung

**Found by** a model that had not written the code (the core).

**Symptom.** Beside one node whose reads hung, `global-index create` on 30,000 rows took 30 to 60 s in place of 0.2 s.

**Cause.** Samples and extractions never looked at the node's hung reads. So the sample and each fill waited for their own timeouts of 10 s.

**Fix.** Both fail with `Unavailable` once a read of their file or of the whole disk has hung for 5 s, also after they have started. While any
container file of the node hangs, they get 1 s. The stricter check that partitions use would stop all builds on disks that are only slow.

**Test.** `a_node_whose_reads_hang_rejects_samples_and_builds`.

**Cost.** A disk on which single reads take 5 to 10 s no longer serves builds. A sample takes one job for each container, not for each node.
