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
