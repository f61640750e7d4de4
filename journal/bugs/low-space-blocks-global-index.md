# One node with little free space blocked the builds of global indexes

**Found by.** A model that had not written the code, testing the core.

**Symptom.** With one node under the reserve for reorganizations, or above it by less than its partitions, `global-index create` and
`split` never ended. A copy there that had fallen behind stayed unbuilt, so its lookups read the containers. An organizer's own index
stayed `building`, which also suspended the record of queries.

**Cause.** The node rejected each fill and retried it, but went on sending reports. Only missed reports moved a copy.

**Fix.** A copy's report says that the disk has rejected its fill. Organizers and the two commands treat that copy as one on a failed
node. For 60 s after a rejection the node reports space only with 1 GiB above the reserve, so that the copies do not return at once.

**Test.** `global_index/low_space.rs`.

**Cost.** `CopyReport` has a new field, in protocol 4. A moved partition without another copy is rebuilt from the containers. A node
just above its reserve can be given another copy each minute, which then moves again. If no node has space, a build still waits for it.
