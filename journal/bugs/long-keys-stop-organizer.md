# Lookups by a long text column stopped a table's organizers

**Found by.** A model that had not written the code, testing the core.

**Symptom.** After lookups by texts of 4 KB, `restow organize` exited with 2 and "the sample of the key columns exceeds 33554432 bytes".
While the lookups went on, a dead node kept its copies of another index.

**Cause.** A review returned any error of the design of a new index before it committed its other changes, and each review tried the
same design again.

**Fix.** A class of queries whose sample is too large counts as one for which no index was found. After any other error of the design,
the review still commits its other changes.

**Test.** `tests/test_organize_long_keys.py`.

**Cost.** None. Such a column gets no global index, as before.
