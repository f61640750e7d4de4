# The result of an outer pandas merge was rejected

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** A merge with `right_index=True` left row numbers and NaN in the index, which the append rejected.

**Cause.** A regression of [the check of unnamed indexes](unnamed-pandas-index.md), which took all floats for data.

**Fix.** Whole numbers and missing values count as row numbers in any numeric type of integers or floats.

**Test.** `test_the_row_numbers_of_a_merge_are_left_out` in `tests/test_python_appends.py`.

**Cost.** An unnamed index such as `[1.0, 2.0]` is left out, as `[1, 2]` is.
