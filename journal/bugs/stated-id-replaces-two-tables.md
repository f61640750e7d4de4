# One stated id replaced two tables

**Found by** a model that had not written the code, testing the clients. The model that fixed it found the delayed request.

**Symptom.** A replacement lost its request, the old table was renamed, and the retry under the new name published. A further retry under the
old name exited 0 and dropped the table that had got that name since. The first attempt's request could also still publish after the retry.

**Cause.** The retry found the table that its id had published, but took "never renamed" to mean "has this name". And only a retry with the
same name discarded the first attempt's staged table.

**Fix.** A retry whose stated id has published under another name gets `InvalidInput`, which says so. Each retry first discards the table that
its id names, if that is still staged and the token has the right on its name.

**Test.** `test_a_stated_id_does_not_replace_a_table_under_each_name` in `tests/test_retries_after_renames.py`, which fails without the fix.

**Cost.** Up to two more requests to the directory for a retry with a stated id.
