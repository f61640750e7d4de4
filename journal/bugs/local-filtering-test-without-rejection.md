# The test of local filtering often caused no rejection

**Found by** CI, where `a_rejected_scan_is_filtered_locally` timed out. It had timed out twice before, and was blamed on a loaded machine.

**Cause.** The test was wrong. It started 300 slow scans at once, and each started another when it ended. A node rejects a new scan if its queue of
short queries has 256 pages and a delay of 500 ms. All 300 were admitted before the node had measured their cost, and within seconds they had moved
to the queue of long queries. So the test passed only if one scan happened to end before the others had moved.

Of 8 simultaneous runs at a load average of 75, 6 timed out. Each of those checked about 2,000 answers, and `restow_refused_pages_total` counted
no rejection. The delay of the short queue was at most 520 ms after the first 13 s.

**Fix.** The test keeps 1,000 pages in the queue of short queries, and waits until the node reports that. Its scan must then be exact and have a locally
filtered page. The old test accepted any number of scans without one. The product is unchanged.

**Test.** `a_rejected_scan_is_filtered_locally`.
