# A top-k spills too early, or ignores the query's memory limit

**Open.** Both were found by a model that had not written the code, testing [the fix that lets a top-k spill](sort-with-large-offset.md).
Both give an error, and no wrong answer.

## A top-k that fits exceeds the spill limit

**Symptom.** With 32 MiB for a query, limits of 80,000 to 88,000 on 3 million rows with 120 bytes of text fail with "the spilled data exceeds the
query's limit". That is a regression of that fix, which stays because a top-k of stored text above the memory limit always failed without it.

**Cause.** `starves_input` changes to a sort at seven eighths of the limit, even if no operator below needs memory. The sort takes all remaining rows.

**Why it is open.** Two changes were considered, and neither was built. Without the reserve, the operators below a top-k can fail in place of the
top-k spilling. Filtering the remaining rows by the heap's bound helps only by a factor, because the bound no longer tightens.
A fix has to prune while it spills, and there was no time to test one.

**Test.** `test_a_top_k_just_below_the_memory_limit_does_not_spill_its_input` is expected to fail. Its query passes with `LIMIT 96000`, and fails from 100,000.

## A pushed-down top-k is not charged to its query

**Symptom.** A gateway of 512 MiB cancels `ORDER BY k LIMIT 900000` on rows with 400 bytes of text with `Overloaded`. With 64 MiB for a query, a
top-k of 190 MB took a gateway from 40 MB to 679 MB. The same rows spill if they pass through `UNION ALL`.

**Cause.** Inferred from `EXPLAIN` and the memory use: up to `MAX_TOP_K_ROWS`, the scan merges the first rows outside the query's memory pool.

**Why it is open.** No fix was attempted. That merge cannot spill, so charging it would reject queries that work today.

**Test.** `test_a_pushed_down_top_k_obeys_the_query_limits` is expected to fail.
