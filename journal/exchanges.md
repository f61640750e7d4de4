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

Twenty analytical queries on one busy machine: a release build, 8 million rows in one container, 6 nodes on 12 cores, the better of two runs. CPU time is that of the
nodes and the command. All answers equal DuckDB's. The geometric mean is 2.4 times its wall time and 2.0 times its CPU time; the aim was 1.0.

| Query | CPU time over DuckDB's | Largest part of the profile |
|---|---|---|
| Deduplication by `row_number()`, with 8 million partitions | 9.8 | Not profiled |
| A moving average; `lag` and running sums | 4.5; 1.2 to 1.5 | Not profiled |
| A join on a key and a period | 6.1 | DataFusion's hash join, and an `IN` list that every row passes |
| A join with 20,000 customers, as a lookup table; with three tables | 4.4; 5.0 | `intern_rows`, and decoding the lookup table and the key list for each page |
| `arg_max` of 8 million groups; of 4,000 | 5.6; 4.8 | Copying and comparing its encoded rows |
| Top 10 of shipment and hour; of device and time | 4.3; 1.9 | `intern_rows`, page faults |
| Distinct counts: 8 million values; by day | 3.9; 0.8 | |
| A self-join; an ASOF join | 2.8; 2.7 | |
| Percentiles | 1.3 to 1.5 | |
| `DISTINCT ON`; ASOF and `LATERAL` with a selective side | 0.4; 0.2 | |

On those rows, a polygon of 4,000 vertices takes 0.35 CPU seconds, and one of 8 takes 0.22.

With exchanges forced on, all 22 TPC-H and 99 TPC-DS queries at scale factor 0.1 equal DuckDB's answers.

## Next steps

1. Profile the two slow windows. `arg_max` with a fixed-width state in place of an encoded row. Drop a join's key filter that excludes nothing, and keep a page's compiled lookup tables.
2. At scale: time the stages of a grouping that the scan driver moves, which `EXPLAIN ANALYZE` does not list. Its first run also opens the connections between all nodes.
   A slow task is not run again elsewhere, and the last one took 1.5 times the median.
3. Exchanges have no admission by work: tasks wait in order. They do not read [cached aggregates](cached-aggregates.md).
4. A range exchange for the result's sort; `INSERT ... SELECT` without the client; joins with a table of polygons.

Anything new that planning reads must go into `stages/recording.rs`. Otherwise nodes cannot repeat the plan, and the query silently runs in the client.
`RESTOW_EXCHANGES=always` turns that into an error.
