# `status` was healthy while running nodes counted as dead

**Found by** a model that had not written the code, testing the core.

**Symptom.** Two of three racks were 350 ms from the directory's leader. Their nodes [counted as dead](slow-links-look-like-failures.md), so new
containers had all replicas in one rack, while `status` was healthy.

**Cause.** `status` asked each node, and ignored the directory's verdict.

**Fix.** A node that answers the client but counts as dead is `degraded`, with the reason. It still gets no replicas, since they would stall appends.

**Test.** `the_status_names_a_running_node_that_counts_as_dead`, which fails without the fix.

**Cost.** A node that returns from the dead is `degraded` until the leader's next probe.
