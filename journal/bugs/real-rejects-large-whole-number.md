# A `REAL` column rejected `100000000000000000000`

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** The value loaded only with `.0`. It was a regression of [the fix for `16777217.0`](real-rounds-whole-number.md).

**Cause.** That fix extended the check for rounding beyond `BIGINT`, but exempted the shortest digits of a `REAL` only with a point.

**Fix.** They are exempt beyond `BIGINT` too. Other digits that a `REAL` would round stay rejected.

**Test.** `test_a_real_column_takes_its_shortest_digits_beyond_bigint` in `tests/test_input_values.py`.

**Cost.** Not measured.
