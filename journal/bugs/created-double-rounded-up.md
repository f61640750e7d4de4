# `CREATE TABLE ... AS` rounded a large decimal up to the next integer

**Found by.** A model that had not written the code, testing the fix in [number-origins.md](number-origins.md).

**Symptom.** `4503599627370497 * 1.0 + 0.9` was stored as 4503599627370498.0, although the manual said that a changed integer part fails.

**Cause.** The check started at 2^53, where a `DOUBLE` lacks integers. It lacks tenths and hundredths well below that.

**Fix.** The check starts at 10^13, and the manual says so. Below that, only a value within a thousandth of an integer is rounded to it. A check
of all values would reject some results of `n * 0.3333333333333333 * 3`, which the last release stores.

**Test.** `ERRORS` in `tests/test_sql_values.py`.

**Cost.** None is known.
