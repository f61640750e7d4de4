# A drain never ended while another node was dead

**Found by.** A model that had not written the code, testing the operator's tools.

**Symptom.** With two of five nodes dead, `cluster remove` of one waited for good, also after a new node had joined. The planner's test then
showed the same for a live node beside one dead node.

**Cause.** The size of a log counts active nodes that are dead. Once the log had left the other dead node, the draining replica needed a
replacement, and every live node had a replica already.

**Fix.** Such a log gives up the draining replica if three live ones remain, and grows when a node returns or joins. With fewer live nodes the
drain still waits, and the command says why.

**Test.** `a_node_drains_while_another_is_dead`, which fails without the fix.

**Cost.** The log has fewer replicas than its usual number until the dead node returns or is replaced.
