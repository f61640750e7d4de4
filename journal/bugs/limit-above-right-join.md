# A `LIMIT` above a `RIGHT JOIN` kept the wrong rows

**Found by** a model that had not written the code, testing the fixes of sorts against DuckDB.

**Symptom.** The three pages of `l RIGHT JOIN r ... LIMIT 1 OFFSET n` repeated one row and omitted another, with or without an `ORDER BY` that has ties.

**Cause.** DataFusion's `push_down_limit` limits the right input of a right join. The join's rows follow the left row, so its first rows can
come from any right row.

**Fix.** `keep_right_join_inputs` restores a right join after each step of that rule.

**Test.** Three queries with `RIGHT JOIN` and `LIMIT` in `tests/test_determinism.py`.

**Cost.** A right join under a limit now joins all its rows, as a full join does, also if its sort keys have no ties. Not measured.
