# A float in a struct was rounded to a decimal

**Found by.** The model that fixed [text beside a decimal](text-beside-decimal.md), looking for the same mistake.

**Symptom.** `SELECT {'a': n * 0.5} UNION ALL SELECT {'a': 1e-30}` gave 0 for the second value, and a NaN in its place was an error. The last
release was right, unless the decimal was declared. An integer beside a `REAL` was rounded to a `REAL`.

**Cause.** The common type was chosen for values and arrays. For the fields of structs, DataFusion cast a `DOUBLE` to `DECIMAL(30, 15)`.

**Fix.** An integer or a decimal becomes a `DOUBLE` where another struct has a float in that field. A declared decimal beside written fractions
stays a decimal, with DataFusion's 15 decimal places.

**Test.** `NUMBER_ORIGINS` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
