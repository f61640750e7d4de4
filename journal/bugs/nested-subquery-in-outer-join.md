# A subquery on one side of an outer join was rejected

**Found by.** The differential generator, in query 253 of seed 300188.

**Symptom.** `ON CASE WHEN 3 IN (SELECT ...) THEN r.id END IN (SELECT ...)` was rejected as naming both sides, although it names only `r`.

**Cause.** The inner subquery names no column, so it was joined to the left side. The outer one then named that join's column too.

**Fix.** The side is chosen for the outermost subquery, together with those in its subject.

**Test.** `PLANS` in `tests/test_sql_values.py`.

**Cost.** None is known.
