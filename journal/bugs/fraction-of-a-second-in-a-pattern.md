# `.%f` read a fraction of a second as nanoseconds

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `to_timestamp('2026-01-30 08:00:00.123', '%Y-%m-%d %H:%M:%S.%f')` had 123 ns, also in the last release. DuckDB's `strptime` reads 123 ms.

**Cause.** chrono's `%f` is a count of nanoseconds, unlike Python's and DuckDB's.

**Fix.** After a point, it is parsed as chrono's `%.f`. Text with nine digits, which `to_char` writes, has the same value as before.

**Test.** `TIMES` in `tests/test_sql_values.py`.

**Cost.** The pattern is copied for each row. Speed was not measured.
