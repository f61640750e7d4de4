# Partial coverage and sliced builds

## Problem

At [full size](where-the-time-goes.md) a global index served nothing for 140 s, although its build was 9 s of the cluster's cores. Builds
had 6% of the CPU time, and the scans that waited for them 41%. On 1,000 node processes no index served after 3.5 minutes.

By reading, not by a trace, the build waited in a convoy. A source's buffer held less than one round. A node fetched nothing while it ordered
a run, at low priority, so the buffers filled and every other node waited for it. After 3 s it was dropped, and then needed a pass of its own
over each container. The second index started after the first.

Local figures below are of unoptimized builds (`opt-level = 1`) on a machine with a load average of 40 to 80, one run each. Counts and sizes
are reliable, and times are not.

## The shuffle

| Option | Verdict |
|---|---|
| Sources push | Each would track every receiver, and a slow one would still need buffering. |
| Two hops, through √N intermediate nodes | N√N connections in place of N², but every byte is sent twice. Not built: choosing fewer nodes has the same effect. |
| A slice ends without its late sources | No wait at all, but coverage gets holes, and a source that is always slow is waited for at the end. |
| **Pull as before; the buffer spills; late requests move to another replica** | Chosen. A slow reader delays nobody for 16 times the build memory, and a slow source at most doubles a slice. |

- Nodes no longer agree on rounds. A page is found by its container and row offsets, so slices may differ, and a first page may be of any version
  of its container. A merge between two nodes' listings used to make one of them extract its own cells.
- They do agree on the replica: greedily the least loaded, from the oldest container on, with a placement group on one node. For 4,000 containers
  on 120 nodes, the model in `slices.rs` has at most 800 calls for each node, and no source with over 40 containers against a mean of 33.
- A response waits up to 2 s for its pages, which a task of its own extracts. At 200 ms, most responses of a busy source had one page or none.
- A new index uses √(rows / 8,192) nodes: 110 for 100 million rows, whatever the cluster. That is about 11,000 pairs of nodes on 1,000, from 400,000.
- The node demoted every wide scan of the table during a build. Now the client demotes only the scans that the index will answer.

## Who says what is covered

| Option | Verdict |
|---|---|
| The definition, which an organizer advances slice by slice | Simple, but each step waits for the slowest node and for a review, and a lost copy gains nothing. |
| The definition also holds the merged bounds of the rest, for the client to test | Not needed once nodes had the list of containers. |
| **Each reply lists the whole containers that it lacks** | Chosen. The definition has only a target. |

Replies that differ in a container which the query can match are requested again without it. The set only grows, so that ends, and in a build it
takes one more round. A node leaves out the containers that the filter cannot match, so a query of the newest day is one call from the first slice on.
That costs a second compilation of the scan while anything is uncovered.

## Two copies, fewer days, or more space

The budget is 2.25 times one copy of the table's data, which is 21.5 GB at full size. Second copies may fill 94% of it, 45.5 GB. One run had:

| | One copy, GB | All copies, GB | Partitions with one copy |
|---|---|---|---|
| Regions | 14.7 | 23.6, with up to 43 copies of a partition | 310 of 348 |
| Lookups | 15.9 | 23.0 | 201 of 360 |

A rack that was cut off at 42,000 queries a second then failed 158,000 of them.

### Where the bytes go

Bits for each row, in segments of 300,000 rows at the full size's density, for 12 cells and one hash range. The rows were in arrival order.

| | `_row_id` | `ts` | `shipment_id` | `lat`, `lon` | Other columns | Directories, dictionaries | Sum |
|---|---|---|---|---|---|---|---|
| Regions | 18.7 | 20.8 | 11.8 | 30.9 | 20.6 | 4.9 | 108 |
| Lookups | 14.3 | 13.6 | 0.4 | 36.5 | 8.5 | 1.8 | 75 |

No column stands out, and the shared dictionary has already taken `shipment_id` from 44 bits. But the lookup index had 124 bits at full size, not 75. The load uses many write
streams, so row ids follow time only to about a day, and a shipment's rows in the order of their ids had no small deltas. They are now sorted by their timestamp.

### Options

