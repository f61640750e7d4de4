# ADBC reported `Unavailable` for an `INSERT` that had committed

**Found by** a model that had not written the code, testing the core.

**Symptom.** If the gateway lost its nodes just after the commit, or the token was revoked then, `fetchall()` or closing the cursor raised an
error whose kind says that nothing was committed.

**Cause.** After a statement, the driver fetches its empty result and closes the prepared statement. The gateway had the nodes verify the token
for both calls. Near its memory limit, it also rejected the closing of a long statement.

**Fix.** Neither call reads or changes anything. On a connection that has had an authenticated call, the gateway recognizes them by their first
bytes, discards the rest, and answers without a node.

**Test.** `test_adbc_reports_no_error_after_a_commit` in `tests/test_commit_outcomes.py`.

**Cost.** A revoked token can still make these two calls on its open connection.
