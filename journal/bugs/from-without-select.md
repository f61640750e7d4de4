# `FROM t` had no columns

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `FROM t UNION FROM t` had one row, also in the last release.

**Cause.** The parser accepts DuckDB's form with an empty select list, which was planned as it was.

**Fix.** It is `SELECT * FROM t`.

**Test.** `SYNTAX` in `tests/test_sql_values.py`.

**Cost.** None is known.
