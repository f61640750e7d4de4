# A lost time zone, rejected bins, and an empty id

**Found by** a model that had not written the code, testing the clients and connectors.

| Symptom | Cause | Fix | Test, in tests/test_input_values.py |
|---|---|---|---|
| A Parquet column in `Europe/Berlin` became one in UTC, so its dates shifted. | The decoder ignores the stored Arrow type if the writer has changed the unit. | The zone is taken from the stored schema. | `test_parquet_keeps_the_zone_of_a_converted_timestamp` |
| A column from `pandas.cut` was rejected, which the last release stored. | The check for periods rejected the categories of every extension type. | It rejects only integer codes. | `test_binned_values_are_stored_as_their_intervals` |
| A second equal `INSERT` or append with `id=""` added nothing. | An empty id was a real one, except in Flight SQL. | It means a random id in Python too, and the command rejects it. | `test_an_empty_id_does_not_make_a_retry` |

The option `id` of a Flight SQL ingest had the same mistake, and was fixed later. Its test is
`test_an_ingest_with_an_id_commits_once_and_compression_is_rejected` in `tests/test_flight_sql.py`.

**Cost.** None.
