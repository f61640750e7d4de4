# The tail of queries on saturated nodes

## Problem

On 12 node processes, 600 concurrent queries had a p99 of 204 to 238 ms, against 143 to 149 at `f1f3d9e`, at the same rate.
In a closed loop the mean latency is the concurrency over the rate, so the figure to compare is **p99 over the mean**: 4.5 to 5.1, against 3.

Both versions ran `restow-bench scale --rows 30000000 --days 2 --clients 100` on 16 cores of a busy 32-core Xeon, one after the other.

| At 600 concurrent queries | `f1f3d9e` | `9385d68` |
|---|---|---|
| Partitions; copies | 75; 146 | 76; 147 |
| Rows scanned by a region query; by a lookup | 27,700; 6,200 | 43,800; 18,400 |
| Requests per query, of all methods | 1.26 | 1.78 |
| CPU ms per query: nodes; generator | 1.53; 0.25 | 1.13; 0.26 |
| p99 over the mean | 3.2 | 5.4 |

So the layouts are the same, and the generator is no cause. The further rows are those of [longer tails](small-queries.md#tails), and the further requests are version reads.
A scan now spends 10 ms on its version and 63 ms in its node's queue. `f1f3d9e` spaced its reads by the wait of scans, so probably more of its waiting was for a
version, which all queries share evenly; it has no metric that shows this. The wait in a queue is uneven for three reasons:

1. **A connection paid the wall time of its pages.** A page of 0.5 ms that was preempted for 20 ms cost its client 40 turns.
2. **Connections took turns page by page.** A client's fourth page at a node waited for four rounds of all the others. A scan with [increments](version-reads.md#trimming) is up to five pages.
3. **The queues oscillate.** Samples 0.3 s apart had 0 to 180 pages at a node, and the longest queue moved every second. Each of 100 clients hears from a node about every 100 ms.

## Options

One build had [switches](../experiments/query-tail-switches.patch), which changed between trials of 4 s on one cluster. It had 12 nodes, 40 clients and 240 concurrent queries on 4 cores,
8 million rows and 10 appends a second. Other jobs took about half of those cores, so all ratios are high. Earlier trials on 16 cores gave 4.8 to 5.5, 4.2 to 4.8 and 3.8 to 4.0 for the first three rows.

| Design | p99 over the mean, each trial | Median |
|---|---|---|
| Before | 6.7, 8.1, 8.2, 5.7 | 7.4 |
| Pages pay their CPU time | 6.0, 6.2, 5.6 | 6.0 |
| And rounds of 4 ms | 4.8, 4.8, 4.3, 6.1, 4.8, 5.4 | 4.8 |
| CPU time and redirects, without rounds | 6.0, 5.5, 4.9 | 5.5 |
| **All three** | 4.8, 3.6, 3.9, 5.3, 4.0, 7.1 | 4.4 |

The first three trials of the last row also left the queue's wait out of the response delay that a client remembers. Alone that gained nothing (5.2, 7.8, 5.7 against the fourth row), and it was not kept.

**Rounds** apply only among the connections of one user, and only to short scans. Beside a flood of the same user, a light client still has its own pool.
A client with one query in flight beside clients with up to four now gets a turn for each of their four, which is the order of arrival.

**Redirects.** The request carries the wait above which the client would rather ask another copy: its usual duration of a read, or that copy's queue, plus 10 ms.
The node compares that with the client's own expected wait, before the version read. About 8% of the scans were redirected in those trials, and none is while queues are short.

The noise hides small effects, so the choice of a node was also [simulated](../experiments/query-tail-simulation.py), with first-in-first-out queues, two copies of each partition and speeds that vary by 35%.

| p99 in ms, three seeds | 600 concurrent queries on shared cores | Separate machines at about 90% load |
|---|---|---|
| Before | 157, 138, 148 | 115, 141, 162 |
| The client's own reads add to a node's delay, and do not multiply it; no queue in the response delay | 137, 130, 126 | 72, 63, 87 |
| **Redirects**, of 12% and 3% of the scans | 114, 105, 109 | 63, 53, 57 |
| Both | 105, 107, 99 | 55, 49, 51 |

| Also tried | Outcome |
|---|---|
| A random factor in the choice of a node, or other half-lives of its reports | No gain in the simulation |
| No hedges | 6.2 against 4.8 to 5.5, in one trial. I had suspected the turns that a late node misses. |
| Two scan threads a node instead of six; waking every idle thread at once | Within the noise, in one trial each |
| Version reads at least 8 ms apart | About 7% less node CPU time on the starved cores, but 6 ms more for every query of an idle cluster. A limit that follows the clients' latency was not built. |
