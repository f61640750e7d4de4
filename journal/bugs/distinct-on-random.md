# `DISTINCT ON` with a random order mixed rows

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `SELECT DISTINCT ON (g) * ... ORDER BY g, random()` took each column from another row of the group, also in the last release.

**Cause.** DataFusion turns it into one `first_value(... ORDER BY ...)` for each output, and each drew its own values.

**Fix.** The random keys are computed once, below it, as those of a window are. An output that is such a key has the same value.

**Test.** `RANDOM_DRAWS` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
