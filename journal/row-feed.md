# The row feed of global indexes

## Problem

New rows were pulled after their publication, inside the version read. On 120 machines that added 11 ms to every read. Each relay had the block
decoded again, rows travelled as raw Arrow, and overlapping reads sent them twice: 23 MB/s of appends caused 160 MB/s between nodes. One append
of 10 million rows stalled all queries for 3 to 7 s, and nothing slowed a producer that outran the indexes.

## When to push, and what makes a part count

| Option | Head start | Proof that the rows are the published ones | Verdict |
|---|---|---|---|
| Pull after the publication | None | The published manifest | The old design |
| Push after the container's commit | The publication, about 6 ms, against two hops. Writers must wait for more. | A chain of manifest hashes, so every merge needs a message too | A large append would hold back its container's later publications. |
| The same, with the leader's term as the proof | The same | Terms, which old disks can repeat | Rejected |
| Push while staging; a second message gives the offsets | About 20 ms for the rows, but none for that message | As above | Twice the calls, and the second is on the critical path. |
| Push while staging, keyed by the append's content digest | About 20 ms | The table log has that digest already. | A client can forge a collision of that sum, and a statement's digest does not cover its rows. |
| **Push while staging, keyed by the block's hash; the publication names hashes and offsets** | About 20 ms | The hash | Chosen |

With the hash, no rule about early seals, merges, retries, terms or skipped versions is needed: whichever history publishes a block, these are its
rows. The offsets arrive with the version itself, on its redundant path. Small appends do not wait at all. Waiting for the acknowledgements of 120 nodes would be a
fixed delay, since one of them is always stalled.

The table log keeps the last 1,024 such publications outside its stored state, and tables without an index send none.

## Fan-out

Computed for 58 appends a second on 120 nodes, at 0.3 ms a call: direct pushes would take 2.1 cores of the container's leader. Through 11 groups, the leader and each
group's first node make 640 calls a second, and the rows cross the network 1.9 times. The leader encodes one batch for each node and index, and a forwarder copies bytes.
A batch for each partition would have 13 rows, and one for each group would make the forwarder decode.

## Backpressure

The first design delayed the acknowledgement of a congested node. That also delays the parts behind it, whose rows may be published already, so queries
would wait and then fetch, in an overload. A node now answers at once with a flag, and its sender asks again every 50 ms until that clears. A forwarder passes on only its
receivers' own flags, since two nodes that forward for each other would otherwise stay congested for ever.

## Large appends

Pushing early is not enough: decoding and flushing 10 million rows after the commit takes seconds, and a lookup without a time bound must wait for it. So from its
524,288th row on, an append's parts become segments at once, with row ids relative to their block. A block descriptor already has a base for
its row ids, so the commit only sets that. Such segments stay in memory until they are merged, which writes each row once more than a flush would.

## Late rows

A query skips missing rows by the bounds of their publication, or else of their container. Deletions must never be skipped in this way.

## Result

| Measurement | Result |
|---|---|
| `restow-bench scale` on 120 two-core machines, 23 MB/s of Arrow input, two indexes | The feed sends 31 to 32 MB/s in 5,600 to 6,600 calls a second. With two replicas of each 104 KB block, that is 1.9 times the input, without merges and fetches. It was 7 times, with them. Most region partitions had one copy, and the bytes owe much to packed pages. |
| The same: a scan's mean wait for rows | 1.1 to 1.2 ms under load, against 11 ms for a relay's fetch |
| The same: parts that were late and fetched | 0.05% at 2,000 queries a second, and 2 to 3% under load |
| 12 node processes on a busy machine, 300 queries a second, one append of 5 million rows; one run | The append took 5.7 s. Queries had a p50 of 7 ms throughout, and a p99 of 71 and 114 ms in its two 5 s windows, against 17 and 22 afterwards. None failed. The wait for rows had a p99 under 0.1 ms, so the rest is contention for cores. |

The changes were not timed one by one, and the old release was not run beside them. Sustained ingest beyond the indexes' capacity was not measured.

**The split is now the feed's bottleneck.** An append of 4,560 rows takes about 4 ms of CPU time on 6 nodes, with no function above a tenth of it. On 120 machines
it takes 9 ms on an idle leader and 19 to 67 ms under queries, which uses up the head start and slows the append itself. I first blamed the 240 small batches, but 24 took as long.
The next step is to split on a follower of the container, which also has the block, and to take each node's rows straight from the decoded zones, which saves two copies.
