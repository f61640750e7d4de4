# One hung write of a segment blocked a build for ever

**Found by** the model that fixed bug 505.

**Symptom.** If the write of one segment hung while the rest of the disk worked, the partition was never built or moved.

**Cause.** Only trials of the disk decided whether a job that writes segments had stalled, and those passed.

**Fix.** Each call to a segment's file has a deadline: 10 s, plus 1 s for each 4 MiB that it may have to sync. While one is past it, the node's index
reports fail, so its copies move as after any other disk fault. The job as a whole has no deadline, since its CPU work has no useful bound on a busy node.

**Test.** `a_build_moves_off_a_node_where_only_the_write_of_a_segment_hangs`.

**Cost.** The node holds no partition until the write returns. `status` does not show this state, and the node keeps its replicas.
