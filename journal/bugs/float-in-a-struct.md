# A float in a struct was rounded to a decimal

**Found by.** The model that fixed [text beside a decimal](text-beside-decimal.md), looking for the same mistake.

**Symptom.** `SELECT {'a': n * 0.5} UNION ALL SELECT {'a': 1e-30}` gave 0 for the second value, and a NaN in its place was an error. The last
release was right, unless the decimal was declared. An integer beside a `REAL` was rounded to a `REAL`.

**Cause.** The common type was chosen for values and arrays. For the fields of structs, DataFusion cast a `DOUBLE` to `DECIMAL(30, 15)`.

**Fix.** An integer or a decimal becomes a `DOUBLE` where another struct has a float in that field. The same holds for maps.

A declared decimal must keep its digits beside a written fraction. It becomes a `DOUBLE` only beside a float that is known to be none: a `REAL`, or an
argument of the struct's constructor. Any other struct has one origin for all its fields, so its float
is cast to the decimal, and that cast fails if it would round.

**Failed attempt.** Making all short decimals `DOUBLE`s was undone: a model that had not written the code showed that 19.99 beside `0.0` then gave
1,998 cents. Trusting the origin of a struct with one float made a fraction from `VALUES` a `DOUBLE`, which cost a long decimal its digits.

**Test.** `NUMBER_ORIGINS`, `ERRORS` and `test_a_float_in_a_struct_is_not_rounded_beside_a_long_decimal` in `tests/test_sql_values.py`.

**Cost.** Some unions of structs or maps, which were rounded, are rejected. Speed was not measured.
