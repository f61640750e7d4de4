# `GROUP BY` read the alias of an integer as a position

**Found by.** A model that had not written the code, testing SQL.

**Symptom.** `SELECT g, 1 AS level, sum(n) ... GROUP BY level, ROLLUP (g)` repeated its rows and lost the total. With `2026 AS year` it was rejected.

**Cause.** The planner replaces an alias by its expression, and then resolves positions in the result.

**Fix.** The alias of a constant is first replaced by its own position.

**Test.** `SYNTAX` in `tests/test_sql_values.py`.

**Cost.** None is known.
