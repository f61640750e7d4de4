# The retry of a statement under its table's new name was rejected

**Found by** a model that had not written the code, testing the clients.

**Symptom.** An `INSERT` with the caller's own id committed with an unknown outcome, and its table was renamed. The retry under the new name,
which the manual advises, got `InvalidInput` and the advice to use a new id. That would have stored the rows twice.

**Cause.** The statement's digest included the name of its table, although ids move with a rename.

**Fix.** The digest omits the references to the target table. The names of other tables still count, so a retry must keep those.
[A later fix](target-references-in-a-digest.md) covers qualifiers and shadowed names.

**Test.** `test_a_statement_with_a_chosen_id_is_retried_under_the_new_name` in `tests/test_retries_after_renames.py`, which fails without the fix.

**Cost.** Two more passes over the statement. The digests differ from those of earlier unreleased builds, so a retry of a statement across an
upgrade from one of them is rejected. No release has stored such digests.
