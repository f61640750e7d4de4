# A retry by id from a partly read source committed if its columns were renamed or cast

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** A new Arrow reader that cast the source of a failed Python append committed 18,000 of 20,000 rows under the same id.

**Cause.** The search for the failed append's first 256 rows left out every column with another name or type, and passed without a column.

**Fix.** The sample keeps its values too. If the unchanged columns do not distinguish its rows, the other columns count: renamed ones by
position, and the values cast to the retry's type. A column stays out if that cast fails or depends on a choice: rounding, the unit of a
timestamp, a time zone, or the text of a float. So a retry can still correct such values. A comparison of formatted values was not chosen, because
it cannot tell a value that a cast has changed from a corrected one.

**Test.** `test_a_retry_by_id_rejects_a_used_source_of_renamed_or_cast_rows` and `test_a_retry_by_id_may_correct_values_with_their_type` in
`tests/test_python_appends.py`.

**Cost.** Each of the latest 1,024 failures keeps up to 32 KiB more for each column. Without an unchanged column that distinguishes the rows, a retry
that changes a column's values along with its name or type, or that reorders renamed columns, needs a new id.
