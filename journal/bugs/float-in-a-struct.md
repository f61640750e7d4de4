# A float in a struct was rounded to a decimal

**Found by.** The model that fixed [text beside a decimal](text-beside-decimal.md), looking for the same mistake.

**Symptom.** `SELECT {'a': n * 0.5} UNION ALL SELECT {'a': 1e-30}` gave 0 for the second value, and a NaN in its place was an error. The last
release was right, unless the decimal was declared. An integer beside a `REAL` was rounded to a `REAL`.

**Cause.** The common type was chosen for values and arrays. For the fields of structs, DataFusion cast a `DOUBLE` to `DECIMAL(30, 15)`.

**Fix.** An integer or a decimal becomes a `DOUBLE` where another struct has a float in that field. The same holds for maps.

**Not fixed.** A struct has one origin for all its fields, so a float in it may be a written fraction, beside which a declared decimal must keep
its digits. A float beside a declared decimal is therefore still rounded to 15 decimal places. Making short decimals `DOUBLE`s there was undone:
a model that had not written the code showed that 19.99 beside `0.0` then gave 1,998 cents. Two tests are expected to fail.

**Test.** `NUMBER_ORIGINS` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
