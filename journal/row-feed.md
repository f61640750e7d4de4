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
would wait and then fetch, in an overload. A node now answers at once with the congested nodes, and its sender asks again every 50 ms until none is left. A forwarder
passes on only what its receivers say of themselves, since two nodes that forward for each other would otherwise stay congested for ever.

| Appends wait while | Verdict |
|---|---|
| Any node is congested, or the sum of unacknowledged bytes is high | The second design. One slow disk delayed every append by 2 s, which broke I12. |
| The congested nodes have most of the bytes | Not built. A slow only copy of a hot partition would do the same. |
| A third of the nodes are behind | Not built. Two paused nodes of five would count until they were suspected. |
| **More than half are behind** | Chosen. A node reports at half the earlier threshold, which leaves the busiest ones room. With skewed keys, the few hot copies are bypassed instead. |

A destination may queue as many bytes as are still free, so one stalled node takes at most half of the memory, and N take N/(N+1).

**The wait ends after 2 s, and that is too weak for a lasting overload.** On 12 node processes of a machine with four times as many runnable threads as cores, where a sync took
up to 0.6 s, 1.3 million rows a second were offered and 0.6 million committed, before and after this change. Blocks then passed their admission by timeout, committed
before their split, and were fetched by every node; queries had a p99 of 1 s before and 8 s after, in one run each under different load. The next step is one queue for openings and
large blocks, whose timeout admits only if that queue has not moved, and otherwise answers `Busy`.

## At three times the capacity

`bench/measure_ingest.py` finds the peak with a closed loop, and then offers three times that, beside 200 queries a second. Appends now wait for the feed in the leader's one
queue, and get a retry delay after 3 s. They pass an overload only once it has lasted 5 s without a break, which working nodes do not cause.

That alone was not enough. With 12 nodes of 768 MiB on 4 cores of a machine that was twice oversubscribed, 78% of the peak was committed, and 41% of the queries failed.

| Cause | Change |
|---|---|
| A node reported congestion only after the publication, so all leaders sent their whole windows whenever it cleared | A part counts from its arrival, by its decoded size. The threshold is half as high, and a table with indexes has a smaller window. |
| Secondaries stopped waiting for their primaries at half of the memory, so three jobs in four were repeated when CPU time was scarcest | They wait until the tails are full. |
| Every flush woke the fills, which fetched rows that were still on their way | It starts the grace period, and rows that are only queued start no fill. |
| A copy that had been bypassed counted as built only at a moment without a queued part, which under steady appends seldom comes | Queued parts no longer count. |
| Each rejected producer kept 64 appends waiting, which was 13 s of work in all | After its first rejection, its limit follows Little's law for a wait of 1 s. |

Failed: running flushes at normal priority from a sixteenth of the memory on. The peak rose from 0.9 to 1.1 million rows a second, but scans at nice 10 then waited behind them, and the
queries' median rose from 10 to 44 ms. Only a node that is far behind the others now does so.

With all of these, in one run on a machine that was three times oversubscribed, the cluster committed 110% of its peak of 0.87 million rows a second, and no query failed. Appends were normal again 5.7 s
after the load had halved. The queries' p99 was 176 ms, as at the peak, against 5 ms alone: admission follows the backlog of the indexes, and leaves the cores saturated. A third of the secondaries' jobs were still repeated.

One append of 10 million rows, beside 500 queries a second on 24 million rows, raised their p99 from 31 to 301 ms in the 5 s after its commit, and failed none. That is one run on the same busy machine.

## On 460 machines

With 460 one-core nodes, appends alone committed 20 of 58 a second. The one stream's leader split each block into 460 parts and made 43 calls for it, and its bytes were too few for a split of
the stream. All senders chose the same 22 forwarders, which each made 1,200 calls a second and missed the 15 ms after which a part is sent again, so more parts were rerouted than used.

