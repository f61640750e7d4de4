# A stopped gateway left its spill files

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** After SIGTERM during a sort, 41 to 114 MB of the query's rows stayed in `TMPDIR`, also after a restart.

**Cause.** DataFusion's spill files have names, and only a destructor removes them.

**Fix.** DataFusion gets files without names, which the kernel frees when the process ends, also after SIGKILL. Nothing searches `TMPDIR`, so
no other process's file can be deleted. Files that earlier releases left stay there.

**Test.** `test_a_stopped_gateway_leaves_no_spill_file`, with SIGTERM and SIGKILL.

**Cost.** Not measured.
