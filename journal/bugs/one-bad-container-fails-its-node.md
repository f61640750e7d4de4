# One unreadable container on each node stopped the creation of a global index

**Found by** a model that had not written the code (the core), in the sample. The model that fixed it found the same mistake in builds.

**Symptom.** With another unreadable file on each of three nodes, the sample failed with `Corruption`, or the build never ended. With two
nodes down and one that failed reads, the sample reported `Corruption` for an intact block.

**Cause.** One request reads many containers, and its error counted against the node for all of them. The sample also asked each replica once,
and returned the last error.

**Fix.** A node answers with what it read before the failure, so an error belongs to the request's first container. It rules the node out for that
container, and makes it the last choice for the others. The result is `Corruption` only if every replica gave that. A sample repeats after
`Unavailable` or `Overloaded` until the call's deadline.

**Tests.** `a_table_is_sampled_while_each_node_cannot_read_another_container`, `an_index_is_built_while_each_node_cannot_read_another_container`
and `a_sample_is_unavailable_and_not_corrupt_while_an_intact_replica_is_down`.

**Cost.** The response of `SampleContainers` has a count. A sample of an unavailable container fails at the deadline, not at once.
