# The delayed request of a second attempt replaced a later table

**Found by** a model that had not written the code, testing the fix of [one id that replaced two tables](stated-id-replaces-two-tables.md).

**Symptom.** Two attempts of a replacement lost their requests, the table was renamed, and a third with the first stated id published under the new
name. The second attempt's request then arrived, and replaced the table that had got the old name since.

**Cause.** A retry discarded only the staged table that its id names, which is the first attempt's.

**Fix.** A retry with a stated id discards each older staged table of that id, on whose name its token has the right. It spares newer ones, so
two overlapping attempts do not discard each other. [An id of the caller's own](open-retries-across-tables.md) is not covered.

**Test.** `test_a_delayed_attempt_does_not_replace_a_later_table` in `tests/test_retries_after_renames.py`, which fails without the fix.

**Cost.** The new request `directory.list_earlier_attempts`, once for each such retry. No stored type changes.
