# A forced recovery overlooked joined nodes

**Found by** a model that had not written the code, testing the operator's tools.

**Symptom.** The first node fails, and a fourth joins and replaces it. Later the other two founders are lost, and the first is repaired.
`cluster recover` continued from that one, and lost 900 of 1,000 rows and a table, all of which the fourth had.

**Cause.** The command knew only the nodes of the cluster file and of the survivors' topologies.

**Fix.** It also asks each survivor for the nodes of its configuration, and for those that have connected to it. Each must answer or be named
as lost. In turn it tells the survivors of the nodes that they lack, so a stale one can coordinate.

**What remains.** A node that is down, and that no survivor or file lists, leaves no trace.

**Tests.** `a_recovery_waits_for_a_node_that_only_a_survivors_configuration_lists` and
`a_recovery_asks_for_a_node_that_a_survivor_knows_only_from_its_connection`.

**Cost.** One more request to each node. A node that is configured and has never started must be named as lost.
