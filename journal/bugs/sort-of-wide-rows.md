# A sort of wide rows failed in place of spilling

**Found by** a model that had not written the code, testing the fixes of SQL and the gateway.

**Symptom.** A gateway of 1 GiB could not sort 200,000 rows of 640 bytes.

**Cause.** Eight sorters each reserved twice their input batch, and their merges held several batches of 8,192 rows for each run.

**Fix.** A sort splits its input into six classes of width. Each has a sorter whose batches take about 1/1,024 of the query's limit, and the
results are merged. A merge reads at most 16 spilled runs. The gateway also returns free memory to the system from half of its limit, since
memory that its threads had freed got such a sort cancelled.

**Tests.** `test_a_small_gateway_spills_a_sort_of_wide_rows`, and `test_a_sort_of_wide_rows_spills_and_is_stable` for uneven widths.

**Cost.** Not measured. A sort with many runs needs an extra pass, and disk space for it: under a spill limit of 512 MiB, one of 420 MB failed,
and so did the test's 384 MB in one of about 18 runs. The gateway's spill limit is therefore eight times a query's memory, and no longer four.
