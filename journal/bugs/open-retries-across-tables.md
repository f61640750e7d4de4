# Open: one id can take effect on two tables after a rename

**Found by** a model that had not written the code, testing the retries after renames.

## A delayed replacement with an id of the caller's own

**Symptom.** A replacement's request is delayed, its table is renamed, and the retry succeeds under the new name. If the request arrives before its
staged table is discarded, after 60 seconds by default, it replaces the table that has got the old name since.

**Cause.** The first attempt's table stays staged under the old name.

**Why it is open.** The [fix for stated ids](delayed-second-attempt.md) does not carry over. A caller may use its own id, such as a date, for
concurrent replacements of different tables, and those send the same requests. Discarding the other tables would make them fail.

**Test.** `test_a_delayed_attempt_does_not_replace_a_later_table[chosen]` in `tests/test_retries_after_renames.py` is expected to fail.

## An `INSERT` with a stated id that has committed to the name's next table

**Symptom.** The first attempt's request is lost, its table is renamed, and a retry commits to the name's next table. A further retry stores the
rows again if it names the first table, or if the second one has been renamed too.

**Cause.** The id names only the first attempt's table, and only the table that takes a commit records its id. Appends use the same lookup.

**Why it is open.** No change was built; three were examined. Recording the second table in the first one or in the directory needs a new stored
command. Committing to the renamed table would add rows to it under a name that it has lost. Rejecting the first retry would break the documented
retry under the old name, which is far more common than a retry after a retry has committed.

**Test.** `test_a_stated_id_inserts_once_after_a_commit_to_the_next_table` in `tests/test_retries_after_renames.py` is expected to fail.

## The id of an error that came before the table existed

**Symptom.** A loop retried with the `id` of each error, the first of which said that the table did not exist. After an unknown outcome and a rename,
the rows were stored in the name's next table too.

**Cause.** That id names no table, so it acts as one of the caller's own. No fix was tried, for lack of time.

**Test.** `test_the_id_of_a_failure_before_the_table_exists_survives_a_rename` is expected to fail.

## Found too late for an attempt or a test

- A delayed `INSERT` under the table's new name commits after a later attempt with the same stated id has committed to the old name's next table.
  From reading, `find_earlier_append` does not fence a pending commit under the new name.
- A retry under the new name is rejected as another statement if it has `count(t.*)`, or a CTE or an alias with the old name.
  `target_references.rs` ignores wildcards in arguments, and the scopes of names.
