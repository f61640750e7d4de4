# A retry got `InvalidInput` instead of the first receipt

**Found by.** A model that had not written the code, testing the clients and connectors.

**Symptom.** It did after `RENAME COLUMN`, and in ADBC's default mode, `create`.

**Cause.** The input was matched to the current column names, and the ingest checked its mode, before anything looked at
the id.

**Fix.** If the id has committed, the input may match the schemas up to that commit (`ReadSchemas`). The modes `create`
and `replace` use a staged table with an id, like `CREATE TABLE ... AS`, which also makes `create` atomic. Old names
that exist again on other columns were [fixed later](retry-after-reused-column-name.md).

**Test.** `test_a_retry_after_a_column_rename_gets_the_first_receipt` in `tests/test_append_retries.py`, which replaces
a test that required the rejection, and `test_a_retried_creation_by_an_ingest_commits_once` in
`tests/test_flight_sql.py`.

**Cost.** One more lookup for each file that is appended to a table whose schema has ever changed.
