# A `REAL` column rounded `16777217.0`

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `16777217` was rejected, and `16777217.0`, as pandas writes an integer column with nulls, was stored as 16777216.

**Cause.** Only text that parses as an integer counted as a whole number.

**Fix.** A fraction of zeros counts too. Such a value still loads if it has the shortest digits of its `REAL`, as `123456790.0` does, since
that is how a `REAL` is written.

**Test.** `test_a_real_column_does_not_round_a_whole_number_with_a_point` in `tests/test_input_values.py`.

**Cost.** Not measured.
