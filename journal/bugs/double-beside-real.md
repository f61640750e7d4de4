# A filter rounded a `DOUBLE` that shared a column with a `REAL`

**Found by.** A model that had not written the code, testing the fix in [number-origins.md](number-origins.md).

**Symptom.** `k > 16777216` dropped the row 16777217.0 of `SELECT r AS k UNION ALL SELECT 16777217e0` for a `REAL` `r`, as in the last
release. `k = 0.1::DOUBLE` matched the `REAL` 0.1.

**Cause.** So that `coalesce(r, ?) = ?` finds a `REAL`, a comparison rounded both sides to `REAL`, also in the rows that never were one. A
computed constant had become a literal by then.

**Fix.** In a comparison with literals, only a value that is exactly a literal's nearest `REAL` is taken for that literal. The rest is
compared as a `DOUBLE`, and so is a computed constant. Beside a `REAL` column, another such value, or over 64 literals, both sides are still
rounded, as the rule for numbers with an exponent says.

**Test.** `NUMBER_ORIGINS` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
