# A series dropped the time of day of its text bounds

**Found by.** A model that had not written the code, testing SQL.

**Symptom.** `generate_series('2026-01-01 06:00', '2026-01-03 05:00', INTERVAL '1 day')` gave three dates.

**Cause.** DataFusion's signature converts text to a date.

**Fix.** The bounds are timestamps if one is a literal with a time of day, or text that is not a literal.

**Test.** `TIMES` in `tests/test_sql_values.py`.

**Cost.** A series between text columns holds timestamps in place of dates.
