# One long value made every batch short

**Found by.** A model that had not written the code, testing the bound on the bytes of a batch, which had caused it.

**Symptom.** With one text of 1.5 MB among 300,000 rows, a window took 30 s in place of 0.3 s. One on the build side of a join made a later regular
expression 5 to 30 times slower. In a gateway of 1 GiB, a running total over rows of 300 bytes was 5 to 7 times slower in a debug build than
before in a release build.

**Cause.** A sort's merge and a join take the batch size of their widest rows.

**Fix.** The merge joins consecutive short batches up to the limit in bytes. That copies their rows once more.

**Open.** Joins are unchanged, and the running total was not examined. No fix has been tried for either.

**Tests.** `test_one_wide_row_does_not_shorten_the_other_batches_of_a_sort`. Its counterpart for a join is expected to fail.
