# The text of trunc had false trailing zeros

**Found by.** A model that had not written the code, testing the fix in [number-origins.md](number-origins.md).

**Symptom.** The text of `trunc(3.14159, 2)` was `3.14000`, and `INSERT` stored it. So was that of `round(3.14159, n)` for a column `n`.
`trunc` of a decimal 19.99 to 1 digit was `19.90`, also in the last release.

**Cause.** DataFusion's `trunc` keeps the scale of a decimal, as its `round` does if the scale is not a constant. The result was marked as a
fraction whose text has all those decimal places.

**Fix.** `trunc` of a fraction or an inferred decimal is cast to the requested scale if that is a constant or absent. With any other scale, a
fraction has the text of its `DOUBLE`. A decimal otherwise keeps its type, and a conversion of the call to text leaves out the extra zeros.

**Test.** `NUMBER_ORIGINS` and `test_a_stored_fraction_keeps_its_value` in `tests/test_sql_values.py`.

**Failed attempt.** Narrowing a declared decimal too changed values that the last release has right: text beside it was
[rounded to the smaller scale](text-beside-decimal.md), and so was `median(trunc(price))`.

**Cost.** Speed was not measured.
