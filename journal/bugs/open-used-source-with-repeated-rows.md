# Open: a retry by id from a partly read source commits if its rows repeat

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** A new Arrow reader around the source of a failed Python append committed 18,000 of 20,000 rows under the same id.

**Cause.** A reader does not expose its source, so the retry is only searched for the first 256 rows of the failed append. Later rows that
equal them satisfy the search.

**Why it is open.** The remainder of a periodic source has the same rows as a complete, shorter source, so no sample can tell them apart.
[Renamed and cast columns](used-source-with-other-types.md) are compared. The search still passes if no column can be: if each has a
conversion that the first values do not predict, or over 32 KiB of them, or if renamed columns change in number.

**Test.** `test_a_retry_by_id_rejects_a_used_source_of_repeated_rows` in `tests/test_python_appends.py` is expected to fail.
