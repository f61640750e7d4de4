# `1,5 €` did not make `1.234` ambiguous

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** Beside `1,5 €` or `1,5%`, a weight of `1.234` was stored as 1.234, which is 1,000 times too small.

**Cause.** Only a bare number counted as [proof of a decimal comma](decimal-comma-in-text-column.md).

**Fix.** The proof ignores a currency before the number, and a currency, a percent sign or a unit of up to four characters after it. A number
inside other text, such as `rooms 1,2`, is still no proof.

**Test.** `test_a_decimal_comma_with_a_unit_makes_points_ambiguous` in `tests/test_input_values.py`.

**Cost.** Such a file needs `--decimal-mark` if every fraction of another column has three digits, and is otherwise read twice for an existing
table. Text that starts with a letter is now searched for a comma; the time was not measured.
