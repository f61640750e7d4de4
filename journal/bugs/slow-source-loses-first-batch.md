# A retry by id lost the first batch of a slow source

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** An append failed before its reader yielded. The retry, with a new reader around the same source, committed 4,500 of 5,000 rows.

**Cause.** Python had taken the batch, but the binding sent its schema first, and returned with the upload's error before it sampled the rows.

**Fix.** Each stream's first batch is read and sampled before anything of that stream is sent.

**Test.** `test_a_retry_by_id_rejects_a_source_that_yielded_after_the_failure` in `tests/test_python_appends.py`.

**Cost.** A reader that is not pyarrow's reports a missing table only after its first batch.
