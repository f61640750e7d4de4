# Append latency beside other work

## Problem

Appends had their own threads at nice 0, and scans ran at nice 10. Yet append p99 rose 2 to 3 times under 3,000 filters, and
4 to 10 times beside 40 splitting clients.

## Where an append waited

Timestamps at each stage, beside the split herd on 8 shared cores, in ms (median / 97th percentile):

| Stage | Idle | Beside the herd | The same, with the data in memory |
|---|---|---|---|
| Version read | 1.3 / 1.5 | 2.3 / 13 | 3.6 / 13 |
| Open the upload | 0.4 / 0.5 | 0.7 / 6.9 | 0.8 / 7.4 |
| Write and sync the block | 1.0 / 1.6 | 4.3 / 19 | 0.0 / 0.6 |
| Push it to a follower | 1.6 / 2.4 | 8.7 / 29 | 1.5 / 9.8 |
| Propose | 1.4 / 1.7 | 5.6 / 15 | 2.4 / 9.9 |
| Publish | 1.4 / 2.1 | 6.5 / 17 | 3.8 / 16 |
| The whole append, p99 | 13 | 56 | 55 |

Wrong guess: that the disk was the cause. Stages that touch no disk grew as much, and data in memory left the p99 as it
was. Each stage wakes several threads, and each wake-up waited for a core. Linux's scheduler lets a running thread finish
its slice of about 3 ms, whatever the nice values, unless the waking thread has a shorter slice.

## Options

Set from outside with `sched_setattr`, one run of 3 s each beside the split herd, with the data in memory:

| Rewrites, verification and raw reads | The nodes' network, consensus and append threads | Append p50, p99 (ms); idle 6, 9 |
|---|---|---|
| nice 10 | default | 20, 55 |
| nice 19, slices of 0.1 and 0.5 ms | default | 13, 45 and 12, 59 |
| nice 19, a slice of 100 ms (on disk) | default | 27, 128 |
| nice 10, a slice of 0.1 ms | 0.1 ms | 13, 37 |
| nice 19 | 0.1 ms | 8.1, 17 |
| `SCHED_IDLE` | default | 7.6, 22 |

`SCHED_IDLE` and nice 19 would nearly stop scans and rewrites beside any busy program, and a thread cannot leave either.
So the threads that appends need get a slice of 0.3 ms, which takes nothing from anyone's share. Rewrites beyond half of
the cores run at nice 15, because 40 threads at nice 10 outweigh four at nice 0. Local filtering moved from nice 0 to 10.

On 8 cores of an otherwise idle machine, three alternating runs of 4 s, all these changes together:

| p99 over idle | Before | After |
|---|---|---|
| 300 filters | 2.4, 2.1, 1.9 | 1.4, 1.4, 1.9 |
| 3,000 filters | 2.5, 2.3, 2.5 | 1.6, 1.9, 2.1 |
| 3,000 slow programs | 1.7, 1.7, 2.6 | 1.8, 2.3, 1.6 |
| The split herd | 9.2, 5.5, 5.3 | 4.0, 3.0, 3.6 |
| Another user's queries beside a flood | 3.3, 3.8, 5.2 | 2.7, 2.5, 2.2 |
| The flood's own queries a second | 16,028, 14,629, 15,256 | 13,662, 13,256, 14,364 |

The last row suggested a cost of 10%. To isolate the slice, it was switched every 0.28 s within one saturated run of the
main job: throughput with it was 1.05 times that without. The flood's loss is not explained. It also came with a second
light thread, and with counting a user as light by its recent pages, since a flood can wait outside the node's queues.

Planning a reorganization ran at nice 0, and now runs on the rewrite threads. Nice 19 for the surplus rewrites gained nothing
(4.4 against 3.9 times idle). On the busy machine, 3,000 filters sometimes gave 4 to 15 times. A trace of context switches caught
only a run of 2.3 times. In it a preempted thread waited at most 6 ms in a node, and 16 ms in the client.

## A disk budget

An append's sync writes every dirty page of its file, and its push shared a connection with 24 MiB blocks. Appends now have
their own connection between nodes, and while a node takes appends, other blocks may have 2 MiB unsynced. With that bound,
append p99 beside the herd was 56 ms at 54 splits a second; without it, 131 ms at 65. That is one run each.

`sync_file_range` would be cheaper than a sync per piece, but it consumes the write error that the next sync must report.
The writes stay at nice 0, because they hold the file's locks.

## Measured again

