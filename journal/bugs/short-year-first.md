# `--date-order ymd` took one digit for a year, and rejected the year `00`

**Found by** a model that had not written the code, testing the clients.

**Symptom.** `9/1/26` became 2009-01-26 in a file whose other column needed `ymd`. `00/12/31` was rejected, or made a text column.

**Cause.** `read_date` did not keep the length of the first number, and required a number above 0, as a day or a month is.

**Fix.** A year that comes first needs two digits, and may be `00`. Without `ymd`, a column with `00/12/31` is still inferred as text.

**Test.** `test_a_year_that_comes_first_has_two_digits` in `tests/test_input_values.py`, which fails without the fix.

**Cost.** A file that does write years with one digit is rejected.
