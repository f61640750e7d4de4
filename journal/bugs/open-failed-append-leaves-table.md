# A failed append leaves the table that it has created

**Open in part.** Found by the model that extended the matrix of outcomes.

**Symptom.** An append with `--create`, `create=True` or the mode `create_append`, or an `import`, created its table and then failed with a kind that
means that nothing was committed. The empty table stayed, and the error did not say so. A retry with another type of a column then met the old type.
The triggers are a rejected value in Arrow or Parquet input, an exception of a Python source, and a timeout. Five malformed text files were all
rejected before the creation, because `--create` reads all of a text file first.

**Cause.** The creation is a commit of its own.

**Fixed.** The error states that the table was created, or that it may have been if the creation has not answered (`TableCreation`). An exception of a
Python source gets that as a note. A gateway's cancellation of an ingest does not state it. The first version also gave the note to an append that had lost
the race for the creation, as a model that had not written the code found. Only a request that creates the table now counts.

**Rejected without an attempt.**

- Dropping the table: another client may have appended to it, or may be uploading.
- Staging the table with its rows, as the mode `create` does: of several first appends, only one could publish its table. The others would have
  consumed their streams, and would fail where they now succeed.

**Tests.** `tests/test_failed_creating_appends.py`. `test_a_rejected_append_leaves_no_new_table` is expected to fail.

**Cost.** None.
