# One long value made every batch short

**Found by.** A model that had not written the code, testing the bound on the bytes of a batch, which had caused it.

**Symptom.** With one text of 1.5 MB among 300,000 rows, a window took 30 s in place of 0.3 s. One on the build side of a join made a later regular
expression 5 to 30 times slower. In a gateway of 1 GiB, a running total over rows of 300 bytes was 5 to 7 times slower in a debug build than
before in a release build.

**Cause.** A sort's merge and a join take the batch size of their widest rows.

**Fix.** A sort and a join concatenate consecutive short batches up to a limit in bytes. For a sort's final output that limit is 16 times
that of its sorted runs, unless it has several partitions. A hash join also records the hashes of the keys of its wide build rows, and only
the probe rows with such a hash get short batches. A collision costs time, and no answer depends on the hashes.

| Debug builds on a loaded machine, one run each | Before | After |
|---|---|---|
| A regular expression in a hash join's condition, with the long value | 7.3 s | 0.8 s, and 0.25 s without the value |
| The running total in a gateway of 1 GiB | 6.3 to 8.2 s | 2.0 s, and 2.4 s with 8 GiB |

**Cost.** Short batches are copied once more, and a join with a wide build row hashes its probe keys twice. A window over the table with the long
value still takes 2.5 s, against 0.4 to 0.7 s without it.

**Open.** In a join without an equality every probe row meets the wide row, so its own condition still runs on short batches. A regular expression
there took 1.3 s of CPU time in place of under 0.1 s, and `test_one_wide_row_does_not_slow_the_condition_of_a_nested_loop_join` is expected to fail.
By the code, the same holds for a hash join that must keep the order of its probe side, from the first match of a wide row on.

**Tests.** `test_one_wide_row_does_not_shorten_the_other_batches_of_a_sort`, its counterpart for a join, and the two tests of long batches in
`tests/test_wide_rows.py`.
