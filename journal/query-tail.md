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

## Outcome

`f1f3d9e` and `e6883e0` alternated three times on a 32-core AMD EPYC virtual machine. Its CPUs waited for the host for 53, 11 and 44 s in the former's runs, and 10, 59 and 0 s in the latter's.
The two commands ran at once, on 8 and on 16 cores. No answer was wrong. [The benchmarks](../docs/benchmarks.md#the-main-job) have `main-job`, and the second trial of 600.

```sh
restow-bench main-job --rows 30000000 --layout manual --duration 4s --concurrency 32
restow-bench scale --cluster FILE --rows 50000000 --days 2 --clients 100 --duration 6s --concurrency 100,100,100,100,600,600 --rate 6000
```

| 600 concurrent queries | Queries/s | p99, ms | p99 over the mean | Node CPU ms |
|---|---|---|---|---|
| `f1f3d9e`, first trial | 4,935; 6,838; 7,538 | 465; 333; 265 | 3.8; 3.8; 3.3 | 2.40; 1.90; 1.65 |
| Second trial | 9,247; 8,047; 8,503 | 207; 248; 211 | 3.2; 3.3; 3.0 | 1.41; 1.63; 1.52 |
| `e6883e0`, first trial | 16,503; 10,234; 16,585 | 133; 315; 124 | 3.6; 5.4; 3.4 | 0.72; 1.18; 0.71 |
| Second trial | 14,146; 10,605; 14,752 | 154; 235; 204 | 3.6; 4.2; 5.0 | 0.87; 1.09; 0.80 |
| New clients, without redirects | 15,111; 11,156; 15,973 | 176; 213; 185 | 4.4; 4.0; 4.9 | 0.79; 1.07; 0.73 |
| Then new clients, with them | 15,745; 14,572; 16,776 | 156; 198; 161 | 4.1; 4.8; 4.5 | 0.75; 0.82; 0.70 |

The p99 is no longer above `f1f3d9e`'s. But over the mean it is 3.9 against 3.3, in the median, so **part of the longer tail remains**. Redirects took 7 to 13% off the p99, which is within the noise between trials.
`f1f3d9e` was slower than [the previous measurement](code-layout.md#outcome) found it, at 12,000 queries a second and 1.1 ms. It may not have finished organizing in these shorter trials, so the ratios may flatter the current code.

`main-job` uses neither redirects nor several clients. Its earlier ratio of 0.92 was probably noise: one build's runs differ by 40%.

The loopback interface of 12 nodes carried 45 to 58 MB/s during 50 s of the default appends and 20 queries a second, which is 2.1 times their Arrow bytes. The indexes had 116 copies of 72 partitions.

## What stands in the way

**Node CPU time is 0.57 of `f1f3d9e`'s at saturation and 0.91 at 6,000 queries a second, against a target of 0.4.** At that rate, version reads make most of the 3.3 requests per query, and halve the latency.
This profile is of `9385d68` at 4,150 queries a second on the busy machine. No function has more than 3% of it.

| Threads of the 12 nodes | % of their CPU time |
|---|---|
| Scans, of which about 28% is output, 19% tests, 7% compiling, 4% packing and 9% the response | 40 |
| Network: requests, version reads, and adding pushed rows to tails. A third is the kernel. | 31 |
| Merges, flushes and builds of partitions, which had restarted half a minute earlier | 17 |
| Appends: verification, consensus, splitting and the disk | 12 |

**The rate of `main-job` is 1.25 times `f1f3d9e`'s, against 2.** A trial fails as soon as the 8 cores are saturated. The best run's query took 201 µs in the client and 713 on the nodes, table scans included;
twice that commit's rate leaves 730 µs for both.

**Python was not measured again; it took 0.24 of DuckDB's CPU time, against 0.15.** With the right index, three templates of `shop_orders` took 210 to 270 µs in the client and 210 to 360 on the node, and DuckDB 1,500 to 4,100.
In the client, the two socket writes take 15%, pyarrow 10%, compiling the scan 9% and planning 3%. So where DuckDB takes under 3 ms, the fixed cost alone exceeds the target.
