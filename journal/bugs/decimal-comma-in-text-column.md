# Decimal commas in a column of text did not make `1.234` ambiguous

**Found by** a model that had not written the code, testing the fixes of stored values.

**Symptom.** Beside a column with `1,5`, `2,5` and `k.A.`, a weight of `1.234` was stored as 1.234, which is 1,000 times too small.

**Cause.** Only columns that are stored as numbers counted, because text can hold lists such as `1,2`. The next file of the same export has the
same fault, since its table then has a text column.

**Fix.** Any value with a comma that is a number only under a decimal comma counts, unless its column also has a list such as `1,2,3`. So does a
majority of values like `1.234.567` that are not all IP addresses. In an existing table, the first such value makes the reader profile the file.

**Test.** `test_decimal_commas_beside_a_word_make_points_ambiguous` in `tests/test_input_values.py`.

**Cost.** A file with such text and a column in which every fraction has three digits needs `--decimal-mark`. Other files with such text are
read twice.
