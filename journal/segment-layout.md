# Segments on disk, and sharing the disk

## Problem

With empty caches, a lookup took 29 reads and 188 kB, and a region query 94 reads and 1,960 kB (6 nodes, 180 million rows). A lookup opened
every segment, each block took four dependent reads, and each column of each zone one more. Beside a scan of nine columns, 500 queries a second
fell to 36 to 133.

## Layout

| Option | Verdict |
|---|---|
| Blocks of 100 kB, each read whole | One read, but 16 million descriptors in the memory of a node with 2 TB |
| Permute the bytes in the file, behind `BlockSource` | No change of the block format. But the map of chunks is 0.2% of the data, and the chunk cache's unit, 16 kB of one column, would become up to 128 reads. |
| **Stripes in the block format** | Chosen. A directory lists one offset for each stripe, and a cached unit never crosses one. |

Directories are about 2% of the data, too much to keep, so a cold block costs one read for them and one for each run of stripes. Only block bounds
and key filters stay in memory. A filter for each block, and not for each segment, needs no count of keys in advance, and is computed the same
way for a block that is copied from another node.

6 nodes, 20 million rows in 10 days, restarted, with the page cache emptied before each of 10 queries; reads as the kernel's `blkio` controller counts them:

| | Reads | kB |
|---|---|---|
| Lookup | 2 each | 41 to 82 |
| Region of a day | Mean 9.9; 5 to 22 | 283 to 602 |
| Aggregate of a week | Mean 28 | 537 to 2,462 |

The table is smaller than that of the first figures, which were not repeated on it. A list of 1,000 keys scanned 1,680 rows for each, against about
1,400 in segments for one key, and 45,000 before on 60 million rows.

## The order of an index for ranges

On 90 million rows in 45 days, a region query with empty caches took 25 reads, and scanned 23,000 to 55,000 rows for 3,000. Figures from here on are of
`bench/measure_cold_data.py` with 6 nodes and 2 million rows a day, one run each, on a machine with a load average of 50 to 90. Counts are reliable there, and times are not.

| Cause | Change |
|---|---|
| An index's sample queries had the real ones' widths in ranks, at a random position on each axis. A square became any rectangle. | A window of numbers keeps its width. |
| Regions are small where rows are dense. The tree's cost model put the wide ones there too, and so split by time, which scatters a query's zones. | The tree splits only the axes. Each leaf is sorted by time, and is long enough for a zone to span 60% of a query's period. That needs no size of a query. |
| Concurrent write streams make a day overlap three slices of a build, and no merge could exceed the memory or 32 MiB. | Merges of any size, up to half of a partition |

A model in NumPy, of 5 days in one segment and 200 queries, gave the leaf's length. Reads include 2 for the blocks' directories.

| Rows of a zone; zones of a leaf | Rows scanned | Reads, if gaps of 32 kB are read | kB | Reads with gaps of 128 kB | kB |
|---|---|---|---|---|---|
| 1,024; 4 | 14,000 | 8.2 | 271 | 5.2 | 445 |
| **1,024; 8** | 13,000 | 7.7 | 182 | 5.1 | 397 |
| 1,024; 16 | 14,800 | 6.1 | 208 | 6.1 | 208 |
| 512; 16 | 10,400 | 7.8 | 146 | 5.2 | 378 |

Longer gaps would only trade requests for bytes, of which a cloud volume has as few.

| Build | Days | Lookup: mean reads; most | Region: mean reads; most | Region: kB |
|---|---|---|---|---|
| Before, possibly with merges running | 45 | 4.0; 7 | 25.4; 45 | 906 |
| The new order and widths, segments up to a 16th of a partition | 15 | 2.9; 6 | 11.9; 18, of only 7 queries | 559 |
| Segments up to a quarter | 30 | 2.2; 6 | 19.7; 46 | 806 |
| The same table after more appends, with segments up to half | 30 | 4.4; 8 | 10.8; 24 | 444 |

A quarter changed nothing, because a merge needs inputs of at most a quarter of its limit, and the slices were larger. The widths and the order were not measured apart.
The worst queries cross partitions, and the segments of each. Why most lookups of the last row took 2 more reads was not traced.

