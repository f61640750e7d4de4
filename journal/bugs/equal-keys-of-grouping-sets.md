# Two outputs of one expression became one grouping key

**Found by.** A model that had not written the code, testing SQL.

**Symptom.** `SELECT n AS a, n AS b ... GROUP BY ROLLUP (1, 2)` repeated each row in place of its subtotal.

**Cause.** DataFusion identifies a key by its expression.

**Fix.** An output that is a key and equals an earlier such output gets a label.

**Test.** `PLANS` in `tests/test_sql_values.py`.

**Cost.** None is known.
