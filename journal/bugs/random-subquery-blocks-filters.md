# A random subquery kept conditions from its outer rows

**Found by.** A model that had not written the code, testing [the fix](correlated-random-was-shared.md) that caused it.

**Symptom.** On 100,000 rows, `LATERAL (... ORDER BY random() LIMIT 1)` with `WHERE id = 5`, a `LIMIT` or a comma join went from 0.1 s to over 15 s.
`(n, random(), 1) < ('9.5', 2, 1)` was rejected, and so was a column named `positional` before `JOIN`.

**Cause.** The outer rows were numbered below the conditions, which cannot pass a window. The row comparison evaluated every field once, by a
function that casts text in place of binding it.

**Fix.** Before the rows are numbered, conditions that are not volatile move down through projections, aliases and joins. A `LIMIT` is copied down
with its sort keys, through steps that keep every row. Only the random fields of a row use that function. A word after `.` or `AS` is a name.

**Tests.** `tests/test_random_subqueries.py`. In `tests/test_sql_values.py`: `test_a_comma_join_beside_a_random_subquery_is_no_cross_product`,
`test_a_row_with_a_random_value_is_compared_with_text` and `test_a_column_named_positional_can_precede_a_join`.

**Cost.** The queries take 0.1 to 0.2 s again. [Some forms remain](open-random-subquery-blocks-filters.md).

**Not changed.** `random() BETWEEN 0.4 AND 0.6` keeps 36% of the rows, and DuckDB keeps 20%. The manual states two draws, as in PostgreSQL.
