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

A query's blocks are still read in turn, on its scan thread. Submitting them together needs a pass that prunes all blocks first, which cached
queries must not pay for.

## Reads of queries before other reads

| Option | Verdict |
|---|---|
| `ioprio_set` | Only BFQ and mq-deadline use it, and no throttle of a cgroup or a cloud volume does. |
| A queue with priorities and a fixed depth | A throttle admits a burst at full speed and then stalls everyone, whatever the depth. |
| A configured rate | Nobody would set it. |
| **Background threads pace themselves by the latency of queries' reads** | Chosen: `read_scheduler.rs`. |

`RWF_NOWAIT` tells a read of the page cache from one of the disk without another system call, so cached workloads are never paced, and the wait for
a core is mostly not taken for the disk's. It needs a zeroed buffer, which the read before did not. Writes are not paced.

Only unit tests cover the pacing. Its effect on a throttled disk has not been measured.
