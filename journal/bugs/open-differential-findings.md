# Two differences in 200,000 generated queries

**Open.** Found by the differential generator, with seeds from 510000. No cause has been sought. A third difference, an overflow on a row that a
subquery's condition would drop, follows a rule of docs/sql.md.

| Query | Symptom | Expected failure in `tests/test_sql_values.py` |
|---|---|---|
| 53 of seed 510339 | `trunc(..., 1)` of a `CASE` over aggregates has the text `19.90`. Without the aggregates and the subquery it has `19.9`, as in PostgreSQL. | `test_the_text_of_a_truncated_aggregate_has_the_requested_scale` |
| 432 of seed 510370 | An instant minus `nullif` of a subquery that mixes two time zones fails with "Cannot coerce". | `test_a_subquery_of_two_time_zones_is_subtracted_from_an_instant` |
