# Status omitted joined nodes over a slow link

**Found by.** A model that had not written the code, testing the operator's tools. The last release has it too.

**Symptom.** Over a link of 150 ms, `status` listed only the nodes of the cluster file, and was healthy while a joined node was down or
empty. Replacing three disks in turn, each after a healthy status, lost 1,950,000 of 2,250,000 rows. `cluster undrain` did not find the node.

**Cause.** A refresh of the topology ends silently after 500 ms, which include TCP, TLS and the authentication.

**Fix.** Each node gives its topology with its status, and the nodes that this adds are asked in turn. A node that missed the first ping has
its disk and links tested afterwards. The lookup of a name does the same if the refresh has not found it. A longer refresh was not tried,
since failover waits for it.

**Test.** `status_lists_a_dead_joined_node_although_the_founders_answer_late`, which fails without the fix.

**Cost.** One more small request to each node, sent beside the first. It was not timed.
