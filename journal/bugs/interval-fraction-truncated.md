# A fraction of a year or a month was truncated

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `INTERVAL '0.3 years'` was 3 months and `'0.25 months'` 7 days, also in the last release. PostgreSQL and DuckDB give 4 months and 7.5
days.

**Cause.** Arrow's parser truncates both.

**Fix.** One function adds the remainder, for casts and for the literals of both planners.

**Test.** `TIMES` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
