# A recovery ended before it had seen a replica that was opening

**Found by** the random recovery test, in one of seven runs of seed 121.

**Symptom.** `cluster recover` succeeded, but a container whose only replica was on an emptied disk stayed unavailable.

**Cause.** From reading: a round asks every node for its stuck groups, and then again for all replicas of those groups. A replica that opened
between the two was in neither answer, and only the second answer could make the round provisional.

**Fix.** An unopened replica in either answer makes the recovery run another round.

**Test.** Only `random_recoveries_keep_every_surviving_row`, by chance. No test times the opening of a replica between the two requests.

**Cost.** At most one more round.
