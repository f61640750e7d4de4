# `cluster recover` gave up while emptied replicas were still copying

**Found by** the test suite on a loaded machine: `retries_add_no_rows_after_their_container_has_archived_its_ids` failed once.

**Symptom.** Two replicas of a container were emptied. The command exited 6 after 45 s, "waits for container 0 to publish its rows again".

**Cause.** Those replicas must copy every block before they can elect a leader, and the recovery did not count that as progress. The logs of the
failed test fit that cause, but do not show the copy.

**Fix.** Each node counts the blocks that it copies for groups without a leader, and a new count is progress.

**Test.** `a_recovery_waits_for_a_copy_that_outlasts_its_progress_timeout`, which fails without the fix.

**Cost.** The command runs for as long as the copy.
