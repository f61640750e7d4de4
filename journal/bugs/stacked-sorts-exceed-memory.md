# A window with an outer `ORDER BY` failed in place of spilling

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** With 128 MiB for a query, a running sum over 1.5 million rows, sorted by another key, failed with
`ExternalSorterMerge exceeds the query's limit`.

**Cause.** The merges of both sorts hold memory at once, and each used full batches because its [rows had a fixed width](sort-of-fixed-width-rows.md).

**Fix.** That of the sort of fixed-width rows. More than two stacked sorts were not tested.

**Test.** `test_a_window_with_an_outer_sort_spills`.

**Cost.** Not measured.
