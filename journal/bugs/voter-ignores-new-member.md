# A voter that had missed a move ignored the new member while the directory was down

**Found by** a model that had not written the code, testing the [fix of lost histories](lost-history-replaces-newer-rows.md), which caused it.

**Symptom.** On 12 nodes, one voter of a container was cut off while another replica moved. Then all five replicas of the directory were killed, and
the third voter with them. After the cut had healed, appends failed with two of three voters up, in 3 of 3 runs. They passed before that fix, and
with two replicas of the directory left. Nothing was lost.

**Cause.** A voter ignores a node that is in neither its membership nor its placement, and only the directory can give it a later placement.

**Fix.** The rule is gone. It kept out a node with a lost history, which is outside the placement only if the directory has lost that placement. Such a node
now quarantines the replica before it connects; see [incarnations](../incarnations.md).

**Tests.** `a_voter_that_has_missed_a_move_elects_the_new_member` runs the consensus core. The run on 12 nodes was not repeated.
`a_former_member_whose_lost_history_has_later_terms_replaces_no_newer_rows_or_names` passes without the rule.
