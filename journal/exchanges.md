# Large queries on the nodes

## Problem

Everything past a filter or a small aggregate ran in one client. On 120 machines and 1.2 billion rows, `count(DISTINCT shipment_id)`
took 41 s and downloaded 9.5 GB, and the top 10 shipments, each device's latest row and `lag` did not finish in 50 s. On one machine,
windows and ASOF joins took up to 52 times DuckDB's time. On 12 nodes, a grouping with 28,000 groups moved 2.1 GB, because each
page of 430 KB repeated every group.

## How a node gets its plan

| Option | Outcome |
|---|---|
| datafusion-distributed, Ballista | Not used. The first, at 4.0.0, is on DataFusion 55, and we are on 56. Both need DataFusion's own physical plans in protobuf, gRPC beside our transport and its rights, and streams between running tasks. |
| datafusion-proto | Not used. About 30 of our functions and wrappers hold state (lookup tables, programs, bounded windows, ordered merges), and each would need a codec. A field that one forgets gives a wrong answer. |
| Plan the statement again on each node | Chosen. The client sends the text, the parameters, `now()`, the schemas, the row counts and the results of the subplans. A node runs a stage only if the hash of its plan equals the client's, so a difference costs time and no answer. |

A grouping that a scan computes needs no statement at all: its stages are defined by the scan plan. So the direct planner, reused plans,
subplans and `Client::scan` all get exchanges from the scan driver.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Which queries move? | They start in the client, and start again on the nodes once they prove large. | There are no statistics of distinct values or of a filter's selectivity, and a probe would add a round trip to every small query. The wasted work is a few MiB. |
| Streams or stored outputs? | Stored, with a barrier between stages | No task waits for a running one, so admission cannot deadlock, and a lost node's units run again without the rest. |
| The order of rows (I7) | One order column, only where the order can show | `_row_id` for a scan, its minimum for a group, the encoded pair for a join. It becomes the last key of the sort that a window needs anyway. |
| One partition for each node, divided again by the receiver? | No: up to 2,048 partitions, joined into slices by their real sizes | It saves a second pass over all rows. A slice makes one call to each source, and has at least 32 KiB for each, so calls follow bytes. |
| `count(DISTINCT x)` | The pairs of a group and a value are a stream of their own, partitioned by both | One scan serves all aggregates, and one group still uses all nodes. |
| Errors | The client runs the query itself | Nodes evaluate rows that a `LIMIT` would spare, and have other memory limits. Whether a query fails must not depend on where it ran. |
| A join that multiplies its rows | A run fails past 32 stored rows for each that it has read, and a join without keys stays in the client unless one table is small | At first a runaway cross join moved to the nodes, escaped the gateway's memory limit, and stored rows until the disk's reserve. |
| A sort below a window, as in `LATERAL ... ORDER BY ... LIMIT` | Its keys are encoded into the order column | No rows move for it. |
| `UNION ALL` | Each branch is a stage | A stage has one scan. It costs one more exchange, so only a grouping or a window asks for it. |

## Results

On 120 two-core machines and 1.09 billion rows, by `EXPLAIN ANALYZE`, one run each, before packed sorts and batch windows:

| Query | Before (1.2 billion rows) | After | The client received | Exchanged |
|---|---|---|---|---|
| `count(DISTINCT shipment_id)` | 41 s, 9.5 GB | 4.2 s | 4.4 MB | 2.2 GB |
| Top 10 shipments | Over 50 s | 3.1 s | 1.5 MB | 2.5 GB |
| Each device's latest row, by `DISTINCT ON` | Over 50 s | 4.7 s | 9.4 MB | 1.0 GB |
| Top 10 of device and hour | | 5.1 s | 0.8 MB | 3.6 GB |
| `lag` over all rows | Over 50 s | 8.9 s: 2.2 s for the scan's stage, 6.5 s for the window's, whose median task took 4.3 s | | 14.6 GB |

