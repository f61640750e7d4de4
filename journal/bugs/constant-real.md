# A constant `REAL` did not round a fraction from a subquery

**Found by.** The differential generator, in about 1 of 30,000 queries.

**Symptom.** `CAST(0.1 AS REAL) = (SELECT 0.1)` was false. It is true in DuckDB, for a `REAL` column, and by the rule of docs/sql.md. So were
`IN`, `CASE` and `IS NOT DISTINCT FROM`.

**Cause.** The constant got the type of the other side, a `DOUBLE`, before the common type was chosen.

**Fix.** A constant `REAL` keeps its type beside a `DOUBLE` that only holds written numbers.

**Test.** `test_a_fraction_from_a_subquery_is_rounded_beside_a_constant_real` and `NUMBER_ORIGINS` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
