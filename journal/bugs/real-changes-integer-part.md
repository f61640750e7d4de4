# A `REAL` column changed the integer part of a number with a fraction

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `123456789.12` was stored as 123456792, although `123456789` was rejected.

**Cause.** Only whole numbers were checked for rounding.

**Fix.** Above 2^24, a number is rejected if its integer part changes. A fraction is still rounded, since `0.1` has no exact float, and so is a
number with an exponent, which is written as an approximation.

**Test.** `test_a_real_column_rounds_only_a_fraction` in `tests/test_input_values.py`.

**Cost.** Such files need a `DOUBLE` column.
