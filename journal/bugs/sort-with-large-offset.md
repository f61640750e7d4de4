# A sort with a large `LIMIT` or `OFFSET` failed in place of spilling

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `ORDER BY ts, id LIMIT 100 OFFSET 1400000` failed with `TopK exceeds the query's limit`, although the whole sort succeeded.

**Cause.** Every sort with a limit ran as DataFusion's top-k, which cannot spill.

**Failed attempt.** A top-k whose estimated size exceeded half of the query's memory became a full sort and a limit. That was a regression, which
another model that had not written the code found: at 128 MiB for a query, `LIMIT 450000` of 48 million rows fits in memory, and now exceeded the
spill limit. The estimate also took 32 bytes for any text, so a top-k of long text still failed.

**Fix.** Only a top-k that cannot fit, by its heap and its values of fixed width, is planned as a full sort. Any other starts as a top-k. Once
it exceeds the limit, its rows and the rest of its input go to a sort that can spill. A large one already does so at seven eighths of the
limit, to leave memory to the operators below it.

**Tests.** `test_a_sort_with_a_large_offset_spills`, `test_a_top_k_of_long_stored_text_spills`,
`test_a_top_k_that_fits_in_memory_does_not_spill_its_input` and `test_a_top_k_near_the_memory_limit_keeps_the_order_of_ties`.

**Cost.** A top-k that does not fit in seven eighths of the memory sorts the rest of its input, which must fit the spill limit, and on one core if it
started as a top-k. Some limits of 300,000 to 600,000 rows took two to five times as long as with the full sort, in single runs of debug builds on a busy host.

**Open.** If a function computes the long text, that function can be the one that gets no memory (`test_a_sort_of_long_text_with_a_limit_spills`,
expected to fail). With 64 MiB for a query, it showed for `lpad` to 1,000 bytes, and from 100 bytes if the top-k is also pushed into the scan.
The release before failed in all of those cases. The failed attempt answered one of them.
