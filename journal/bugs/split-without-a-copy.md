# `global-index split` failed while the partition's only copy was down

**Found by** a model that had not written the code, testing the core.

**Symptom.** After a kill of that node, and sometimes after its restart, the command exited 6 at once.

**Cause.** Only a copy could give the sample from which the split is chosen.

**Fix.** If no copy answers, or its sample has no split, the command samples the containers. An organizer does not: it splits in a later review.

**Test.** `the_command_splits_a_partition_whose_only_copy_is_down`, which fails without the fix.

**Cost.** One sample of the table in that case.
