# Open: a retry by id from a partly read source commits if its rows repeat or are cast

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** A new Arrow reader around the source of a failed Python append committed 18,000 of 20,000 rows under the same id.

**Cause.** A reader does not expose its source, so the retry is only searched for the first 256 rows of the failed append. Later rows that
equal them satisfy the search, and a column with another name or type is left out of it.

**Why it is open.** The remainder of a periodic source has the same rows as a complete, shorter source, so no sample can tell them apart.
A comparison across types was not attempted, for lack of time. It would have to accept a retry that corrects values along with their type.

**Test.** `test_a_retry_by_id_rejects_a_used_source_of_repeated_or_cast_rows` in `tests/test_python_appends.py` is expected to fail.
