# Wide intermediate values in a filter or a sort key

**Open.** Found by a model that had not written the code, testing the fixes of SQL and the gateway.

**Symptom.** `WHERE length(repeat(s, 20)) > 5`, on rows of 640 bytes in a gateway of 1 GiB, exceeds the query's memory limit. So can
`row_number() OVER (ORDER BY repeat(s, 20))`. The error is clear, and the gateway stays within its limit.

**Cause.** A scan's page and a sorter evaluate an expression on up to 8,192 rows at once, on several threads, and each result is charged twice.

**Failed attempt.** Slicing the rows of one call changed nothing, because `repeat` and `length` are separate calls of a scan. A sort would have
to store its computed keys, which doubles what `ORDER BY lower(s)` spills.

**Test.** `test_wide_intermediate_values_fit_a_small_gateway` is expected to fail.