After many other changes, on 8 cores of a quiet machine, 3,000 filters gave 3.7, 7.1 and 3.6 times the idle p99. With more than 16 readers
the table log sends clients to relays, the appender too, and a relay pauses three times as long as its last read took. So the appender's version
read waited for the queries' pacing. An append now reads from the leader. The next runs gave 1.5, 1.7 and 1.5 times. They also had a change that
sends no hedges or pings for uniformly slow reads, and the fix below, so the gain of each alone is unknown.

A thread inherits its creator's nice value. A merge at nice 10 stores its blocks through the pool that appends use, so it could start
a thread that then served appends at nice 10. That was found by reading. Such threads now start from the runtime.

The flood and the herd did not improve. Priorities were set from the environment, with the data in memory unless stated:

| Setting | Flood of 300: p99 over alone | Its queries a second | Herd: append p99 over idle | Its splits a second |
|---|---|---|---|---|
| Default | 2.9, 3.4, 3.0 | 10,500 to 14,500 | 3.8, 2.8, 2.7, 5.8 | 58 to 78 |
| The measuring client has the short slice too | 2.1, 1.7, 2.0 | 10,300 to 13,200 | 4.9, 6.7, 4.9, 3.1 | 58 to 77 |
| That, and a slice of 0.5 ms at nice 10 and 15 | 1.8, 1.6, 2.0 | 8,600 to 9,400 | 3.1, 6.5, 11.1 | 63 to 79 |
| The short slice, and `SCHED_IDLE` in place of nice 10 (and 15, for the herd) | 1.2, 1.0, 1.0 | 7,500 to 9,900 | 3.0, 4.6, 2.3; on a disk 1.8, 1.9 | 53 to 61 |
| `SCHED_IDLE` in place of nice 15 only | | | 1.7, 2.5, 2.6, 2.7 | 57 to 67 |
| Three threads in the load generator instead of eight | 2.2, 2.7, 2.7 | 11,300 to 16,000 | | |

So the flood's miss on shared cores is the wait of the measuring client's own threads, which a library cannot reschedule for an
application. Only `SCHED_IDLE` met both targets. It costs about a quarter of the throughput, and would starve long scans beside short ones,
so it was not taken. A limit on a process's rewrites was not tried, since 40 real clients are 40 processes. The herd's cause on dedicated cores
was not found.

The p99 after a node's death was 0.50, 1.03 and 1.52 s before these changes, and 0.40 to 0.74 s in six failures after. No change was aimed at it. The
hedges are the likely cause, but one of the two later runs also had a lower peak rate.

## Yielding

Timestamps beside the herd, with a core for each node and the data in memory, showed medians near their idle values and a tail of
about 4 ms in most stages, such as validating a block (0.6 ms at the median, 3.7 ms at the 98th percentile). That is the kernel's
timer tick. Linux gives a thread at nice 10 its share also while a thread at nice 0 is runnable, and does not take the core back before the next
tick or wake-up. So I made threads of low priority call `sched_yield` every 0.2 ms, between chunks, zones and jobs.

One run of 5 s each, on 8 cores of a busy machine. The idle p99 was 4 to 9 ms.

| Append p50, p99 in ms; splits a second | A core per node, in memory | Shared cores, in memory | Shared cores, on a disk |
|---|---|---|---|
| Before | 7.5, 38; 57 | 5.1, 16; 96 | 8.3, 27; 81 |
| Yielding | 3.1, 11; 55 | 4.5, 12; 86 | |
| Yielding, with a slice of 0.4 ms | 3.5, 22; 46 | | |
| Yielding, and at most four surplus rewrites per process | 3.4, 9.5; 57 | 5.3, 11; 79 | 6.1, 16; 89 |
| That, and one block of a reorganization staged at a time | 3.3, 10; 66 | | 6.3, 13; 90 |
| That, and none staged while an append is open | 2.9, 12; 72 | 4.3, 12; 94 | 5.6, 13; 88 |
| The last row without yielding | 4.5, 17; 99 | | |

The three limits added little to yielding, and the first would not apply to 40 separate processes. They were not taken.

The kernel charges a thread that yields for the rest of its slice. Beside a busy loop at nice 0, a thread at nice 10 got 10.7% of the
loop's CPU time without yielding, 1.5% with it, and 6.5% with a slice of 0.4 ms too. So the default slice protects appends
better, but only as nice 19 would, and the candidate had the short one. It still has a cost: beside 8 busy loops on 8 cores, a flood got
1,010 queries a second instead of 2,229.

In a trace of context switches with yielding, 99% of a verification thread's runs were under 0.5 ms. The nodes' network and disk
threads then waited mostly for each other, while they moved the reorganizations' blocks at nice 0, and for a kernel thread.

