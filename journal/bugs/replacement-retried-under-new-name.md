# A replacement that was retried under the new name dropped a later table

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** A replacing ingest had an unknown outcome, and its table was renamed and then replaced. The retry under the new name dropped the later table.

**Cause.** A regression of [the fix for second retries](second-retry-of-replacement.md), whose digest included the name, and which removed the check
of the table that the id names.

**Fix.** The digest is of the id alone, and that check is back.

**Test.** `test_a_retry_under_the_new_name_does_not_undo_a_replacement` in `tests/test_retries_after_renames.py`.

**Cost.** Up to four more requests for a retry with a stated id that has no receipt.
