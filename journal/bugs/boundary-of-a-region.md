# Regions dropped points on their boundary

**Found by.** A model that had not written the code, testing SQL.

**Symptom.** With `REAL` coordinates, `within_polygon` had 132 of the 182 grid points of a rectangle, and `within_radius` with the radius 0 missed its
center. With `DOUBLE`s, it dropped 8 of 21 points on a diagonal.

**Cause.** A `REAL` 4.1 was compared as 4.0999999, unlike in `within_box`. The test for a point on an edge demanded that rounded products be equal.

**Fix.** For a `REAL` coordinate, the region's constants are rounded to `REAL`, and both are read as their shortest decimal number. A point within
about 10^-12 degrees of a slanted edge is on it.

**Test.** `test_a_region_includes_its_boundary` in `tests/test_sql_values.py`.

**Cost.** Each `REAL` coordinate that the exact test sees takes a call with up to eight divisions. Speed was not measured.
