# Text beside a decimal was rounded

**Found by.** The model that fixed [the same mistake beside fractions](text-beside-fraction.md). A model that had not written the code found
the cases with inferred decimals.

**Symptom.** For the text `1.26` and a `DECIMAL(3, 1)` of 1.3, `s = k` was true and `coalesce(s, k)` was 1.3, as in the last release. A text
literal, a parameter or a struct's field beside `n * 1.3` was rounded too, where the last release was right.

**Cause.** DataFusion casts text to the type of the number beside it, and that cast rounded like a written one.

**Fix.** A cast from text to a decimal that the statement has not written fails if it would drop a digit. So that this is rare:

| Text | Is read as |
|---|---|
| A literal or a parameter, also in `VALUES` | The exact number that it spells |
| Other text beside an inferred decimal, also in a struct | A `DOUBLE` |
| Other text compared with a declared decimal | A decimal of 38 digits, with up to 18 decimal places |
| Other text as an alternative to a declared decimal | That decimal's type |

The last row can fail. A `DOUBLE` or a wider decimal would have changed the type, the text and the sums of queries that were right, and
PostgreSQL and DuckDB reject `coalesce` of the two types altogether.

**Test.** `TEXTS_AS_NUMBERS` and `ERRORS` in `tests/test_sql_values.py`. The expected failure for `coalesce(s, k)` asked for 1.26, and now
asks for the error.

**Cost.** A decimal column that is compared with text other than a constant is cast, so that comparison prunes nothing. Speed was not measured.
