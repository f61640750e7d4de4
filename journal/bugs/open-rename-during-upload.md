# Open: a retry is rejected if a name passed to another column during the upload

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** Two columns swapped names between the start of an append and its commit. The retry got `InvalidInput` and the advice to use a new id,
which would store the rows twice.

**Cause.** A retry prefers the names at its commit, but the first attempt used those at its start.

**Why it is open.** No change was built; three were examined. A receipt does not record the upload's schema, so preferring the earlier names would
reject each retry of an append that began after the swap, which is the usual case. Comparing under both sets of names needs a second pass over
a stream that can be read once. Recording the schema, or rejecting the commit, changes the stored commands of a container.

**Test.** `test_a_retry_keeps_the_names_from_before_a_swap_during_its_upload` in `tests/test_append_retries.py` is expected to fail.
