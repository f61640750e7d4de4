# Write streams that follow the load

## Problem

A default table had one write stream. On 120 two-core machines a billion rows loaded in 1,354 s with 91% of the cores idle, and one
stream took at most 1.2 million rows a second. Past that, appends took up to 68 s and 272,027 attempts failed in a minute. A seal also cost
the next append a placement and an election, and every running append a second upload.

## Which container takes an append

| Option | Verdict |
|---|---|
| Any open container, and the table log rejects a duplicate id at publication | Not built. It needs no ranges, and balances best. But a recovered log cannot tell which of two copies was acknowledged, so it could cut the wrong container; each race of two consumers would seal a container; and the appends of one key lose their order. |
| Routing keys chosen by producers | Stays as `write_streams = N`. A default cannot depend on it. |
| **Streams own hash ranges** | Chosen. A key has one open container at a time, so the argument for I6 is that of a fixed stream. |

Ranges are the nodes of a binary tree, so a range is one number and fits the existing `stream` field. Predecessors need no list: they are the
earlier containers whose ranges overlap. Splits are by powers of two, up to 64 ways in one command.

## Placing successors early

| Option | Verdict |
|---|---|
| A `Pending` entry in the table's snapshot, with its range and predecessors | Not built. Every reader would have to skip it, it leaves holes in `RowIdSet`, and its range must be known when it is placed. |
| **A queue of placed containers without a range, outside the snapshot** | Chosen. Any seal takes the first. They open in the order of their ids, so `_row_id` still increases for each key. |

A pending container usually shares its predecessor's nodes, so an early seal also seals a successor that has most of the failed ones. Only a
stream above 1 MB/s gets pending containers. Tables with several fixed streams get none, because their recovery finds streams by predecessor.

## Sealing for a split or a merge

The seal is the table log's, at the published version, as in [early seals](early-seals.md). So one command can seal 64 containers, and the
container's state machine needed no change. A drain before it keeps the seal from discarding work; safety does not depend on it. A planned split
first waits one review for a natural seal, so a table with small containers splits for free.

## When to split

Container leaders report bytes, and the time that appends spend queued and admitted. A rate alone fails where one append fills a container: the stream
then takes 14 MB/s on any hardware, limited by latency. A queue alone fails with a slow disk, one hot key or a sequential writer, where more
streams only cost order and time bounds. So a split needs a rate of 2 MB/s, concurrency and two keys, and then follows the larger of both signals.

## What the model check found

`restow-state/tests/state/streams.rs` runs the real state machines: 19,035 states for two attempts of one append and 26,620 for two consumers, with
three splits, merges, early seals or forced recoveries, and 300 random histories of 48 appends. Each of four rules, left out, gives a counterexample.

Its first run found a duplicate that fixed streams had too. A container commits an append and is sealed early; the retry passes its id check in the
successor; the table log is recovered by force, loses the seal and adopts the first commit; the retry commits. A recovery now outdates every id check
when it reads a container.

It also showed that a lost seal can leave a gap before a source's first acknowledged batch, if two consumers begin the source at different offsets. Cutting
at every gap could cut acknowledged rows, since a lost container leaves one too. So an append records whether it began its source, which proves that no
earlier container had published any of it, and a recovery cuts there. The model now lets consumers begin anywhere.

## Source offsets

| Option | Verdict |
|---|---|
| Derive the commit id from the source and the start offset | Not built. The existing rules would then cover recoveries, but an id of the user's could be reused with other rows. |
| Each publication has all sources of its container | 30 KB for 1,000 partitions, in every delta to every client. |
| **A publication carries the ranges since its base, and the table log takes them out** | Chosen. A rewind, a fork and an adoption all pass a publication, so they carry offsets with no message of their own. |

The Kafka consumer writes rejected messages first, to a second table. That table's offsets count its rows and are not Kafka's: whether a date is
ambiguous depends on its batch, so after a crash a message can be rejected below the last rejected offset. The consumer uses `poll`, because one
`consume` can return messages from before and after a rebalance, which would skip offsets.

## Admission and backpressure

An upload used to open while its first block was encoded, so the leader guessed its size, and admitted one more than fitted. It now opens after
the encoding and states its size. The leader also bounds the admitted bytes, so that overload queues before any block is sent.

Waiting alone does not recover: 60 s at three times the capacity leave 120 s of backlog. A timeout short enough to bound that would fail every
loader with a large pool. The client instead tells the two apart by growth, and rejects new appends only while its backlog is both slow and growing.
A pool that is still filling looks like growth, hence the minimum of 64.

## Many files in one command

The ids `ID/0`, `ID/1`, ... are safe beside a concurrent run only if they commit in order. So uploads run ahead and commits stay sequential. With
containers as small as the files, an early upload is lost to the seal, so the number of early uploads halves whenever that happens.

## Measurements

On 120 two-core machines, the scale benchmark loaded a billion rows into a table with default streams in 28 s, or 36 million rows a second, in
one run with appends of 250,000 rows. It took 1,354 s before, with one stream and a loader that took turns; the limit is about 10 s. In that run a
leader spent 9 ms splitting each small append for two global indexes, so a stream of such a table now splits at half the rate. That is not measured.

Eight node processes and a Python client on 12 cores of a machine that other work kept twice oversubscribed, in the development profile.

| 24 threads append 250,000 rows (3.8 MB) each, with `container_rows` 250,000 | Million rows a second | p50; p99, s | Bytes uploaded per byte stored |
|---|---|---|---|
| `write_streams = 1`, two runs of 5 s | 2.4, 3.6 | 1.2 to 1.5; 4.8 to 6.4 | 1.000 |
| Default, one run of 8 s | 6.8, and 8 to 10 from its fifth second, with 8 streams | 0.7; 2.9 | 1.000 |

| One writer of 5,000 rows, with a seal every 20 appends | Median of the append after a seal, over that of the others |
|---|---|
| Without pending containers (`write_streams = 2`), three runs | 4.0 to 4.4, which is 41 to 51 ms more |
| With them, 16 runs | 0.9 to 1.5, mostly about 1.1 |

One further run of each table stalled, for 24 s and 40 s, while the machine was out of memory and killing other processes. Neither recurred in 110
more seals with a probe for stalls of the machine, but neither was traced.

The batching of a node's calls to the table log has no measurement of its own. It changes nothing until a third call is due while two are in flight.

## Next steps

- Measure three times the capacity on 120 machines; [the row feed](row-feed.md#at-three-times-the-capacity) has it for one. [Small appends](append-latency.md#on-120-machines) were measured up to 5 million rows a second.
- Streams are chosen by hash, so large appends collide: with as many in flight as streams, about a third of the streams are idle.
- A merge leaves each idle stream's container sealed and possibly empty, and unused pending containers stay until later seals open them. Nothing removes
  an empty container but retention.
