# A pushed-down grouping ignored the spill limit

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** A grouping wrote 597 MiB to `TMPDIR` in a gateway whose queries may spill 128 MiB.

**Cause.** Only DataFusion was given the limit. The merger of pushed-down groups has its own files.

**Fix.** All spill files of a query are one type, `restow_scan::SpillFile`, and share one budget.

**Test.** `test_a_pushed_down_grouping_stops_at_the_spill_limit`.

**Cost.** A grouping that needs more than the documented limit now fails. Speed was not measured.
