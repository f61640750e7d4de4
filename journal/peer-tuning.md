# Tuning ClickHouse and DuckDB

## Problem

A ratio to a peer means little unless the peer is tuned as its expert would tune it, and the harness stays out of
its figures.

## Layouts

CPU milliseconds per query on one thread: 500 of the main job's queries on 100 million rows, on their second pass.
The 32-core AMD EPYC had a load average of 80 to 270, so differences under 20% are ties.

| System | Layout or setting | Region | Lookup | Aggregate | Program | Table scan |
|---|---|---|---|---|---|---|
| DuckDB | One table by day and Morton code; row groups of 16,384 | 13.3 | 8.6 | 18.3 | 15.6 | 956 |
| | A table per day, row groups of 8,192; the copy with row groups of 122,880 | 7.3 | 3.9 | 16.6 | 8.9 | 587 |
| | The same with five optimizer passes off | 6.5 | 3.6 | 16.3 | 8.1 | 758 |
| | **The same with row groups of 4,096** | 5.8 | 2.7 | 17.7 | 7.2 | 609 |
| ClickHouse | Daily partitions, Morton order, minmax index, granules of 1,024 | 16.4 | 6.3 | 48.3 | 22.6 | 531 |
| | One partition ordered by (day, strip of latitude, longitude) | 11.1 | 6.2 | 19.2 | 13.6 | 658 |
| | **The same with the uncompressed cache** | 9.2 | 4.9 | 17.1 | 11.7 | 560 |
| | Also with profilers, logging, compilation and lazy reading off, and small read buffers | 12.3 | 6.7 | 21.3 | 15.1 | 502 |
| | Also without `PREWHERE` | 13.7 | 6.6 | 29.2 | 17.7 | 673 |

A second build of the chosen ClickHouse layout measured 11.1, 6.3, 20.6, 14.9 and 583, so the gain of its cache is
within the noise. Lookups and table scans read a second copy in both systems. ClickHouse stores 36 bytes a row and
DuckDB 43, copies included.

DuckDB tests the zone map of every row group of a table, about 1 µs each. Small row groups therefore pay only once
the table is cut into days by hand, and the client names the days. That more than halved the region query, and makes
DuckDB the best peer. The first guess, ClickHouse's usual daily partitions with a skipping index, was the slowest.

Not tried: a ClickHouse server (none is packaged for this machine), projections in place of the copy, an ART index,
and uncompressed storage.

## The harness's share

Queries a second on 8 cores, with no socket, in alternating runs:

| Way of calling | Rate | Cores busy |
|---|---|---|
| DuckDB, 8 threads, `sql()` | 570 to 862 | 5.0 to 6.1 |
| DuckDB, 8 read-only processes, `sql()` | 644 to 1,142 | |
| **DuckDB, 8 threads, `execute()`** | 892 to 1,133 | 5.6 to 6.4 |
| DuckDB, 16 threads, `execute()` | 739 to 1,093 | 5.9 to 6.5 |
| ClickHouse, 8 threads | 604 to 686 | 6.8 to 7.0 |

DuckDB's own warning recommends `sql()`, and following it cost a third of the rate. Processes would use the idle
cores, but only one process can write a DuckDB file, so each would have to ingest every append. Processes with
`execute()` were not timed; the idle cores bound that gain at about a quarter.

## Checking a system without versions

Filtering on a batch number would pin the version, at the price of one more column in every query. Instead the driver
commits appends in order, and the oracle accepts the answer at any point between the last append acknowledged before
the query and the last one sent before its answer. Daily partitions would break that, because ClickHouse commits each
partition of an insert separately; the chosen layout has one.

## Results of release 0.1.0: the main job

```sh
bench/run compare    # bench/run alone also runs the other comparisons of this page
```

