# A pandas range index does not follow rows that pyarrow has sorted

**Found by** a model that had not written the code, testing the fixes of stored values.

**Symptom.** A table with a named `RangeIndex` that pyarrow has sorted gets its index values by position.

**Cause.** Such an index is stored only as a start, a stop and a step in the schema's metadata, which pyarrow keeps when it sorts.

**Open, without a possible fix.** The file equals that of a frame which had the sorted rows from the start, and pandas reads it so. Ignoring
the metadata would drop the index of every such frame.

**Test.** `test_a_range_index_follows_rows_that_pyarrow_has_sorted` in tests/test_input_values.py is expected to fail.
`test_a_sorted_table_with_a_range_index_has_the_bytes_of_an_unsorted_one` shows that the two files are equal.
