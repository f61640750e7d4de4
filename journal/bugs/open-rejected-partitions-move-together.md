# Rejected partitions of a global index move from node to node together

**Open.** It delays a build, and loses no data.

**Found by.** A model that had not written the code, testing [the fix for low space](low-space-blocks-global-index.md), which caused it.
That fix stays, since without it one node with low space blocked every build.

**Symptom.** Each node had 1.06 to 1.5 times its share of the index above its reserve, and less than 1 GiB. Some were under the reserve for
5 s at the start of `global-index create`. Of 17 runs, 16 took 62 s or more, and two of those had not ended after 200 and 250 s. Before
that fix, they took 8 to 22 s.

**Cause.** A report says whether a node has space, not how much. The first node whose 60 s of exclusion end gets every rejected
partition. It fills them as one group, rejects them all, and is excluded again.

**Why it is open.** No fix has been tried. A limit on the partitions of one move does not help, since the next poll moves the others. A
fix needs each node's spare bytes and an estimate of each unbuilt partition's size, in both the commands and the balancer. Too little time
remained to test such a change of placement.

**Test.** `a_move_does_not_collect_all_rejected_partitions_on_one_node` is expected to fail. It shows the move; the cycle depends on timing.