The table has 100 million rows. Restow has three replicas and no filter cache. It starts in arrival order, gets no hints,
and organizes itself during 150 s of queries and throughout the trials. The [peers](../crates/restow-bench/README.md#peers)
have hand-made layouts and one copy. The systems took turns three times, at commit `4d4dea4`, on 8 cores of a shared
32-core AMD EPYC virtual machine whose other cores were saturated. Every system's files were in memory (`TMPDIR=/dev/shm`).
No answer was wrong, of 895,935.

| Queries a second, three turns | Restow | ClickHouse | DuckDB | Ratio to the best | Target |
|---|---|---|---|---|---|
| **Main job at p99 ≤ 100 ms** | 7,666, 5,609, 8,096 | 246, 265, 215 | 593, 562, 464 | **12.9, 9.98, 17.5** | 10: met in the median |
| Main job, 32 analysts in a closed loop | 4,691, 5,386, 5,198 | 345, 317, 275 | 597, 582, 467 | 7.9, 9.3, 11.1 | |
| Region alone | 6,582, 7,370, 6,737 | 579, 375, 363 | 797, 734, 686 | 8.3, 10.0, 9.8 | 3: met |
| Lookup alone | 7,314, 8,234, 8,612 | 1,348, 1,145, 941 | 713, 916, 774 | 5.4, 7.2, 9.2 | 3: met |
| Aggregate alone | 4,118, 4,778, 4,082 | 182, 152, 146 | 409, 395, 391 | 10.1, 12.1, 10.4 | 3: met |
| Filter program, against SQL | 6,381, 7,858, 6,804 | 462, 291, 271 | 742, 620, 595 | 8.6, 12.7, 11.4 | 1: met |
| Table scan with arithmetic | 18.7, 21.4, 22.2 | 12.4, 11.8, 11.0 | 7.9, 7.4, 6.5 | 1.5, 1.8, 2.0 | 2: missed |

![p99 against the offered rate, the rate of each kind of query, and the rate during self-organization](images/compare.png)

- **Most of this margin is the peer's single process.** With the same layout in eight read-only processes, which take no
  appends, DuckDB answers about three times as many queries, and Restow leads by about 3 times.
- Restow's second turn is lower because it reorganized during two trials, in which a region query scanned 58,000 and
  87,000 rows instead of 22,000.
- **The append guard is missed narrowly.** At Restow's rate the append p99 was 12 to 15 ms, which is 1.4, 2.2 and 2.0 times
  idle against a limit of 2. On a disk, with the hand-made layout, it was [1.3 to 1.9 times](query-cost.md).
- Organizing rewrote each row once, 2.1 GB in all, and converged after about 50 s. From 66 s to the end of the learning
  period the rate fell by up to 9 times, with nothing being rewritten and the system using as little as 1.4 cores.
  Competing work on the machine is the likely cause, but that was not established. Two earlier runs had no such fall.
- The filter cache gains nothing on these queries, which bounds already prune: one stream of them ran at 7,335 a second
  without it, 6,871 while filling it and 7,267 when repeated.

| Other target | Result | |
|---|---|---|
| [Appends](earlier-figures.md#release-010) at 200 MB/s, and p99 ≤ 20 ms for 10,000 rows | 457 to 562 MB/s; 12 to 19 ms | Met |
| [No more bytes than zstd Parquet](block-format.md) | 0.60 to 0.98 times as many | Met |
| [Cold data](cold-data.md): 3 times the best peer | The mix 5.4 to 6.2 times; lookups 2.0 to 2.1 | Met for the mix, missed for lookups and scans |
| Cold scans at 70% of the disk's bandwidth | 29 to 75% | Missed |

### Rooflines

The floors are for an idle core: 0.45 ns to read and decode a matching value, 1.1 ns to send and receive a byte over
loopback, and 35 µs to parse, plan and make two calls. The measured times are of the three turns above, and the shares are
from a profile of the first. **Each interactive query misses the target of 3 times its floor.**

| CPU time, client and nodes | Floor | Measured | Times the floor | Scan threads, kernel, client, network threads | Main cause |
|---|---|---|---|---|---|
| Region: 3,000 rows of 5 columns, 120 KB | 175 µs | 787 to 907 µs | 4.5 to 5.2 | 57, 22, 14, 7% | Scans 7 rows for each that it returns |
| Lookup: 235 rows, 14 KB, and 1 µs for each of 30 containers | 80 µs | 666 to 765 µs | 8 to 10 | 57, 23, 12, 8% | Scans 12,000 to 16,000 rows, and probes every container's index |
| Aggregate: 21,000 rows of 5 columns | 80 µs | 1,328 to 1,604 µs | 17 to 20 | 69, 16, 11, 4% | Scans 95,000 rows, in zones of 8 containers |
| Table scan: 3 columns | 135 ms | 318 to 357 ms | 2.4 to 2.6 | 86, 10, 2, 2% | Decoding takes 31%, arithmetic 16% and finding chunks 11% |

No function outside the kernel takes more than about 5% of an interactive query. The time goes to cache misses on many small
chunks, to code that runs once per query, and to context switches of 20 to 40 µs on this machine.
[The scan engine alone](scan-engine.md) takes a quarter to a third of these times for a region query or an aggregate.
[journal/query-cost.md](query-cost.md) and [journal/query-speed.md](query-speed.md) have the redesigns.