| Option | Cost |
|---|---|
| The index leaves out the oldest third of the days, and has two copies of the rest | By the workload's Zipf law, 0.7% of region queries and 1.3% of the aggregates read containers, always, at about 100 ms of CPU time each. That is more than all other queries together, and most of the slowest 1%. Computed, not run. |
| Single copies of the least-read partitions | The failures above. It remains the last resort. |
| Further copies may add a third of the budget | The table takes up to 6 times its data in place of 5.25, and `--max-index-share` no longer bounds it. Kept as [a patch](../experiments/README.md). |
| Split the hot cells until their copies are small | It saves at most the 7.6 GB of the third and later copies, which is not enough. |
| **The first copy keeps all days, and the others the newest that fit** | Chosen. No query reads containers while the nodes are up. Without a rack, a tenth of the queries of old days do. Hot copies shrink too, and are made sooner. |

- The definition has the merged bounds of the containers that only primaries hold. So the client sends a query of old rows straight to the primary, and tells
  the other copies that they may lack those containers. A redirect by the node would cost those queries a hop, and all others a second compilation.
- Those bounds decide an answer, unlike the rest of a definition. They name their lineage, in which a sealed container gains no row.
- Queries with no time bound would all go to the primary, however many copies there are. So copies sample the oldest container of their queries, and that distribution limits how short secondaries get.
- A primary does not move for load, since its replacement needs a pass over the old containers.

## Scans that wait for a build

In the run above, nodes received up to 170,000 requests for pages a second during the build, and rejected two thirds. Builds had 8% of the cores, and the network and the kernel 37%.

| Cause | Change |
|---|---|
| A late page was hedged on all the other replicas of its containers, about 20 nodes, and each rejected the hedge. In an overload every page is late. | A wide scan hedges only the pages that its others have overtaken. |
| Each lookup read the key column of every container, on every node. They were 1,116 of the 1,262 failed queries. | One node collects the keys of all waiting lookups, and scans for them in one pass. |
| The sample for the second index queued behind the first one's extractions, container by container, and then waited 6 s for one slow machine. | Samples have threads of their own, and go without the latest sixteenth of the nodes. |
| No partition got a further copy until the last was built, 12 s after nine tenths were. | The index is activated at 39 of every 40. |

| Option for lookups | Verdict |
|---|---|
| Each node batches the pages that wait in its queue | Each lookup still calls every node, and 72,000 waiting connections cost a heartbeat each twice a second. |
| Hold lookups until their partition is built | They would time out. |
| Delay all scans that wait for the index | It only slows a closed loop. An open one sends the same work. |
| **One pass for the cluster, which names each key's containers** | Chosen: one call for each lookup, and one for each node and pass. It uses the ordinary pages, so container indexes still apply. |

## The advisor

| Observation | Change |
|---|---|
| The savings had to reach the cost of the whole index, which at 90 TB takes 69% of all cores | The cost of its first slices, and at most 100 s for each node |
| On 5 or 6 nodes a query asks fewer than 4, so nothing was recorded | All selective scans are, and halving the CPU time counts like halving the nodes. On 6 nodes with 20 million rows, both indexes appeared within 9 s. |
| 3% of continent-wide queries raised the mean matches of their class over the limit | Pages of such queries are not recorded. |
| The balancer wrote 37 to 41 MB/s in a steady state | A copy needs an excess load that has summed to its cost. Those 6 nodes then wrote 1.9 MB/s at 150 queries and 3 appends a second. |
| 900 varied lookups took a node of 256 MiB to 560 | The search cloned each index option's list of queries for each order, and listed all pairs of options at once. It now shares and iterates, and the node stays within its limit. |

## At full size

120 machines and a billion rows, with 600 concurrent queries during the build. Each column is one run, on other machines.

| | Sliced builds | With short secondary copies, shared passes and fewer hedges |
|---|---|---|
| Both indexes exist after | 9 and 16 s | 6 and 9 s |
| They are activated after | 67 s | 31 and 34 s |
| The p99 of each 5 s is within 100 ms from | Not in 80 s | 35 s |
| The longest append | 3.3 s | 4.2 s |
| One copy of the lookup index | 15.9 GB | 11.3 GB |
| Partitions with one copy, at the end of the build's trial | 511 of 708 | 69 of 714, and none at the peak rate |
| Queries that failed meanwhile | 1,262 | 73 |
| A rack is cut off | 158,000 failures at 42,000 queries a second | None at 70,000; p99 54 to 97 ms |
| Bare calls a second | 231,000 | 273,000 |