A trace of the flood on shared cores, before yielding, showed the measuring client's threads waiting 2.6 ms for a core at the 99th
percentile of their wake-ups, of which a query has five. Their long waits were behind the flood's own client threads (107 ms in 2 s),
scans at nice 10 (83 ms) and light scans (33 ms). The nodes' network threads also waited mostly behind the flood's client. Yielding
shortens only the second kind.

The candidate, in single runs on the busy machine:

| Scenario | With yielding |
|---|---|
| Herd on a disk, shared cores: append p99 over idle | 3.6, 3.9 |
| The same with a core per node | 20 ms, against a disturbed idle p99 of 41 ms (usually 10) |
| Flood on shared cores: p99 over alone, beside 300 and 3,000 queries | 1.9, 1.7 and 2.8, 2.7 |
| Main job at 6,000 queries a second: p99 | 11, 4.5, 5.3 ms, against 11, 9.0, 8.2 without |
| Self-organization of 20 million rows | 10 to 14 s, as without |
| One of five one-core nodes killed at 70% of the peak: p99 | **0.43 s, 1.24 s and 9,745 failed queries** at a peak of 7,061 a second; **failed queries in three of three** at a peak of 10,555 |
| The same without yielding, beside the second run | 0.55, 0.72 and 0.48 s at a peak of 7,990 |

**Yielding was not taken**, because of the node failures. The higher peak explains the second run but not the first. The likely cause
is that scans lose part of their share of a saturated core to the network and repair threads; that was not traced. The change is
[`experiments/yielding.patch`](../experiments/yielding.patch). Not tried: yielding only in rewrites and verification, or with nice 8 and 13 to
restore the share.

## Scheduling policies on Linux 7.3

Set from the environment, on 8 cores of a machine whose other cores were compiling. The idle append p99 ranged from 10 to 75 ms, so
only large differences count.

| Threads at nice 10 and 15 | Herd: append p99, ms | Flood of 300: the other user's p99, ms | The flood's queries a second |
|---|---|---|---|
| Default | 40, 35, 49, 43 | 12, 35, 12, 17 | 10,400, 7,000, 11,400, 7,600 |
| `SCHED_BATCH` | 29, 32, 54, 43 | 13, 44, 15, 13 | 11,500, 6,800, 10,000, 9,200 |
| A slice of 0.5 ms | 40 | 9.8 | 9,500 |
| Both | 55, 84, 136 | 12, 12, 11 | 8,700, 8,800, 7,900 |
| `SCHED_IDLE` | 28 | 6.1 | 7,000 |

