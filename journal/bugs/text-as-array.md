# Text became an array of one element

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `'{a,b}'::TEXT[]` held one string, so `= ANY` matched nothing, also in the last release.

**Cause.** Arrow casts a single value to a list by wrapping it.

**Fix.** The cast is rejected, as in DuckDB, and the error names `ARRAY[...]` and `string_to_array`.

**Test.** `ERRORS` in `tests/test_sql_values.py`.

**Cost.** None is known.
