# Outer rows shared the draws of a correlated subquery

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `(SELECT id FROM t o WHERE o.g = t.g ORDER BY random() LIMIT 1)` picked one row for each `g`, also with `LATERAL` and in the last
release.

**Cause.** A correlated subquery runs once for each distinct value of its outer columns.

**Fix.** If it calls `random()`, the outer rows are numbered in their defined order, and the number counts as an outer column. A subquery in its
`FROM` that names no outer column is still evaluated once.

**Test.** `RANDOM_DRAWS` in `tests/test_sql_values.py`.

**Cost.** Such a subquery does its work for each outer row. At first, [no condition reduced those rows](random-subquery-blocks-filters.md).
