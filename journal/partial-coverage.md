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

Two copies of both indexes take 2.24 times the table's data at full size, and 2.42 to 2.49 times for 20 million rows. The budget was 2.25, of
which second copies filled 94%, after the copies that load needs. So about half of the region partitions had one copy.

| Option | Cost |
|---|---|
| Leave out the oldest quarter to third of the days | By the workload's Zipf law, 0.5 to 0.7% of region queries read containers, at about 100 ms of CPU time each. That is more than all other queries together, and most of the slowest 1%. Computed, not run. |
| Keep single copies | Killing a node failed 21% of the later queries on cold data. |
| Further copies may add a third of the budget | The table takes up to 6 times its data in place of 5.25, and `--max-index-share` no longer bounds it. Kept as [a patch](../experiments/README.md). |

The budget is unchanged for now, and `--max-index-share 1` has about the effect of that patch. When space is short, an index for ranges gives up the days that no query has read for an hour. If all are read, the least-read partitions keep one copy.

## The advisor

| Observation | Change |
|---|---|
| The savings had to reach the cost of the whole index, which at 90 TB takes 69% of all cores | The cost of its first slices, and at most 100 s for each node |
| On 5 or 6 nodes a query asks fewer than 4, so nothing was recorded | All selective scans are, and halving the CPU time counts like halving the nodes. On 6 nodes with 20 million rows, both indexes appeared within 9 s. |
| 3% of continent-wide queries raised the mean matches of their class over the limit | Pages of such queries are not recorded. |
| The balancer wrote 37 to 41 MB/s in a steady state | A copy needs an excess load that has summed to its cost. Those 6 nodes then wrote 1.9 MB/s at 150 queries and 3 appends a second. |
| 900 varied lookups took a node of 256 MiB to 560 | The search cloned each index option's list of queries for each order, and listed all pairs of options at once. It now shares and iterates, and the node stays within its limit. |

## At full size

One run on 120 machines with a billion rows, of a release build with the sliced builds:

- The two indexes were created after 6 and 19 s, and both were complete at 53 s. The longest append meanwhile took 3.5 s.
- 332 of the 345 region partitions had one copy, since the budget was full. Every day was read, so the index gave up none.
- A step to 30,000 queries a second overloaded the hot partitions, which had lost copies in a pause. The balancer now removes second copies
  first. Only its simulation has tested that.
- While a rack was cut off for 30 s at 10,000 queries a second, about 550 queries failed, and no lost region partition was rebuilt in that time.

## Cliffs

Workloads that used to get no index, on 6 nodes and 20 million rows, which is less than when they were found:

| Cliff | Result |
|---|---|
| Lookups of all columns | A wider index served within 15 s. `SELECT *` then scanned 7,800 rows, from 14 million. |
| Regions, 3% of them continents | The region index appeared, and a region query scanned 26,000 rows. |
| A region's rows of a week | 2.9 MB, so one reply. Only a cluster test, of 51 MB, reads a result in parts. |
| Seven more query shapes | Not solved. After 120 s two had an index, and five scanned 4 to 22 million rows. The machine's load average was over 200, so the nodes were overloaded throughout, and 6% of the last such queries failed. |

## Not done

- An index does not give up days that are read in order to have two copies of the rest.
- The queries of a partition whose only copy is suspected go to the containers, even if it is merely overloaded.
- Space goes to the classes of one review in the order of their savings, but no index is evicted for a better one. That needs each index's savings,
  which nodes do not measure.
- Lookups that wait for a first build do not share a pass over the containers.
- A slice of containers that exceed the memory has one k-d run for each fill of that memory, and each run spans the slice's period.
- An open container is shared only by the nodes that list it at the same row count. With 22 GB containers, the others' passes are minutes of one node.
