# A distant timestamp could not be compared with nanoseconds

**Found by.** The differential generator. Two of its templates were then narrowed to stored instants, which hid it.

**Symptom.** A comparison or a join of a column of nanoseconds with a column that holds 9999-12-31 failed with an overflow.

**Cause.** The coarser column was cast to nanoseconds.

**Fix.** Both sides are compared as decimal counts of nanoseconds. The templates take computed instants again; that of the difference limits them to
the years 1900 to 2100, since its result has nanoseconds. A scalar subquery outside the range is still an error beside a column of nanoseconds, which
must stay bare to skip data.

**Test.** `TIMES` in `tests/test_sql_values.py`.

**Cost.** A join of nanoseconds with an expression of a coarser unit no longer skips data by its keys. Speed was not measured.
