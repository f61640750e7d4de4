# Missing values of a pandas column were bound as floats

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `code IN (?)` with a text column whose values were all missing matched the texts `NaN` and `nan`. The model that fixed it found
the same NaN in columns of integers, decimals, dates and booleans of the types `object` and `category`.

**Cause.** The [earlier fix](missing-text-in-list-parameter.md) took NaN for null only beside a text.

**Fix.** In `IN (?)`, NaN is null in a collection whose `dtype` is not a float, that has no other marker of missing values, and that holds no other
float. A plain list without text keeps its NaN.

**Failed attempt.** The first fix applied that rule to the sequence of all parameters too, and took NaN beside a decimal for null. Another model that
had not written the code showed that a row `(2, nan, nan)` then stored nulls while `(1, 1.5, nan)` stored NaN, and that `[Decimal("1.5"), nan]`
missed the NaN of a `DOUBLE` column. Both are undone (`test_nan_in_a_row_of_parameters_is_a_value`, `test_nan_in_a_list_for_floats_is_a_value`).

**Open.** A row has the same NaN for a missing text and for a float, and pandas gives `("y", nan)` the type `str` in both cases, so it stays a float
(`test_a_missing_text_in_a_row_of_parameters_is_null`, expected to fail).

**Tests.** `test_a_column_of_only_missing_texts_matches_no_text` and `test_a_missing_value_in_a_column_of_any_type_is_null` in
`tests/test_python_parameters.py`.

**Cost.** Not measured.
