# `random()` beside `unnest` had one value for all elements

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `SELECT unnest(generate_series(1, 100)), random()` had one random value, also in the last release.

**Cause.** The planner computes the other outputs below the `unnest`.

**Fix.** The random ones move above it, and above each further level.

**Test.** `RANDOM_DRAWS` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
