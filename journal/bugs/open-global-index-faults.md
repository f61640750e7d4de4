# Builds of global indexes delay appends

**Open, after a partial fix.** Found by a model that had not written the code, testing indexes and reorganization (508).
It has no expected-failure test: it needs 110 nodes, and depends on the machine's speed.

## 508: stalled appends

On 110 nodes of one machine, appends stalled for 17 to 36 s. Each node connects to and calls every other, and that work runs at the priority of
appends. When relays are late, every node also extracts its own new rows from the replicas that take the appends.

**Changes.** A first build's calls are spaced by the host's nodes and cores. Clients poll for reports less often in a large cluster. A copy that is
being built starts no second fill, and a table without queries fetches missed rows after a random delay.
`the_call_rate_of_a_host_follows_its_cores_and_not_its_nodes` tests only the spacing.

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

An organizer still adds the second copies of all partitions in one change, which is not spaced.
