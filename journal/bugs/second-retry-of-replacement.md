# A second retry of `CREATE OR REPLACE TABLE` dropped a later table

**Found by** a model that had not written the code, testing the fixes of names, regions and retries.

**Symptom.** A replacement lost its request, and its retry published. After another replacement, a further retry with the first id exited 0
and dropped that later table. The model that fixed it found the same after a rename.

**Cause.** The id names the first attempt's table, which was discarded. The retry published another one, which the check did not examine.

**Fix.** The upper half of a staged table's `creation_id` is now a digest of only the name and the id, since a retry's columns can differ.
The directory keeps that for every table, even a dropped one. A retry with a stated id asks it for the published table of any attempt. If that
was dropped or replaced, the outcome stays unknown; if it was renamed, the retry returns its receipt.

**Test.** `test_a_second_retry_of_a_replacement_does_not_undo_a_later_one` in `tests/test_retries_after_renames.py`.

**Cost.** The new request `directory.find_published_table`, which passes over the directory's table entries. No stored type changes.
