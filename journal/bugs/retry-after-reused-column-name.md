# A retry was rejected once a column's name meant another column

**Found by** a model that had not written the code, testing the core.

**Symptom.** After a swap of two names, a rename and an `ADD COLUMN` of the old name, or the addition of a column that
`--ignore-unknown-columns` had left out, a retry got `InvalidInput` and the advice to use a new id. That would store the rows twice.

**Cause.** The schemas of the first attempt were tried only if the current one rejected the input, and not if they were a prefix of it.

**Fix.** If the id has committed, the input is first matched to the schema of that commit.

**Test.** `test_a_retry_keeps_the_meaning_of_its_column_names` in `tests/test_append_retries.py`.

**Cost.** Each append to a table whose schema has ever changed looks its id up first, as files already did. This was not timed. After a swap, a
retry must use the names of the first attempt: with the current ones it now has other contents.
