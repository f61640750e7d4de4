# Garbage was still not freed under restarts

**Found by** the case of [bug 514](514-garbage-with-short-terms.md), which failed in 4 of 4 runs after it had passed once.

**Symptom.** With every node restarting each second, replaced blocks were not freed within twice the version retention.

**Cause.** Only a leader's term counted toward the retention. After a restart of all three replicas, each asks the table's log for a fence,
and each fence ends the election before it. In the run whose log was read, a leader was ready 0.6 s into the second. The case needs over half
of the time to count, so it was at its limit. No commit between the passing and the failing build changes that path on three nodes.

**Fix.** A new leader counts from the time at which the recorded ages reached its replica, or at which that opened. They were measured before
either, so no version expires early.

**Test.** `the_time_before_an_election_counts_toward_the_retention`.

**Cost.** None. The time for which all replicas are down still does not count.
