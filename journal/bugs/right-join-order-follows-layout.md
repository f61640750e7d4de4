# The order of a `RIGHT JOIN` with a small left input followed the layout

**Found by** the model that fixed [a limit above a right join](limit-above-right-join.md), looking for the same mistake elsewhere.

**Symptom.** `row_number() OVER ()` above such a join gave a row the number 1063 in one layout, and 1 in another.

**Cause.** A small input becomes a lookup, and the rows are sorted by their position in it. Only an inner join read that input in order.

**Fix.** A right join also reads it in order, if the order can show.

**Test.** The query with `RIGHT JOIN` and `row_number()` in `tests/test_determinism.py`.

**Cost.** An ordered read of at most 100,001 rows. Not measured.
