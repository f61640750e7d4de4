# With `DISTINCT` or `GROUP BY ALL`, a sort expression read an output

**Found by.** A model that had not written the code, testing SQL.

**Symptom.** `SELECT DISTINCT n AS raw, -n AS n ... ORDER BY n + 0` was in reverse order, against the manual and DuckDB.

**Cause.** A key cannot be added to such a select list, so it was left to DataFusion, which prefers the output.

**Fix.** The name is replaced by the output that selects the input column. If none does, the column is gone at that point, and the name stays the
output. PostgreSQL rejects both forms.

**Test.** `SYNTAX` in `tests/test_sql_values.py`.

**Cost.** None is known.
