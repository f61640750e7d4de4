# A distant timestamp could not be compared with nanoseconds

**Found by.** The differential generator. Two of its templates were then narrowed to stored instants, which hid it.

**Symptom.** A comparison or a join of a column of nanoseconds with a column that holds 9999-12-31 failed with an overflow.

**Cause.** The coarser column was cast to nanoseconds.

**Fix.** Both sides are compared as decimal counts of nanoseconds. The templates take computed instants again; that of the difference limits them to
the years 1900 to 2100, since its result has nanoseconds. A scalar subquery outside the range is still an error beside a column of nanoseconds, which
must stay bare to skip data.

**A regression.** Only a join of two columns kept the nanoseconds bare, so a join with `date_trunc('minute', e.ts)` read the whole table. Another
model that had not written the code found that. Any operand that is not volatile now does. It also found that `MATCH_CONDITION` and `nullif` still
give the overflow's error, as docs/sql.md states.

**Test.** `TIMES` in `tests/test_sql_values.py`, and `test_a_join_of_nanoseconds_with_a_coarser_expression_skips_data`.

**Cost.** Speed was not measured.
