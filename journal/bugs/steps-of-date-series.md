# Series of dates had wrong steps

**Found by.** A model that had not written the code, testing the clients. The model that fixed it found the last form.

**Symptom.** `generate_series` of dates dropped the hours of `INTERVAL '1 day 12 hours'`. `range` of dates ended a whole step before its end, so
two-day steps from January 1 to 6 lacked January 5.

**Cause.** DataFusion adds the step to a date, and makes the end exclusive by subtracting the step from it.

**Fix.** A step with a part of a day is rejected. `range` of dates is `generate_series` without the end.

**Test.** `FUNCTIONS` and `ERRORS` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
