# A random subquery keeps conditions from its outer rows

**Open.** Found by a model that had not written the code, testing [the fix](correlated-random-was-shared.md) that caused it. That fix stays, since
the old bug gave wrong answers. No further fix has been tried.

| Symptom | Cause | Expected failure |
|---|---|---|
| On 100,000 rows, `LATERAL (... ORDER BY random() LIMIT 1)` with `WHERE id = 5`, a `LIMIT` or a comma join went from 0.1 s to over 15 s. | `number_rows` puts `row_number()` below the conditions, which cannot pass a window. | `test_a_comma_join_beside_a_random_subquery_is_no_cross_product` |
| `(n, random(), 1) < ('9.5', 2, 1)` is rejected, and so is a row with `random()` before `IN` in the condition of an outer join. | The comparison casts the text in place of binding it, and the `IN` becomes a subquery. | `test_a_row_with_a_random_value_is_compared_with_text` |

The same model found that a column named `positional` before `JOIN` was rejected. A word after `.` or `AS` is now a name
(`test_a_column_named_positional_can_precede_a_join`).
