# First builds: hot copies, their order and their priority

## Problem

Two runs at [full size](where-the-time-goes.md#the-whole-day) had both indexes after 6 s and their first slices after 9 to 12 s. A quarter of the region queries used the index at 10 to 15 s,
where 62% are of the newest day. In one run 195 queries timed out, and scans of partitions waited 171 ms for a core. On a light load, [further builds](partial-coverage.md#the-cliffs-on-a-machine-of-their-own)
slowed other queries 3 to 13 times.

Local figures are of release builds on 3 to 4 cores' worth of a machine whose load average was 120 to 270. The same build's first 5 s differed threefold between runs, so **no gain in time below is measured**.

## Copies during the build

| Option | Verdict |
|---|---|
| A new copy joins the shuffle | The finished pages are gone, so each copy makes a pass of its own: 30 core-seconds for a billion rows. |
| Activate the index after its first slices | Every partition would get its second copy, and budgets and splits would see partial sizes. |
| All new copies read the primary | 27 copies would read 1 GB from the node that is saturated. |
| **A tree of copies, each of which takes the slices of its donor** | Chosen: `donors.rs`. A copy rejects queries until it has the finished slices. |

A copy is added for each 0.1 cores, twice the usual limit, and only if all copies will fit at their final sizes. With 8 node processes, 60 million rows and half of 48 concurrent queries on one region,
the build had three further copies by 21 s, and was activated at 30 s. No answer of 46,403 was wrong.

A listing of a donor now has only the segments that the caller lacks, and ends after 4,096 blocks.

## The newest day

| Cause, by reading | Change |
|---|---|
| The first review sees no query, and the next came 1.5 s later. | Every 0.4 s in the first 5 s |
| Two new indexes took the build's permits in the order of a hash map, so half of the nodes built the lookup index's first slices first. | The index for ranges goes first. |
| Rows that were appended before the feed knew of the index stayed missing until the build ended, and every query of the newest day matches them. | They are fetched within a second. |

`restow-bench scale` now prints the share of the newest day's region queries with few requests for each second. On 24 processes with 40 million rows it passed 90% at 9 s and stayed there from 11 s,
in a build of 43 s. The earlier build, in a quieter minute, had 74% of all region queries at 5 to 10 s.

## Priority

| Option | Verdict |
|---|---|
| Nice 19 | A long scan has only 2.4 times that weight, and a host can have dozens of build threads. |
| Idle priority whenever no scan queues | Nodes that share a host have no queue even in an overload, and the first build at full size has a third of the cores idle. |
| Idle priority unless a probe is starved | One boosted node would starve the others' probes, and then its own. |
| **`SCHED_IDLE` only if another index was serving; a starved job boosts the node** | Chosen. A table's first indexes run as before. |

`many_shapes` with 24 million rows had 2.5 cores here, which its queries alone nearly fill. Its median rose 9 times with the earlier build and 38 times with this one, which says nothing about idle cores.
Beside two builds of 2 s on 6 nodes, a lone stream of table scans took 0.8 and 1.0 times its earlier median, and 1.1 times with the earlier build. That load was too light to tell them apart.

With these changes and 24 million rows, the other cliffs cost these milliseconds of node CPU time, against their nearest good cases: `ts::DATE` 25 against 29, `date_trunc` 6.1 against 7.0, two regions 5.1 against 3.4 for one,
three keys 2.4 against 1.1 for one, `SELECT *` by key 1.1 against 1.1, and 228,000 rows 13.2 against 5.2 for 98,000. 1,000 keys scanned 1,497 rows each, and one key 7,109. Beside 3% of continent-wide queries, a region took 1.5 ms.

## What stands in the way

- **The newest day within 15 s, and the timeouts,** need a run at full size.
- **`many_shapes`** needs a machine with idle cores. Without them a build must take its time from the queries. Lookups that wait for an index also wait for its shared pass.
