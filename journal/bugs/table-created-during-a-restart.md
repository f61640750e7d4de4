# A table that was created during a restart waited for a dead node

**Found by** the test suite: `tables_that_are_created_long_after_a_death_work` failed once, and then in 3 of 96 runs on a loaded machine.
The build before the changes of that day failed 6 of 96.

**Symptom.** With one of three nodes dead, a table that was created while another restarted stayed unavailable until the dead node returned.

**Cause.** A new log leaves out the absent nodes only if a majority remains. The directory's leader found both other nodes absent, so the log got all three.
The command committed once the restarted node was back. That node's replica then needed an answer from both peers.

**Fix.** If half of the nodes are absent, the directory's own replicas do not count as absent, since the command needs them to commit.
The leader decides that, and not the state machine, so that stored commands apply as before.

**Test.** That one, which then passed 160 runs of 160, on a less loaded machine.