| Option for a k-d merge beyond the memory | Verdict |
|---|---|
| Route all rows to a temporary file for each leaf | One more write of every row |
| Choose each leaf's zones by their bounds | Bounds and split points compare nulls, NaN and large integers differently, so a row could be lost. |
| **One pass over the key columns lists each leaf's zones** | Chosen: `ordered_merge.rs`. It also joins the runs of a slice whose containers exceed the memory. |

## Waiting for the disk

| Option | Verdict |
|---|---|
| A page fails at its first miss, and runs again once its reads have arrived | Every wait still needs a thread, or io_uring, and container scans would need the same. |
| More scan threads | Cached pages would then queue in the kernel, and not in the fair queue. |
| **A thread that waits for the disk gives up its slot in the pool** | Chosen. The pool starts another, up to a limit by memory. |

Submitting all of a query's reads needs a pass that prunes every block first. It runs only if one of the query's segments waited for the disk at its last scan.
This disk answers in 80 µs, so the gain of either is not measured.

A trace also showed reads that no query needed. Each review sampled 1,024 zones of every hot partition, for 1.3 to 1.9 s, to look for a split that it had
just failed to find. A copy now keeps its sample. Merges read each chunk of a stripe by itself, so ranges are now sorted before they are joined.

## Many blocks

A segment's blocks were pruned by flat arrays, in a cache of 524,288 blocks, where a full node has about a million. They now have a tree of bounds, and a key's
blocks come from the key directory. `restow-bench sizing full-partition` gives two partitions 75,000 blocks of 16 rows each. In two runs:

| | 75,000 blocks | Few blocks, with a tenth or a hundredth of the rows |
|---|---|---|
| The node's CPU time for a lookup; for a range | 172 to 195; 115 to 161 µs | 97 to 145; 76 to 89 µs |
| A restart; the heap | 1.0 to 1.3 s; 160 MB | 0.1 to 0.4 s; 27 to 48 MB |

The earlier build was not measured with that many. A failed read used to make a node read all of each other partition in the request, and of the same one if two queries had failed.
That now needs a corruption which no read has reported.

These are still linear:

- A corrupt block discards its segment, which can be half of a partition.
- A listing of a donor has all the descriptors of at least one segment in one message, whose limit is 64 MiB.
- Each new version of an open container builds its manifest and that manifest's summary, at about 2,750 blocks for 22 GB.

## Reads of queries before other reads

| Option | Verdict |
|---|---|
| `ioprio_set` | Only BFQ and mq-deadline use it, and no throttle of a cgroup or a cloud volume does. |
| A queue with priorities and a fixed depth | A throttle admits a burst at full speed and then stalls everyone, whatever the depth. |
| A configured rate | Nobody would set it. |
| **Background threads pace themselves by the latency of queries' reads** | Chosen: `read_scheduler.rs`. |

`RWF_NOWAIT` tells a read of the page cache from one of the disk without another system call, so cached workloads are never paced, and the wait for
a core is mostly not taken for the disk's. It needs a zeroed buffer, which the read before did not. Writes are not paced.

With 224 MiB and 3,000 reads a second for each node, at 500 queries a second:

| | Before, 1.2 GB a node | After, 0.8 GB a node |
|---|---|---|
| p99 without; beside scans of nine columns | 21; 15 ms | 9; 16 ms |
| Writes with; without organizing | 1.8 MB/s; not measured | 1.7; 1.1 MB/s |

In a closed loop, both limited and cached nodes had one trial of two with writes of 8 MB/s. That is not traced.

Nodes were then killed in turn, every 35 s, so each loss met the rebuilds of the previous one. Four kills failed no query, with p99s of 13 to 223 ms. After the fifth, queries of
old rows read containers beside paced rebuilds: one timed out, and the p99 was 5.9 s. A node's peak was then 281 MB, over its limit of 268, which ended the run.
The index space holds second copies of only the newer days, so a lost primary costs a pass over the old containers.

On 21 million rows, the new order scans 15,500 rows for a region of 3,000, from 22,300, and 62,700 for an aggregate of a week, from 66,700.

