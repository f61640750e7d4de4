# Parameters from a Polars column lost their nanoseconds

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `ts IN (?)` with a Polars column of nanoseconds returned the rows at the truncated times.

**Cause.** Iterating a Polars `Series` yields `datetime` objects, which have microseconds.

**Fix.** Such a column is read through Arrow, both as one list and as the sequence of all parameters. An Arrow timestamp with nanoseconds
is formatted without `as_py()`, which needs pandas for it.

**Test.** `test_a_polars_column_keeps_its_nanoseconds` in `tests/test_python_parameters.py`.

**Cost.** Not measured.
