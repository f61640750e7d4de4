# A sort expression read one side of a join

**Found by.** A model that had not written the code, testing the fix in [sort-key-hidden-by-output.md](sort-key-hidden-by-output.md).

**Symptom.** `SELECT sum(a.n) AS n, b.n AS previous ... GROUP BY ALL ORDER BY abs(n)` sorted by `b.n`. A selected field `x.n` was also taken for the
column `n`.

**Cause.** `name_selected_inputs` compared only the last part of a name.

**Fix.** It compares qualified columns, and rejects a name that several tables have if another output selects one of them.
That first missed `public.p.n`, and sorted by the output, as another model that had not written the code found.

**Test.** `test_an_ambiguous_name_in_a_sort_expression_is_rejected` and `SYNTAX` in `tests/test_sql_values.py`, and
`test_a_sort_expression_reads_a_column_that_is_selected_with_its_schema`.

**Cost.** The last release sorted such a query by the output.
