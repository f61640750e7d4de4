# A union matched some columns by name

**Found by.** The differential generator, as "No field named" in query 241 of seed 300061 and query 395 of seed 300084. The model that fixed
it found the wrong answer.

**Symptom.** In a union of three branches whose last one widens a type, a middle branch with `DISTINCT` or `LIMIT` failed if it had other
column names than the first. If it had the same names in another order, its columns were exchanged without an error, also in the last release.

**Cause.** DataFusion's optimizer flattens nested unions by copying the projection above the inner one onto each branch, which must have the
union's names. Its coercion renames only the branches that end with a projection.

**Fix.** Any other branch with other names gets a projection.

**Test.** `PLANS` in `tests/test_sql_values.py`, and a template of the differential generator.

**Cost.** Speed was not measured.
