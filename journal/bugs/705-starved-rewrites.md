# Two tests failed now and then

**Found by** a model that had not written the code, reading the journal, and again by CI.

## `history_is_clean_under_faults`

**Symptom.** On a loaded machine, a reorganization got `Unavailable` after its 15 s, while at most one node had a fault.

**Cause.** The known issue blamed the nodes' verifications at nice 10, but that error comes before the commit is submitted. Beside four to nine busy loops
on two or three cores, the test reproduced it. By `schedstat`, the client's rewrite at nice 5 had used 0.54 s of CPU time and waited 14 s for a core.
A client also planned at nice 10 whatever its timeout. And verifications of over 16 MiB, and those beyond two at a time, did run at nice 10.

**Fix.** A client plans and rewrites at nice 0 if its deadline is at most a minute away, and at nice 5 if it is later. Before a node verifies at nice 10,
a probe tries to use 20 ms of CPU time at that priority within 150 ms. If it cannot, the verification queues for nice 0: for the two threads of
short verifications, or for one long verification at a time, with a ninth of the threads. Appends share no queue with either.

| `recluster --timeout 60s`, one node and its client on one core with four busy loops, debug build | Before, s | After, s |
|---|---|---|
| 300,000 rows | 2.2, 1.9, 2.3 | 1.1, 0.9, 0.7 |
| 1,000,000 rows, a long verification | 10.7, 8.5, 7.1 | 2.9, 3.2, 1.9 |

The runs alternated. In two pairs of simultaneous runs of the harness on six cores with six busy loops, all passed, and the longest reorganization
before the second fault took 5.0 and 9.0 s without the fix, and 4.6 and 7.5 s with it; their workloads differ.

**What remains.** No priority helps once work at nice 0 passes its timeout. With the fix, at a load average of 140 to 260, the test passed on three cores
with nine busy loops. It failed on two cores with four, where a `CREATE TABLE` took 13 s, and with eight, where appends and queries timed out too.
A verification also [keeps the priority that it started with](open-node-health.md).

**Rejected.** Repeating a late verification at nice 0 doubles its memory. Verifying everything at nice 0 would limit an idle node to a few cores.

**Tests.** `a_large_verification_runs_at_normal_priority_beside_busy_programs` pins a node to a core with three busy processes, and
`a_rewrite_with_a_near_deadline_runs_at_normal_priority` checks the client. They assert priorities, since a time would depend on the machine. No test
covers the queue of short verifications or the planning.

**Cost.** A rewrite with a short timeout competes with appends on its own machine as an equal. With three nodes and four such clients on two busy cores,
the median `INSERT` command took 292, 401 and 266 ms, against 215, 248 and 186 ms at nice 5. Commands have no timeout by default, and neither have organizers.
A probe takes at most 2% of a core, and delays a verification by 20 to 150 ms. A long verification that starts on a saturated host keeps its few threads when the load ends.

## `tiny_appends_and_opposite_workloads_rewrite_a_bounded_amount`

It had failed once, because [an organizer rewrote rows into the order that they had](../recent-rows-and-sizes.md#a-rewrite-for-the-sake-of-ten-tiny-blocks).
That was fixed earlier, and nothing was changed now. It passed in all 17 kept logs of whole test runs since.