In the second run only the first 5 s, before any index existed, had an append p99 over 0.5 s. That is not traced. Which query first used an index was not recorded.

The second build also had the earlier activation, the smaller lookup index, and faster version reads, appends and scans. No change was run alone at this size. It lacked the
rule for late samples. On 1,000 node processes, the first build's indexes of 100 million rows served after 42 and 52 s.

## Cliffs

A release build with the sliced builds, on 12 nodes with 30 million rows, and a loaded host. The figures are the CPU time of the nodes and the client for one query, in one run. Answers were compared with DuckDB's.

| Query | ms | Nearest good case, ms |
|---|---|---|
| `ts::DATE = ...`; `date_trunc('hour', ts) = ...` | 28; 10 | A range: 32; 11 |
| An `OR` of two boxes; of three keys with periods | 7.6; 3.4 | One box: 4.3; one key: 2.6 |
| 570,000 rows, in parts | 66 | 244,000 rows in one reply: 15 |
| 1,000 keys | 35, and 1,450 rows scanned for each | One key: 2.7, and 3,970 rows |

Those were within their limits, but three variants were not. Cluster tests show their new access paths, whose times are not measured.

| Variant | Cause | Change |
|---|---|---|
| An `OR` of many boxes | Each side of one box was combined with each of the others. | A cell must overlap one of the terms. |
| A large result within one container, which by default has 50 million rows | Parts were whole containers. | They are ranges of row ids. |
| `SELECT *` by key, when no wider index fits | It scanned 24 million rows. | The narrow index gives the row ids, which select the zones. |

With seven more query shapes, the same build added a region index of all columns and one of `device_id`. In the builds, no shape's median of 10 s was over twice that of the first 10 s. But the host's load
average passed 120, and after the builds half of those queries timed out with the nodes at 3 cores, so that run shows little. The new indexes took the space of all the region index's second copies, and of two thirds of the lookup index's.

An earlier run, on 6 nodes with 20 million rows, had a wider index for `SELECT *` by key within 15 s, and a region index beside 3% of continent-wide queries.

## Needless copies

On 460 machines a steady state read 340 to 1,060 MB/s, and nodes extracted up to 1,200 pages a second for single copies. The causes are from reading, and the changes were not run at that size.

| Cause | Change |
|---|---|
| A donor that lagged or failed one call listed no segment, so the new copy read all containers. | A lagging donor lists what it has, and one that is up is asked again for 5 s. |
| A node lost all its copies after missing two reviews, as in any restart. | It must be missing for as long as copying them takes, up to 10 minutes. |
| Any excess load paid for a copy of a few megabytes, although every node receives the change. | Each copy also costs 0.1 core-seconds. |

## Not done

- [First builds](first-builds.md) has since added copies during a build, and lowered the priority of further builds.
- The queries of a partition whose only copy is suspected go to the containers, even if it is merely overloaded.
- A new index's first copy still takes the space of other indexes' second copies. Its size is estimated from its number of columns, which was up to 30% off, too much for a stricter rule.
- An index's savings are estimated from its rate of queries and their oldest containers, not measured. Only unit tests cover an eviction.
- `shipment_id = 1 OR device_id = 2` uses no index, even if both columns have one.
- A copy that is seconds behind lets each query wait 300 ms for its rows. Only the hedge reaches another copy sooner.
- An open container is shared only by the nodes that list it at the same row count. With 22 GB containers, the others' passes are minutes of one node.

## The cliffs on a machine of their own

One run, with the ordering by space and then time. The host was contended, but nothing else ran on the machine. Times are node CPU ms per query.

| Case | Cliff | Nearest good case |
|---|---|---|
| `ts::DATE`; `date_trunc` | 49.4; 12.4 | 51.9; 11.8 |
| Two regions; three keys with periods | 5.0; 2.4 | 2.3 for one; 1.0 for one |
| `SELECT *` by key | 1.1 | 0.9 |
| 567,000 rows | 26.9 | 10.2 for 242,000 |
| Rows scanned for each of 1,000 keys | 1,544 | 6,945 for one key |

**Many shapes at once still miss.** During the first builds, the medians of the shapes without an index rose 3 to 13 times, to at most 587 ms, where the
aim is twice. No query failed. The cold data benchmark of that run did not start, for lack of a Python package.
