# An unnamed pandas index of timestamps was dropped

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** A DataFrame with the index `pandas.date_range(...)` was appended without its timestamps, and without a message.

**Cause.** Every unnamed index was taken for row numbers.

**Fix.** It is rejected unless it has integers or equals a column. Storing it as `index` was not chosen, because an existing table would reject that
column with a message that hides the cause. Integers stay out, since a filter or a sort leaves any row numbers, which nothing distinguishes from ids.

**Test.** `test_an_unnamed_pandas_index_of_data_is_rejected` and `test_an_unnamed_pandas_index_of_integers_is_left_out` in
`tests/test_python_appends.py`.

**Cost.** A program that relied on the omission needs `reset_index(drop=True)`.
