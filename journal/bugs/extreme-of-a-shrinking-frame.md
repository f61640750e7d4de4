# A sort by `min` or `max` of a shrinking frame missed its nulls

**Found by** the differential generator, in query 392 of seed 700095.

**Symptom.** `SELECT DISTINCT min(t) OVER (... CURRENT ROW AND UNBOUNDED FOLLOWING) ... ORDER BY 1 NULLS FIRST LIMIT 3` left out the null.

**Cause.** DataFusion takes such results for sorted with nulls first, although the last frames are the ones without a value.

**Fix.** `min` and `max` over a frame with one unbounded side get the wrapper that charges results, which claims no order. That covers growing frames
too, since DataFusion can reverse them.

**Test.** `test_the_extreme_of_a_shrinking_frame_is_sorted_with_its_nulls`, which fails without the fix.

**Cost.** A running `min` or `max` measures each result, and a sort by it is no longer skipped. It was not timed.
