# A subquery of two zones could not be subtracted

**Found by.** The differential generator, in query 432 of seed 510370.

**Symptom.** `to_timestamp(...) - (SELECT max(coalesce(tokyo, utc)) ...)` failed with "Cannot coerce".

**Cause.** The planner saw one zone, so [its hook](difference-of-two-zones.md) did nothing. The subquery then got its final zone before the
subtraction was rewritten.

**Fix.** The hook also applies if an operand has a scalar subquery.

**Test.** `test_a_subquery_of_two_time_zones_is_subtracted_from_an_instant` in `tests/test_sql_values.py`.

**Cost.** Such a difference of seconds and milliseconds has microseconds.
