# A restart during a forced recovery left a group stuck

**Found by** a model that had not written the code, testing the core.

**Symptom.** The survivor is killed just after it has forced a group. That group never votes again, and no repetition of `cluster recover` helps.

**Cause.** The replica is then its group's only voter, while its placement still names the lost nodes. Such a replica waits for one of those,
since its disk could predate the group's growth. It reported that it waited for nobody, so the recovery saw no reason for force.

**Fix.** It reports the nodes that it waits for. The recovery then forces it again if one of them is lost, and `status` names them.

**Test.** `a_recovery_is_repeated_after_its_survivor_restarts_with_the_earlier_placements`.

**Cost.** None.
