# Building and balancing global indexes

## Problem

On 120 two-core machines with a billion rows, the [global indexes](global-indexes.md) took over 10 minutes to appear with almost
no load, and never did under the benchmark's. The target is 5 minutes.

The figures below are from processes on one machine, limited to 8 cores, while other jobs kept its load average at 50 to 150. Each
is one run unless it says otherwise. CPU seconds varied by 20% between equal runs, and wall times by more.

## The first build

Each node pulled its cells from every container. In arrival order every zone has rows of every cell, so each pull read, verified
and partly decoded all the index's columns: one pass over the table per node.

| Option | Verdict |
|---|---|
| Sources push to the partitions | Each sender tracks every receiver's progress and retries for it, and a single rebuild still needs the pull. |
| Sources write all their output to disk first | A temporary copy of the index, and a barrier between the phases |
| **Pull, with a buffer at the source** | Chosen. The first request for a page splits it for all cells, and the others read the buffer. It is a cache: a miss is the old pull, so failures need no protocol. |

All nodes compute the same rounds from the list of containers, with one source per container, so they ask in the same order.
A full buffer delays the nodes that are ahead.

- Evicting a page after a plain timeout is unstable: one node that is ahead would make all others miss. So the 3 s timeout needs
  half of the nodes to have read the page, and otherwise it is 15 s.
- Nodes list the containers at different times, so under appends the last ones are in only some lists. On 12 nodes with 6 MB
  buffers, the second index was activated 20 s after its rows were copied, which matches the timeout of 30 s at that time. A node
  now tells each source which of its requests is the last.
- Two indexes are created without waiting for each other, and built in the order of their ids. In different orders on different
  nodes, each shuffle would wait for the other's nodes.

| 24 nodes, 40 million rows, 1,000 containers, no queries | Node CPU seconds, region index | Key index |
|---|---|---|
| A pull per node | 73 | 65 |
| The shuffle, right after | 42 | 39 |
| With a k-d tree for routing and a sort on integer keys; four runs, an hour later | 41 to 48 | 33 to 39 |

The pull's extra cost is about 30 ns per row and node, or 4 µs per row on 120 nodes. The last change cut extraction from 25% of the
profile to 15%, and the sort from 19% to 7%, but no gain showed in the totals on so busy a machine. The profile is now flat, at
about 1 µs per row, most of it in the encoders and in page faults. The advisor still assumes 200 ns, which only creates an index earlier.

With buffers of 12 MB, both builds took 24,000 to 31,000 requests, against 48,000 for one per container and node. That count should follow the table's bytes
over the buffer size, and no longer the number of containers.

## Waits that were not the build

With 600 concurrent queries and 20 appends a second on those 24 nodes, far past their capacity:

| Wait | Cause | Change | Before; after |
|---|---|---|---|
| First query to the creation | The sample was 512 scans, in four waves through the overloaded queues | One request per node, on the build's threads | 25 s; 7 s |
| Activation to further copies | A new copy waited for the permit that the next index's build held, even with nothing left to read | Small and verbatim segments take none. | 28 s; 2 s |
| First query to both indexes | | | about 90 s; 55 s |

Under that load the builds got about a quarter of the CPU. Wide scans already yield to them, and most of the rest went to network
threads and to those scans. Raising the builds to normal priority was rejected without a trial: at the real size a build takes hours,
and would starve other tables' queries meanwhile.

## Segments

A merge made one pass over all its inputs for each memory-sized range of keys, so segments stopped at 16 times the build memory. It is
now a k-way merge in which each block is a sorted run, opened when the merge reaches its first key. It holds a few zones of each open
block, and writes every row once even if an input is not sorted. A segment of several runs, as a container larger than the build memory
gives, is merged the same way before it is used. Segments grow to a third of their partition, because half of one may be expired.

## Space

The container organizer used the whole budget, and the learned layout kept adding covering indexes to new containers that no query read.
Storing the measured size of global indexes in the table log would have changed its records. Container organizers instead reserve two
copies by an estimate from the column count, and keep at least a quarter of what one copy leaves. The global review uses measured sizes,
and fits the copies into the rest. In ten runs the sum was then 70 to 75%, of which container indexes were 0 to 9%.

A new index may take space that container indexes still hold, so the sum can pass 75% until organizers have dropped those.

## Copies

| Observation | Change |
|---|---|
| With a full budget, a partition that took a third of all load kept 2 copies for 10 s, and had 13 of 24 after 30 s | The copies that load needs evict second copies, the least read first. Second copies fill only 94% of the budget, which leaves room for moves. |
| A hot partition would get 100 copies at once from 2 donors, and clients would ask the unbuilt ones | At most three times the built copies |
| Relays and log leaders use half a core that reviews did not see | Nodes report their CPU time. In the model of `global/simulation.rs`, with a relay of 0.8 cores, the mean load rose from 56% of the busiest node's to 89%. Without a relay it fell from 93% to 88%. |
| A missed report looked like free space | The node's last report stands in. |
| A lookup without its only copy reads every container | Hashed indexes get second copies first. |

In that model of 120 nodes, 80% of the balance returns after 8 or 9 reviews, 12 to 14 s, for a moved region or a hot point. The old
balancer took 2 there, because the model builds any number of copies in one review.

With 24 processes, each pinned to one core, 10 appends a second and no table scans:

| Event | Queries a second in windows of 5 s, from the last before it |
|---|---|
| Half of 300 concurrent queries go to one point | 5,674; 4,005; 3,905; 4,574; 4,986; 5,574 |
| The hot regions move | 5,993; 4,617; 5,485; 5,297 |

The cap of 8 cores hides part of the loss, since two busy nodes are a quarter of it. The hot partitions kept two copies for 7 s, while
some nodes missed reports, so a copy now stays a donor until its node counts as failed. That change was not measured.

At 3,000 queries a second, the node with the most single copies, 7, was killed. No query failed, and p99 was 379 ms for 5 s and then
59 ms. A rebuild reads from all sources at once, where it read 8 containers at a time.

## Memory

| Nodes and limit | Data and indexes per node, over its chunk cache | Peak resident size through both builds and the queries |
|---|---|---|
| 8, 512 MiB | 4.1 | 489 MiB |
| 12, 256 MiB | 4.8 | **303 MiB**, of which 77 is the executable |

At the least limit, 100 clients and the builds leave the caches at their minimum, and the limit is not held.

## A buffered page of an expired version

In one of eight overloaded fault runs, a node retried a fill for 2.5 minutes with an expired container version. A shuffle buffers a container's first page until all its readers
have asked, and that page names the version of the next ones. The retries kept the buffer alive, so the build never ended. A `VersionExpired` now evicts that page.
The cause is from the logs and the code, and no test reproduces it.
