# Two equal random subqueries had one value

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `(SELECT random()) = (SELECT random())` was true, also in the last release.

**Cause.** DataFusion takes equal scalar subqueries for one.

**Fix.** Each that calls `random()` and names no outer column gets its own alias.

**Test.** `RANDOM_DRAWS` in `tests/test_sql_values.py`.

**Cost.** None is known.
