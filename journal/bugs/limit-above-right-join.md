# A `LIMIT` above a `RIGHT JOIN` kept the wrong rows

**Found by** a model that had not written the code, testing the fixes of sorts against DuckDB.

**Symptom.** The three pages of `l RIGHT JOIN r ... LIMIT 1 OFFSET n` repeated one row and omitted another, with or without an `ORDER BY` that has ties.

**Cause.** DataFusion's `push_down_limit` limits the right input of a right join. The join's rows follow the left row, so its first rows can
come from any right row.

**Fix.** `keep_right_join_inputs` restores a right join after each step of that rule.

**Test.** Three queries with `RIGHT JOIN` and `LIMIT` in `tests/test_determinism.py`.

**Cost.** A right join under a limit now joins all its rows, as a full join does, also if its sort keys have no ties. Another such model measured
a top ten of 1.5 by 1 million rows: 5.8 s against 0.1 to 0.3 s, and over 40 s with repeated keys on both sides. With 64 MiB for the query it now fails,
since a hash join cannot spill. The plan cannot know that the keys are unique, and wrong pages were worse, so the fix stays. The mirrored `LEFT JOIN` is
not affected. One case of `test_a_top_k_limits_the_outer_input_of_a_join` is expected to fail.
