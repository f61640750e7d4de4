# `--date-order ymd` was ignored beside a month's name

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `26-Jan-15` was stored as 2015-01-26.

**Cause.** A date with a month's name always had its year last.

**Fix.** If both numbers have two digits, `ymd` takes the first for the year. Without the option the day stays first, as documented.
That [misread other files](ymd-mixes-orders.md), so such a date is now rejected.

**Test.** `test_the_date_order_applies_to_a_month_name` in `tests/test_input_values.py`.

**Cost.** None. Such a value with a first number above 31 is still no date.
