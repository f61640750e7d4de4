# `to_char` ignored the pattern for a duration

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `to_char(ts2 - ts1, 'HH24:MI')` was `0 days 10 hours 15 mins 0.000000 secs`, also in the last release.

**Cause.** DataFusion has only two fixed formats for a duration.

**Fix.** The call is rejected, with the remedies.

**Test.** `ERRORS` in `tests/test_sql_values.py`.

**Cost.** None is known.
