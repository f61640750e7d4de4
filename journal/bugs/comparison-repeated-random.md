# Expanded comparisons drew `random()` several times

**Found by.** A model that had not written the code, testing the clients. The model that fixed it found the forms with items.

**Symptom.** `(floor(random() * 2), 1) <= (1, 1)` kept three rows in four, also in the last release. `ANY` or `ALL` of a written array, and `IN` with
rows or with a subquery among its items, drew again for each item.

**Cause.** Each is expanded into comparisons that copy the operand.

**Fix.** A row with a random field is compared by a three-way comparison in a `CASE`, and the other forms are not expanded. `BETWEEN` still draws for
each bound, since PostgreSQL documents it as two comparisons.

**Test.** `RANDOM_DRAWS` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
