# `status` was healthy while new containers lay in one rack

**Found by** a model that had not written the code, testing the operator's tools.

**Symptom.** Two of three racks answered their peers after 400 ms. Every new container lay in the third, and `status` was healthy for
the 5 minutes until those nodes [counted as dead](dead-node-with-healthy-status.md).

**Cause.** A placement avoids a node after one late probe, but `status` read only the verdict after the repair delay, and ignored racks.

**Fix.** The directory also lists the nodes that have missed every probe for 10 s, which are `degraded`, and the containers that lie in one rack
although another has room, whose nodes are `recovering`. One late probe changes no state, so a loaded machine does not make `status` flap.

**Regression.** Another such model found that the nodes stayed `recovering` while the second rack's only node was dead. A dead node no longer
counts as having room. Until it counted as dead, the others were still `recovering` if a container was placed meanwhile. `status` now reports no such
container while it reaches the nodes of only one rack. A rack that only answers late is still reported.

**Tests.** `the_status_and_the_console_name_a_late_node_before_it_counts_as_dead` and `a_container_in_one_rack_is_listed_while_another_rack_has_room`.

**Cost.** Two more fields in the response of `directory.describe_cluster`. After a second rack joins a cluster of one, `status` is healthy only once
each container has a replica there.
