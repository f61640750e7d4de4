# The text of trunc had a false zero after a subquery

**Found by.** The differential generator, in query 53 of seed 510339.

**Symptom.** `trunc(price, 1)` had the text `19.90` if a subquery or an `INSERT` lay between the call and the conversion.

**Cause.** A declared decimal [keeps its type](scale-of-trunc.md), and only the conversion of the call itself left out the zeros.

**Fix.** The origin of a node's output records the scale that `trunc` has left, also through `CASE`, `sum`, functions that select a value, and unions.

**Test.** `test_the_text_of_a_truncated_aggregate_has_the_requested_scale`, `NUMBER_ORIGINS` and `test_a_stored_fraction_keeps_its_value` in
`tests/test_sql_values.py`.

**Cost.** Speed was not measured.
