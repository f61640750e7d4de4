# The first build of a global index stalled appends

**Found by** a model that had not written the code, testing indexes and reorganization.

**Symptom and cause.** On 110 nodes of one machine, appends stalled for 17 to 36 s. Each node connects to and calls every other, and that work runs at the priority of
appends. When relays are late, every node also extracts its own new rows from the replicas that take the appends.

**Fix.** A first build's calls are spaced by the host's nodes and cores. Clients poll for reports less often in a large cluster. A copy that is
being built starts no second fill, and a table without queries fetches missed rows after a random delay.

**Test.** The stall needs 110 nodes and a busy machine, so `test_the_nodes_of_a_one_core_host_space_the_calls_of_a_first_build` checks its cause.
Sixteen nodes made their 240 calls in 0.19 s on 2c471db, where it fails, and now take over 3 s.

| One run each, on 10 cores of a shared machine | Load average | Duration | Longest append | CPU seconds of the network threads |
|---|---|---|---|---|
| 2c471db, no build | 333 | 9 s | 4.5 s | 7 |
| 2c471db, first two indexes | 540 | 55 s | 51.9 s | 80 |
| 2c471db, next two | 342 | 104 s | 75.4 s | 181 |
| Changed, first two | 44 | 28 s | 0.7 s | 85 |
| Changed, next two | 275 | 59 s | 19.9 s | 161 |

The loads differ too much for a comparison, and a compiler shared the cores. The figures are CPU times by thread; `perf` ran out of descriptors.

At a load average of 26 to 68, one run each, the case passed with and without the changes. Without them each pair of builds took 3 s, the longest
append 1.6 s, and the median 0.14 to 0.34 s. With them the pairs took 28 and 54 s, the longest append 0.7 s, and the median 0.01 s.
**So on such a host the spacing makes a small build 9 to 18 times slower.**

On 1777732, pinned to 6 cores with priority over other work, the case passed three times with a longest append of 0.5, 1.5 and 0.5 s, and
its control with 0.1 s. The pairs of builds took 46 to 90 s. 2c471db also passed once there, with 1.9 s and builds of 7 and 8 s.

An organizer still adds the second copies of all partitions in one change, which is not spaced. That takes a few calls for each partition, and not
one for each pair of nodes. In [the long run](../long-run.md), with three first builds and those copies, the longest append took 0.93 s.