## An index that was not learned

A script that loads 96 containers at once and then waits for an index on `lat` never got one. The advisor had created it on `ts`, `lat` and `lon`, so all new rows went to the newest cells.
A time is recognized by its rank correlation with the row ids, and concurrent appends through several write streams commit in any order. It now also counts as one if 70% of the steps between
the sample's points are short and go one way. A rule by the column's type would miss times and sequence numbers in integers, and one by the containers' bounds would exclude a routing key.

With 45 million rows the script then finished. Each node had 0.63 GB, and the load average was 90, so the rates are mostly noise: the mix had 3,556 queries a second cached, 3,827 with 224 MiB, and 1,381 with 3,000
reads a second too, of which it used 333. The p99s were 36, 30 and 114 ms. The full size followed [on quiet cores](#a-tenth-of-the-data-in-memory).

## Losing nodes with cold disks

Secondary copies hold about a third of the days, so without a node its primaries' old rows are read from the containers. The balancer replaced that node after 3 s, and its successors then made passes over
the same disks. A node that returned had lost its copies, so each further kill met more unfinished primaries. Such a primary now stays ten times as long, up to a minute. Small nodes also keep 64 MiB of
headroom in place of 38.

| 6 nodes of 0.76 GB, 500 queries a second, each killed in turn | Failed | Worst p99 of 6 s for each kill | Peak memory |
|---|---|---|---|
| Before: four kills, beside a test suite on the same cores | 2 | 5.4, 3.4, 4.1, 3.4 s | 92% of the limit |
| After both changes: six kills | 0 | 2.7 s, then 19 to 48 ms | 79% |

The two runs had different neighbours, and the changes were not run apart.

**A node that stays down can still fail queries.** Three runs left one down for about a minute:

| Run | Failed, of about 30,000 | Peak memory | Notes |
|---|---|---|---|
| 1 | 128 | 85% | All in the 5 s in which its primaries were replaced. The errors were not kept, and the cause is not traced. |
| 2 | 0 | 75% | Almost no page was rebuilt. |
| 3 | 592, the first a timeout | 104% | A compiler and tests had the same cores. The failures began before the replacement, and none was a lookup. |

Scans of the containers in place of a lost copy run at nice 15, two requests at a time, with paced reads. That protects the other queries, and makes these miss 10 s on busy cores. What holds the memory was not profiled.

With empty caches, 14 region queries took 9.4 reads on average: 12 took at most 12, one 15 and one 28. The number follows the partitions, segments and leaves that a square overlaps, each of which costs a read
of a directory or of a run. By the model above, reading gaps of 128 kB would save a third of the reads for twice the bytes, which a disk of 3,000 IOPS and 125 MB/s delivers later. So **the worst case stays over 12**.

## A tenth of the data in memory

That script, which is not in this repository, ran once at commit `23305401` with 180 million rows: 6 nodes of 2.23 GB, 32 concurrent queries, and trials of 3 s. The nodes and the generator had 8 cores, and other benchmarks
used the other cores and the disk. No query failed, and no answer was wrong.

| Queries/s; p99, ms | 16 GiB for all nodes | 224 MiB each | And 3,000 reads a second |
|---|---|---|---|
| The mix | 2,667; 50 | 4,946; 19 | 3,475; 25 |
| Regions | 3,791; 28 | 6,231; 11 | 5,557; 15 |
| Lookups | 6,372; 15 | 7,731; 12 | 8,782; 8 |
| Aggregates | 2,850; 39 | 2,956; 34 | 1,599; 115 |
| Programs | 4,709; 20 | 5,511; 16 | 5,509; 15 |

The aim is two thirds of the cached rate at a p99 of 100 ms. The mix has 130% of the first column's rate, but that column is a poor baseline: it came right after the builds, still read the disk once for each query, and is
slower than the second. Against the second, it has 70%, so the aim holds narrowly at best, and a fully cached rate above 5,200 would miss it. The disk is the limit: the mix takes 2,435 of the 3,000
reads, and aggregates alone take 2,902, at 11 reads each.
