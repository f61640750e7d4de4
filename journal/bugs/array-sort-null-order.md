# `array_sort` put nulls first

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `array_sort([2, NULL, 1])` started with the null, against the manual and DuckDB, also in the last release.

**Cause.** That is DataFusion's default.

**Fix.** An ascending sort without a third argument gets `NULLS LAST`.

**Test.** `FUNCTIONS` in `tests/test_sql_values.py`.

**Cost.** None is known.
