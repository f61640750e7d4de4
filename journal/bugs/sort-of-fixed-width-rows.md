# A sort of fixed-width rows failed in place of spilling

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** With 64 MiB for a query, a sort of 1.5 million rows of seven `BIGINT`s exceeded the limit. With one more column of text, it spilled.

**Cause.** The [fix for wide rows](sort-of-wide-rows.md) shortened batches only for rows of variable width. Others were merged 8,192 at a time.

**Fix.** Every sort without a limit sizes its batches by the query's memory.

**Test.** `test_a_sort_of_fixed_width_rows_spills`.

**Cost.** Not measured. Batches keep their length if 8,192 rows fit in 1/1,024 of the query's limit.
