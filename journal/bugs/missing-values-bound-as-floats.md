# Missing values of a pandas column were bound as floats

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `code IN (?)` with a text column whose values were all missing matched the texts `NaN` and `nan`. The model that fixed it found
the same NaN in columns of integers, decimals, dates and booleans of the types `object` and `category`.

**Cause.** The [earlier fix](missing-text-in-list-parameter.md) took NaN for null only beside a text.

**Fix.** NaN is null in a collection whose `dtype` is not a float and that has no other float, and in any list with a text, a decimal, a date or a
timestamp. A plain list of only NaN and integers, or a column of floats, has nothing that marks NaN as missing, and keeps it.

**Tests.** `test_a_column_of_only_missing_texts_matches_no_text` and `test_a_missing_value_in_a_column_of_any_type_is_null` in
`tests/test_python_parameters.py`.

**Cost.** Not measured.
