# `--time-zone` mixed two zones in a column without a zone

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** With `--time-zone Europe/Berlin`, `11:00` and `10:00Z` are one instant, and a `TIMESTAMP` column stored 11:00 and 10:00.

**Cause.** Such a column stores the time as it is written, and accepted `Z` because the default zone is UTC.

**Fix.** `Z` is rejected there like any other offset, unless the option's zone is at UTC at that instant. Converting the local times to UTC
would have changed what existing loads store.

**Test.** `test_a_column_without_a_zone_does_not_mix_two_zones` in `tests/test_input_values.py`.

**Cost.** A file that has `Z` in a `TIMESTAMP` column cannot be loaded with such a `--time-zone`.
