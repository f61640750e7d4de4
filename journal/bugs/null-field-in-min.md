# `min` of structs skipped a null field

**Found by.** A model that had not written the code, testing the clients. The model that fixed it found the array functions.

**Symptom.** `min((price, id))` was `(NULL, 1)` beside `(5, 2)`, also in the last release, although a null is the greatest value. So were `max`,
`array_min` and `array_max`.

**Cause.** DataFusion's comparison of two structs skips a field that is null in either.

**Fix.** They compare the encoded rows of lists and structs, as `least` does.

**Test.** `FUNCTIONS` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
