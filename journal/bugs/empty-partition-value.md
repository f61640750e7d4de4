# An empty partition value became null

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** The directory `region=/`, which pandas and DuckDB write for the empty string, gave null.

**Cause.** The values of a path were converted as CSV fields.

**Fix.** An empty value is the empty string in a column of text. Null has its own spelling there, `__HIVE_DEFAULT_PARTITION__`.

**Test.** `test_an_empty_partition_value_is_not_null` in `tests/test_input_values.py`.

**Cost.** None.
