# Limits that do not reach the outer rows of a random subquery

**Open.** These remain after [the fix](random-subquery-blocks-filters.md). None gives a wrong answer.

| Symptom | Cause | Expected failure |
|---|---|---|
| With `ORDER BY -id LIMIT 3`, or a condition on a computed output, the subquery runs for every outer row. | Only plain columns pass a projection. A copy of an expression could bind its constants differently. | `test_a_limit_applies_before_the_outer_rows_are_numbered` |
| So it does with a `LIMIT` after an inner `LATERAL` join. | An outer row may have no match, so the number of rows needed is unknown. | The same |
| A row with `random()` before `IN` is rejected in the condition of an outer join, if it names both sides. | The `IN` becomes a subquery, so that it draws once. | `test_a_random_row_of_both_sides_is_searched_in_an_outer_join` |
