# `--date-order ymd` read one column in two orders

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** `9-Jan-26` and `10-Jan-26` became 2026-01-09 and 2010-01-26 in a file whose other column needed `ymd`.

**Cause.** A regression of [applying the order to a month's name](date-order-with-month-name.md). The option is for the whole file, and does not
show that such a column has the year first.

**Fix.** Such a date is never read with the year first. Under `ymd` it is rejected if that reading gives another valid date. A plain revert
would misread the files that do have the year first.

**Test.** `test_a_month_name_with_two_readings_is_rejected_with_ymd` in `tests/test_input_values.py`. It replaces the case that expected 2026-01-15
for `26-Jan-15`.

**Cost.** Both kinds of file need four-digit years, or a text column.
