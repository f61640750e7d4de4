# Two cluster tests failed in one whole run

**Found by** the test suite, with 32 tests at a time.

**`history_is_clean_under_faults`** reported a node that refused connections for 120 s after a power loss and ten resets of all connections. The refused address was
that of the node's proxy, which listens whether or not the node runs. The proxy's loop ended at any error of `accept`, and nothing reported that. It now prints the error and
goes on. The next run showed the error: the test process had used its 20,000 file descriptors, which failed two other tests. Five runs of the
harness had been added. `scripts/test` now runs the long ones in a process of their own, four at a time; twelve still reached the limit.
The tests with injected bugs stay with the others. On an idle machine, `checker_detects_a_vote_with_an_old_disk` had no verdict after two runs of 4 minutes, which is not traced.

**`a_purge_replaces_the_purged_constants_of_an_order_and_of_the_layout`** found no layout, and again in 8 of 54 runs on a loaded machine. The test sets a layout and builds a global index on the
same column. A node's organizer removes such a layout by design if it reviews the table during the build. The test now runs without the nodes' organizers, with the same assertions.