A [later run](where-the-time-goes.md#with-two-copies-of-each-partition-and-budgets-for-faults), with smaller pages and backups of slow tasks, took 2.7, 2.4, 1.6, 2.9 and 4.7 s for the five.

The aims were 3 s and, for `lag`, 15 s. Nothing was measured beside interactive queries.

Beside the main job at 30,000 queries a second, the same groupings took 4.3 to 6.1 s. The job's p99 was 734 ms: 1,582 ms in the first 5 s, and then 148 to 218 ms. The aim
was 100 ms, which the job alone just missed at that rate. The cause is not traced. All these full-size figures predate the changes below.

### Twenty analytical queries

20 million rows of telemetry, 6 nodes, and DuckDB 2.0.1 on the same 8 cores; the median of three runs, and all answers equal. "Before" is CPU time over DuckDB's on a
machine with three times as many busy threads as cores. "After" is on a machine that ran three other such benchmarks on other cores. So the columns
compare only roughly. Each row names the change that its profile called for; no change was measured alone.

| Query | CPU before | CPU after | Wall time after | Change |
|---|---|---|---|---|
| Deduplication by `row_number()` | 13.1 | 1.4 | 1.4 | The batch path of windows, below |
| A moving average | 4.7 | 0.9 | 0.9 | The same |
| `lag` with a running sum; with trigonometry | 1.5; 2.0 | | 0.5; 1.05 | The same |
| An ASOF join | 2.3 | | 0.4 | Left rows are looked up in a broadcast right input. DataFusion read the clock for each row, which was a third of the time. |
| A join with 20,000 customers | 8.9 | 2.8 | 4.4 | Consecutive keys become a range (the `IN` list was 46%), and dense keys are found by position (13%) |
| A join on a key and a period | 5.2 | 2.4 | 3.3 | The range (24%); the client's scan waits while the query moves (it went on for 40% of the table) |
| A join of four tables | 3.7 | 2.8 | 3.05 | It had run in the client, probably because each thread's copy of the broadcast input exceeded the node's memory |
| A self-join on a shifted time | 3.4 | 2.2 | 2.3 | Fixed intervals are added as integers (over 18%) |
| Top 10 of 20 million groups; of shipment and hour | 2.2; 2.4 | 1.5 | 1.5; 2.8 | Pages of 1 MiB, which grow only if their groups repeat |
| 20 million distinct values; distinct counts by day | 3.2; 1.5 | | 2.6; 1.2 | The same |
| `arg_max` of 20 million groups | 6.0 | 4.5 | 4.9 | The same, and one buffer for all states |
| `arg_max` of 10,000 groups; `DISTINCT ON` | 4.5; 0.6 | | 2.6; 0.4 | Rows are encoded only if they are still the latest 4 MiB later |
| Percentiles of 12 groups; of 820,000 | 2.0; 1.2 | | 2.3; 1.0 | One accumulator for all groups |
| ASOF and `LATERAL` with a selective side | 0.04; 0.02 | | 0.14; 0.08 | |
| Geometric mean | 1.83 | | 1.22 | The aim was 1.0, and at most 2.5 for each query. Seven are over that. |

**The batch path of windows had never run on a large input.** It asked DataFusion's operator for its partition keys, which are empty in a session of one target
partition. The whole input then counted as one partition, and passed the size at which DataFusion takes over. Small test inputs stayed below that size.
`parallelize_operator` asks the same method, so the client still runs every window on one core.

Ten other queries, wall time over DuckDB's: `RANGE` of an hour 0.5, `ROLLUP` 0.7, `ntile` 0.7, `rank` with one partition of 4% of the rows 1.3, a join with
an aggregate 1.8, the top 3 of each shipment 2.0, `IN` with a subquery 2.3, `lag` over 12 partitions 2.4, and `rank` without `PARTITION BY` 10.4. A sort with
an `OFFSET` of 19 million did not finish in 30 s, as a top-k. Both now use [ranges](range-exchanges.md).

On 60 million rows and 12 nodes, CPU time over DuckDB's:

| Query | Ratio |
|---|---|
| Each of 28,000 devices' latest time; latest row | 1.1; 2.1 |
| Top 10 of 248,000 shipments | 2.8 |
| A percentile of 8 groups; of 19,000 | 2.0; 1.3 |
| A join with 99,000 keys; with 101,000; with one geofence | 1.1; 2.3; 0.06 |
| A polygon of 4,000 vertices, over one of 8 (not DuckDB's) | 1.5 |

With exchanges forced on, all 22 TPC-H and 99 TPC-DS queries at scale factor 0.1 equal DuckDB's answers.

### Slow nodes

A task that takes twice the median and 0.3 s more is divided between the idle nodes, and either it or all of its backups count. Before, a node whose disk hung
stalled the query for good, since it still answered pings. A slow node's stored outputs are still read from it.

### A decision that depended on speed

A grouping moved only while its finished and running pages covered under half of its rows. A page ends after a time, so on fast nodes the first 16 pages could cover more, and the client merged
48 MB of distinct values. On 2.4 million rows, 21 of 40 runs stayed in the client. Now 16 MiB of pages always move, and none of 40 stayed. Pages have every group at least once,
so for groups of that size the outcome depends only on the data. Between 4 and 16 MiB it still depends on the pages, and no test may assert it.

### Joins, lookups and memory

The same data, on 8 cores of a machine that ran other benchmarks on its other cores; the median of three runs, and all answers equal. No change was measured alone.

| Wall time over DuckDB's | Before | After | Change |
|---|---|---|---|
| A join with the customers | 4.4 | 1.7 | A lookup's columns are packed and decoded once, and groups are keyed by the lookup's index |
| A join with the shipments; with a history of tiers; with itself | 3.1; 3.3; 2.3 | 2.1; 1.5; 1.5 | A stage has its own hash join. It copies only the columns that are read later, and a task's runs share a broadcast table. |
| `arg_max` of 10,000 groups; of 20 million | 2.6; 4.9 | 2.1; 4.8 | A faster filter of first rows; short strings are gathered as words |
| Geometric mean of the twenty (CPU time: 0.78) | 1.22 | 1.02 | Only `arg_max` of 20 million groups is still over 2.5. |

Zeroing pages had 20 to 40% of the profile on a busy machine, because a node returned memory to the system whenever it had grown, between two stages. It now waits 5 s.
A sweep of page, chunk and slice sizes was inconclusive: the noise exceeded the differences.

With 2 virtual CPUs for each node on one machine, 12 nodes were 1.35 times as fast as 3 (the geometric mean; 1.6 to 2.1 times for the longest queries). The aim was 3.
Half of the queries take under 0.5 s on 3 nodes, and the virtual CPUs share memory and probably cores. Separate machines were not measured.

On 60 million rows and 12 nodes, CPU time over DuckDB's, where the aim was 2: latest time 0.9, latest row 1.8, top shipments 2.5; percentiles of 8 groups 2.7, of 19,000 1.0;
a join with 99,000 keys 0.95, with 101,000 keys 3.1.

### Cache misses of hash tables

36 million rows, 6 nodes, no global index, and a busy machine; CPU seconds, the median of three runs:

| Query | Before | After | DuckDB | Change |
|---|---|---|---|---|
| A join with 101,000 keys | 2.3 to 3.0 | 1.7 | 1.3 | A probe loads the keys of 256 rows' slots before it compares any. That comparison was a quarter of the time, since each mispredicted match delayed the next miss. The keys' range also became a filter. |
| A join with 99,000 keys | 3.4 to 5.0 | 3.8 | 1.7 | The same probe. Each row is still searched twice: in the `IN` list, which is a fifth of the time, and in the lookup. |
| A percentile of 8 groups | 2.0 to 2.1 | 1.5 | 1.0 | A lookup of a string column is evaluated for each entry of its dictionary. Hashing each row was 30%. |
| Top 10 of 160,000 shipments | 3.5 | 3.3 | 1.2 | The same probe |

Over half of the last was cache misses in the hash table and the states: a thread's 45,000 groups took 3 MB, because a 64-bit key with its null flag had 16 bytes, and so had each `min` and `max`.
Both now have 8 until a value needs more. Runs one after another did not show a gain through the machine's noise (3.3 before; 3.3 and 3.6 after). So two clusters ran the query at once on the same cores, five times each:
3.46 without either change, and 2.74 with both. The join with 99,000 keys took 2.91 and 2.76.

Both still miss the aim of twice DuckDB's time, at 2.0 to 3.1 and 2.1 to 4.2 times under that load. A fifth of the join is the kernel zeroing the pages that a node's new threads touch.

### Why four times the nodes are not three times as fast

The twenty queries on 3 and on 12 nodes with two threads each. The machine was too busy for wall times, so this is CPU time, the lesser of two runs. Both clusters shared 6 cores, which
inflates the cache misses of the larger one by an unknown amount. The bound is half the CPU time of the busiest node, plus the client's.

| Geometric mean of the twenty | 3 nodes | 12 nodes |
|---|---|---|
| Speedup of the bound | 1 | 1.67; the best query 3.3 |
| CPU time of all nodes | 1 | 1.63: 1.1 to 1.5 for windows, 2 for the shortest groupings, 2.8 for a join that broadcasts 820,000 rows to each node |
| The busiest node over the mean | 1.17 | 1.45 |
| The client's share of the bound | | 17%, or 8 to 95 ms |

No one part is serial. Each node pays for its threads, their new pages, its plan, its own copy of each group and of a broadcast table, while its share of the scan shrinks to 1.7 million rows. Two queries read
so few rows that they cannot gain at all, so the other 18 would need 3.4.

Some of the imbalance was the greedy assignment, which can give a node three of 24 containers. Chains of moves between replicas now remove that; its gain has not been measured. A stripe still has whole blocks,
and a thread has about three.

### On cores of their own

The twenty queries at commit `23305401`, on a 32-core AMD EPYC, in wall time. Each figure is the median of three executions that alternated with DuckDB's on the same cores, and every result was equal.
The first run on 6 nodes and the runs on 3 and 12 had the machine to themselves. The other two ran partly beside a benchmark of appends on other cores.

| Query | 6 nodes on 8 cores, ms | Over DuckDB, three runs | 3 nodes on 6 cores; 12 on 24, ms | Speedup; DuckDB's |
|---|---|---|---|---|
| `window_dwell_time` | 900 | 0.40, 0.38, 0.39 | 982; 445 | 2.2; 2.9 |
| `window_trip_distance` | 954 | 0.94, 0.87, 0.87 | 992; 452 | 2.2; 2.9 |
| `window_moving_average` | 586 | 0.54, 0.60, 0.54 | 696; 417 | 1.7; 2.4 |
| `asof_calibration` | 230 | 0.26, 0.26, 0.27 | 361; 285 | 1.3; 2.2 |
| `asof_one_customer` | 28 | 0.13, 0.10, 0.10 | 36; 30 | 1.2; 2.2 |
| `lateral_latest_reading` | 12 | 0.11, 0.10, 0.09 | 10; 12 | 0.8; 1.8 |
| `join_customers` | 92 | 1.53, 1.84, 1.68 | 111; 74 | 1.5; 2.3 |
| `join_shipments` | 208 | 1.52, 1.65, 1.85 | 210; 260 | 0.8; 1.5 |
| `join_tier_history` | 337 | 1.61, 1.79, 1.60 | 385; 259 | 1.5; 2.4 |
| `self_join_next_reading` | 699 | 1.56, 1.61, 1.67 | 847; 431 | 2.0; 2.2 |
| `group_shipment_hours` | 333 | 1.44, 1.44, 1.56 | 454; 232 | 2.0; 2.8 |
| `group_duplicate_keys` | 240 | 0.96, 0.94, 1.05 | 338; 191 | 1.8; 2.0 |
| `distinct_by_day` | 223 | 1.28, 1.15, 1.21 | 205; 156 | 1.3; 2.1 |
| `distinct_readings` | 261 | 1.59, 1.60, 1.64 | 360; 180 | 2.0; 2.0 |
| `percentiles_by_carrier` | 249 | 1.33, 1.18, 1.09 | 245; 150 | 1.6; 1.6 |
| `percentiles_by_shipment` | 201 | 0.73, 0.71, 0.76 | 266; 151 | 1.8; 2.8 |
| `deduplicate_row_number` | 716 | 1.06, 1.10, 1.03 | 1,038; 508 | 2.0; 2.2 |
| `deduplicate_arg_max` | 1,277 | 2.26, 2.25, 2.24 | 1,681; 916 | 1.8; 2.4 |
| `latest_arg_max` | 99 | 1.19, 1.37, 1.16 | 132; 96 | 1.4; 2.1 |
| `latest_distinct_on` | 103 | 0.35, 0.43, 0.37 | 105; 104 | 1.0; 2.9 |
| Geometric mean | | 0.80, 0.81, 0.80 | | 1.53; 2.25 |

The aims of a mean of 1.0, from 1.02, and of 2.5 for each query hold. That of a speedup of 3 **is missed**, near the bound of 1.67 that the CPU times above gave. DuckDB does not reach it on these cores
either. On 12 nodes the mean is 1.03 of its time and the worst query 2.87; on 3 nodes, 0.70 and 2.17. The queries that gain least take under 0.4 s on 3 nodes.

On 12 nodes with 60 million rows and 10 cores, the aim is twice DuckDB's CPU time, for the nodes and the client together. Each figure is from one run of at least three executions.

| Query | CPU ms | DuckDB's | Ratio |
|---|---|---|---|
| The latest time; the latest row of 28,000 devices | 1,040; 2,883 | 1,333; 1,732 | 0.78; 1.66 |
| Top 10 of 248,000 shipments | 5,453 | 2,506 | **2.18** |
| A percentile of 8; of 19,000 groups | 2,351; 4,362 | 2,061; 3,868 | 1.14; 1.13 |
| A join with 99,000; with 101,000 keys | 1,780; 2,838 | 1,998; 2,144 | 0.89; 1.32 |
| A join with one geofence | 8.4 | 106 | 0.08 |
| A polygon of 4,000 vertices, against Restow's time for 8 | 100 | Restow: 69 | 1.44 |

Only the top 10 misses it. Its last profile was led by [cache misses](#cache-misses-of-hash-tables) in each thread's own table of groups.

## Next steps

1. A typed state for [`arg_max`](ungrouped-rows.md#what-stands-in-the-way).
2. Copying is the largest cost that remains. Scatter rows straight into per-partition buffers, and keep strings as dictionary codes through the exchange and the sort.
3. Over 100,000 keys prune only by their range.
4. Measure the speedup on separate machines. Keep a node's threads and their heaps between queries, and divide blocks between stripes.
5. A join with a column of polygons runs in the client, and tests each point against each box. A grid of the boxes would give it a key.
6. Exchanges do not read [cached aggregates](cached-aggregates.md).

Anything new that planning reads must go into `stages/recording.rs`. Otherwise nodes cannot repeat the plan, and the query silently runs in the client.
`RESTOW_EXCHANGES=always` turns that into an error.
