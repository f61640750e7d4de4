# Array functions rejected decimals of two scales

**Found by.** A model that had not written the code, testing the fix in [number-origins.md](number-origins.md).

**Symptom.** `array_append(ARRAY[n * 1.25], n * 1.5)` failed to coerce its arguments, and so did `array_has`, `array_position` and `= ANY`. The
last release, in which both were `DOUBLE`s, accepted them.

**Cause.** DataFusion does not widen a decimal element to the type of the array, and Restow chose a common type only for numbers of several kinds.

**Fix.** It also does for decimals of several types. DataFusion's planner rejects an element beside an array of declared decimals before that,
as in the last release, so the manual lists that among the unsupported forms.

**Test.** `NUMBER_ORIGINS` in `tests/test_sql_values.py`.

**Cost.** None is known.
