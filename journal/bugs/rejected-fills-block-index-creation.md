# After every node had rejected a fill, no global index could be created

**Found by.** A model that had not written the code, testing [the fix for low space](low-space-blocks-global-index.md), which caused it.

**Symptom.** Every node rejected a fill during a few seconds of low space, and then had 900 MiB above its reserve. For 60 s,
`global-index create` on a table of 1,000 rows exited with 4 and "no node that answered has disk space for a global index".

**Cause.** For 60 s after a rejection, a node reports space only with 1 GiB to spare, whatever the size of the new index.

**Fix.** A report also says whether the node is above its reserve. If no node reports space, creations and `cluster remove` use those
nodes. The moves of rejected copies do not, since a partition that fits nowhere would then move at every poll.

**Test.** `an_index_is_created_after_every_node_has_rejected_a_fill`.

**Cost.** `NodeIndexReport` has a new field, in protocol 4.
