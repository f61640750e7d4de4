# A statement's digest omitted the wrong references to its table

**Found by** a model that had not written the code, testing the fix of [retries under a new name](statement-retried-under-new-name.md).

**Symptom.** After a rename, another statement with the same id passed for a retry if it read a CTE with the table's name, which that fix had
caused. Two real retries were rejected, with the advice to use a new id: one whose table qualified a column, and one whose table had got the name
of its source.

**Cause.** The digest omitted every relation with the target's name, whatever it referred to, and no qualifier.

**Fix.** The digest also omits qualifiers with that name, unless an alias has it. If a CTE has it, only the name after `INTO` or `TABLE` is omitted.
A retry whose digest is rejected is compared once more with only that name omitted. A retry that adds an alias remains another statement.

**Test.** In `tests/test_retries_after_renames.py`: `test_a_name_that_shadows_the_target_distinguishes_statements`,
`test_a_statement_is_retried_after_its_table_gets_the_name_of_its_source` and `test_a_statement_with_a_chosen_id_is_retried_under_the_new_name`.

**Cost.** A writing statement is formatted twice, and a rejected retry can make one more lookup.

**Open regression.** Another such model found that a struct column with the target's name is omitted like a qualifier. A statement that reuses an id
after a rename, and differs only in that column, passes for a retry. Telling them apart needs the resolved plan, which was not tried. The fix stays,
since the rejections that it ended were of ordinary retries. `test_a_struct_with_the_name_of_the_target_distinguishes_statements` is expected to fail.
