# A series of timestamps failed outside the years 1677 to 2262

**Found by.** A model that had not written the code, testing the fix in [series-of-text.md](series-of-text.md). The model that fixed it found the
other two symptoms.

**Symptom.** A series between text columns rejected the year 1600. One between timestamps in the year 9999 was null. One in a zone ended before a
local time that the clocks skip.

**Cause.** DataFusion generates only nanoseconds, converts its bounds with a cast that gives null, and ends a series when an addition fails.

**Fix.** Restow generates the series with its own calendar, in microseconds unless a bound or a constant step has nanoseconds.

**Test.** `test_a_series_between_texts_takes_distant_dates` and `TIMES` in `tests/test_sql_values.py`.

**Cost.** The elements have microseconds where they had nanoseconds. A step with nanoseconds that is not a constant needs bounds of `TIMESTAMP(9)`.
Speed was not measured.
