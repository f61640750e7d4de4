# A polygon dropped REAL points on a slanted edge

**Found by.** A model that had not written the code, testing the fix in [boundary-of-a-region.md](boundary-of-a-region.md).

**Symptom.** `within_polygon` found 193 of 257 points of a grid of 1/128 degree on a diagonal. It found all before that fix.

**Cause.** Each coordinate was read as its shortest decimal number, which moved the point by more than the edge's tolerance.

**Fix.** The polygon and the point keep their values. A `REAL` point is on an edge if the edge meets the box of the points that round to it.

**Test.** `test_real_points_of_a_binary_grid_are_on_a_slanted_edge` and `test_a_real_point_one_step_outside_an_edge_is_excluded` in
`tests/test_sql_values.py`.

**Cost.** A polygon in a scan request has two more flags. Speed was not measured.
