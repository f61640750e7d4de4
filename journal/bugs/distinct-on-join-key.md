# `DISTINCT ON` preferred a join key to an output

**Found by.** A model that had not written the code, testing SQL.

**Symptom.** `SELECT DISTINCT ON (n) n / 10 AS n FROM a JOIN b USING (n)` had a row for each key.

**Cause.** The name was replaced by the key of `USING` before the planner saw it.

**Fix.** A bare name of an output is left alone, as in `ORDER BY`.

**Test.** `SYNTAX` in `tests/test_sql_values.py`.

**Cost.** None is known.