| Option | Verdict |
|---|---|
| Rotate the forwarder over time | Not built. The node whose turn it is has the same load, and each leader needs a connection to every node. |
| A longer interval for every link | Not built. It delays the rows of a light load too, and queries wait for them. |
| **A forwarder for each 6 nodes of a group, chosen by the sender's id** | Chosen. The leader's own group has one too, which halves the leader's calls. |
| **A budget of 1,000 small calls a second for each core** | Chosen. Links then wait, and batch, only when the node needs it. |
| **Reroute after three times the usual duration, and for one call in ten** | Chosen |
| **Count 256 bytes for each node in an append's cost** | Chosen. That load then gets 8 streams. |

None was measured by itself. Below the budget, an append still makes one call for each node: 58 appends a second are further apart than any interval that queries could wait for.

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

The changes were not timed one by one, and the old release was not run beside them.

## Late splits

On 120 machines a split of 4,560 rows took 9 ms on an idle leader and 41 ms beside 60,000 queries a second. I first blamed the 240 small batches, but 24 took as long.
Most of it was a queue: once a split was late, all 120 nodes fetched the rows, each fetch decoded the block again, and those ran in the splits' pool on the same leader. In one
5 s window the replicas served 1,834 fetches a second, at 95 ms each.

| Change | Its own gain |
|---|---|
| A small block waits up to 50 ms for its split, so that its publication cannot overtake it. Splits have their own pool, and fetches ask a follower first. | Not isolated |
| The routes are built once for each version of the indexes, each column is decoded once, and a large partition is encoded once for all its copies. | Not isolated |
| The parts of a forwarder that has not answered in 15 ms go through another. | Not isolated |
| A part that arrives in time skips the search of 1,024 recent appends. | That was the top symbol of the network threads, with 5% of their own code's time at 1.1 million rows a second. |
| Versions of a snapshot share that list in chunks of 16. | Not measured; it was 2,048 atomic operations for each version, on every node and client. |

Together, with the choice of [fast leaders](append-latency.md#on-120-machines) and beside 60,000 queries a second, a split takes 8 ms in place of 41, nodes make 13 to 28 fetches a second
in place of 126, and a scan waits 0.07 to 0.18 ms for rows in place of 1.7. At 1.1 and 5 million rows a second there are still 280 and 430 fetches a second, and
scans wait 3 to 4 ms. A second forwarder gets 10 to 15% of the parts there, so the feed sends 189 and 832 MB/s. With the replicas of blocks and merges, that is about 3 times the Arrow input.

Splitting on a follower was not built: it adds a hop to the rows' path, and the leader's CPU time was not the cause.

## The cost of upkeep

[A later design](index-upkeep.md) replaced the one measured here. The goal is 1 µs of node CPU time a row for two indexes with two copies, and it is not met. On 120 machines that were offered 5 million rows a second, the threads that
split, flush, merge and move partitions took **3.2 µs** a row with 1,634 copies, against 6.2 µs with 1,178. That is one run each, on other machines, and also has the faster
float encoding. The servers wrote 22 bytes for each compressed byte appended, against 20, with the balancer's copies.

On the oversubscribed machine, all node threads together took 4.2 and 4.7 µs a row before, and 5.4 and 5.9 after. The later build made more second copies during the
trials, so those runs compare nothing. Their profiles are flat:

| Share of node CPU time, appends of 45,600 rows | Before | After |
|---|---|---|
| Flushes and small merges | 30% | 21% |
| Splits, fetches and adding to tails | 25% | 20% |
| Network threads | 26% | 33% |

A tail that fills quickly now grows to 4 MiB, which saves each row one of three or four encodings, and joins its slices by ranges. At first such a tail stayed in memory once
appends stopped, so it grows for at most 5 s. Sorts compare one word for each row; the ties of a key with many rows still cost as much as the rest of the sort.

What stands in the way: each of four copies orders and encodes a row two or three times, and only one encoding would fit in its 250 ns. Second copies could take the first's
segments instead. Likewise three replicas write each container row twice, which is 6 of the 8 bytes that may be written for each byte appended.

## The cliffs on a quiet machine

One run on 12 cores of their own, with 12 nodes. No query failed, and the checked answers were right.

| Load | Queries' p99, ms | Appends' p99, ms |
|---|---|---|
| One append of 10 million rows, which took 9 s | 8 before; 9 in the 5 s after its commit | |
| 1, 3 and 10 times 23 MB/s, with two indexes | 10; 10; 23 | 18; 25; 103 |
