# A sort with a large `LIMIT` or `OFFSET` failed in place of spilling

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `ORDER BY ts, id LIMIT 100 OFFSET 1400000` failed with `TopK exceeds the query's limit`, although the whole sort succeeded.

**Cause.** Every sort with a limit ran as DataFusion's top-k, which cannot spill.

**Fix.** A top-k whose estimated size exceeds half of the query's memory becomes a full sort and a limit.

**Test.** `test_a_sort_with_a_large_offset_spills`.

**Cost.** Such a query sorts its whole input, which must fit the spill limit. Speed was not measured.

**Open.** The estimate takes 32 bytes for a value of variable width, so a top-k of long text can still exceed the limit
(`test_a_sort_of_long_text_with_a_limit_spills`, expected to fail). A larger estimate would make a top-k of short text over a huge table
fail at the spill limit. The choice has to be made while the rows arrive, which was not attempted.
