# Three regressions of SQL fixes

**Open.** Found by a model that had not written the code, testing the fixes of names, regions and retries. The causes are from reading, and no fix has
been tried. Each has a test that is expected to fail.

| Symptom | Cause | Test |
|---|---|---|
| `within_polygon` finds 193 of 257 `REAL` points of a binary grid on a slanted edge. It found all before the fix of edges. | `widen_real` takes a coordinate's shortest digits, which moves it by more than the edge's tolerance. | `test_real_points_of_a_binary_grid_are_on_a_slanted_edge` |
| `SELECT sum(a.n) AS n, b.n AS previous ... GROUP BY ALL ORDER BY abs(n)` sorts by `b.n`. It sorted by the output before. | `name_selected_inputs` compares only the last part of a name. | `test_an_ambiguous_name_in_a_sort_expression_is_rejected` |
| A series between text columns rejects the year 1600, which it took before. | Both bounds are cast to nanoseconds. | `test_a_series_between_texts_takes_distant_dates` |