None was taken. `SCHED_BATCH` changes nothing measurable, and with the short slice the herd is worse. `SCHED_IDLE` again meets the flood's
target, and costs a third of the throughput. Its weight is a twelfth of that of nice 15, which [already starves](fault-testing.md#starved-rewrites)
beside busy programs. The nodes' threads at nice 0 already have the short slice.

Under a flood or 3,000 filters, a client thread waits 0.3 to 0.4 ms for a core at each wake-up, and a node's network thread 0.1 ms. Both
wait under 0.01 ms when idle. The flooding clients take 29% of the cores at nice 0, which no node can lower.

Two runs of `hot-block` had an append p99 of about 130 ms, and two idle phases 71 and 346 ms. The last was traced, and had one `fdatasync` of
311 ms on a disk that other jobs used. The other three were not traced.

## What the herd runs at nice 0

Beside the herd on shared cores, threads at nice 0 used 43% of the cores, and waited about twice their CPU time for one. The network threads
had 70% of that. Each plan fetches the whole manifest, and then every quad-tree block in a round trip of its own, so the reads
grow with the square of the splits. With a core per node, the nodes' threads at nice 0 used half of their cores, and waited 1 to 2.4
times their CPU time. A block's sync there took 1.7 ms on average and up to 36 ms.

A cache of quad-tree blocks in each client, in alternating runs of 8 s:

| | Without | With |
|---|---|---|
| Splits a second | 85, 84, 88 | 122, 144, 145 |
| Append p50, ms | 7.5, 7.6, 7.1 | 23, 17, 19 |
| Append p99, ms | 367, 24, 19 | 350, 46, 52 |

Wrong guess: that fewer reads would relieve the appends. The herd is a closed loop, so it spent the gain on more manifests and commits,
and threads at nice 0 then used 52% of the cores. The cache was not taken, and is
[`experiments/quad-tree-cache.patch`](../experiments/quad-tree-cache.patch). Not tried: sending a manifest as the changes since the client's
last one, and encoding it at nice 10.

## On 120 machines

Beside 60,000 queries a second, append p99 was 1.6 to 2.5 s, against 257 ms idle. The nodes' metrics gave three causes:

1. One leader had 35 to 60% of the appends' time in each 5 s. It was a saturated machine, or one whose host took half of its time. Containers move from machine to machine,
   so the p99 is that of the worst few.
2. [A late split](row-feed.md#late-splits) made all nodes fetch from that leader.
3. An append made three calls on two connections, each of which a producer opens anew for a new leader.

| Change | Its own gain |
|---|---|
| An append of one block of up to 1 MiB opens, stages and commits in one call. Anything unusual falls back to three, so admission, seals and failovers have one implementation. | Two round trips and one connection fewer; not isolated |
| After a term's first id check, the table log's leader answers without a read barrier, unless it finds the id or a fence has passed | Two hops fewer, beside the push of the block; not isolated |
| New containers avoid the nodes whose probes vary most | Not isolated. The slowest 1% still had one leader in 41 of 70 appends. |
| With several streams, a producer reads only its route, and not the changes of all streams | Not in the run below. The table log's leader had sent 17 MB/s at 5 million rows a second. |

Thread priorities were not changed. On the table log's leader, network threads waited for a core 2.6 times as long as they ran, but scans, builds and merges used about a tenth of its cores,
and the tunnel and the host far more.

One trial each, before and after, on other machines. The second build also has the shorter version reads and cheaper queries.

| Append p50; p99, ms | Before | After |
|---|---|---|
| No queries | 57; 257 | 41; 168 |
| 60,000 queries/s, for 20 s before and 120 s after | 119; 1,635 | 38; 259 |
| The same for 5 minutes; generators stalled in both | 100; 2,467 | 42; 750, and 161 in the median 5 s |
| 1.1 million rows/s beside 30,000 queries/s, from one stream | 89; 3,414 | 46; 1,234, and 166 to 566 after the first 5 s |
| 5 million rows/s beside 10,000 queries/s | 872; 3,097, with 3.7 million committed | 99; 872, with all committed for 25 s, and a query p99 of 165 |

| Mean ms at 60,000 queries/s | All | The slowest 1% |
|---|---|---|
| In the generator, before the call | 3.7 | 71 |
| Encoding; the rest of the version read | 1.7; 4.1 | 9; 16 |
| A new connection; the network | 4.7; 8.0 | 38; 65 |
| Staging; commit; publication | 11.7; 7.3; 8.2 | 83; 34; 61 |
| Seals and retries | 0.3 | 19 |

So the slowest appends are slow in every stage on one machine, and no stage is left to remove. Next:

- A leader that becomes slow after its placement should hand over. Probes once a second, seconds ahead, miss that.
- A step of load takes seconds to split the stream, and meanwhile one leader takes all.
- A producer could connect to the next container's leader ahead of the seal.
- Three times the capacity was not run on these machines.

## The first seconds of a load

On 120 machines the first 5 s of most trials had appends of 0.5 to 1.5 s, and those of the first build up to 4.2 s. With 12 local processes the slowest appends took 0.3 to 1.1 s, all
before any index existed, and 31 to 274 ms during the build itself. Wrong guess: the build. The slow ones spent their time in every stage on one leader, so I sampled the kernel
stacks of the nodes' blocked threads.

| Cause | Evidence | Change |
|---|---|---|
| A node moves its heap to huge pages when its caches first fill. Each `MADV_COLLAPSE` takes the address space's write lock, waits for a page fault of a preempted scan at nice 10, and blocks the faults of all other threads. | The top five stacks. In the worst second, 6.6 network threads of 10 nodes were blocked on average. | It collapses only while less than one thread waits for a core, and stops after one slow call. The append p99 of the first 5 s fell to 69 ms, from 286, 455, 817 and 1,119 ms; one run after, under varying load. |
| The table of file descriptors doubles as clients connect, and each doubling waits for an RCU grace period | `expand_files` under `accept` | The node grows it at its start. Not isolated. |
| A producer's first append read the whole container list, 7.5 MB for 5,000 containers, and so did each one that fell back from a single call after a pause | By reading | Appends read only the definition and the open containers, in every path. Producers also connect ahead to the next leaders. Not measured at full size. |
| A step of load waited 2.25 s for its split: a report, a review to plan, and another to seal | By reading | Each report can start a review, so it takes about 0.5 s. Not measured at full size. |

Keeping idle streams would avoid the step too. It was not done, since a later sequential writer would lose the order of its row ids.

## Small segments behind a hung merge

The test of a congested majority passed on a loaded machine and timed out on a quiet one, with 210 MiB in each of the two nodes whose writes hung. A segment
below 512 KiB stays in memory, so creating one needs no write. Only the merge of several then hung, and the backlog counted tails and prepared segments, but not these.
It now counts them beyond 4 MiB for each copy. With 16 MiB, the test took over 100 s.
