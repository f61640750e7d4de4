# Open: a voter that has missed a move ignores the new member while the directory is down

**Found by** a model that had not written the code, testing the [fix of lost histories](lost-history-replaces-newer-rows.md), which caused it.

**Symptom.** On 12 nodes, one voter of a container was cut off while another replica moved. Then all five replicas of the directory were killed, and
the third voter with them. After the cut had healed, appends failed with two of three voters up, in 3 of 3 runs. They passed before that fix, and
with two replicas of the directory left. Nothing was lost.

**Cause.** A voter ignores a node that is in neither its membership nor its placement, and only the directory can give it a later placement.

**Why it is open.** Such a sender looks like a node with a lost history, whose election lost acknowledged rows. That was worse, so the rule stays.
Reading the placement from the table's log too might end the outage. It was not tried, since no time was left to test a change of consensus.

**Test.** None. The consensus test `a_node_that_is_neither_a_holder_nor_a_member_wins_no_election` shows the rule, but not this outage.
