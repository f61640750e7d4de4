# The only reorganizing client failed on a container that it reached late

**Found by** a model that had not written the code, testing the core.

**Symptom.** `recluster` of 15 containers beside small appends exited 3 for the open one if a column was added meanwhile, and 5 if the command
outlasted the version retention.

**Cause.** [The earlier fix](513-merge-conflict.md) planned again only after a conflict, and only with an unchanged schema.

**Fix.** The client also plans again once its base version has expired, and does so with the latest schema.

**Test.** `test_a_container_is_planned_again_after_appends_and_merges`, whose two cases fail without the fix.

**Cost.** A client that trails another by more than the version retention can repeat its work instead of getting `Conflict`.
