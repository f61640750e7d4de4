# The container file and the write path

## Problem

A follower may acknowledge a log entry only when it holds the entry's blocks durably (I1), and blocks are staged
before any entry names them. So the file must find a staged block after a crash without help from the Raft log. A
small append already waits for three syncs in sequence (block, container log, table log), and the file should add
no more.

## Finding staged blocks

| Option | Syncs per block | Verdict |
|---|---|---|
| One file per block | 2 (file and directory) | Rejected: thousands of files and descriptors per container, and no single file to copy or inspect. |
| Rewrite the extent table for each block | 2 | Rejected: the cost grows with the container. |
| A header before each block, found by scanning | 1 | Rejected: with reused extents, recovery must scan all free space, and a client's bytes could imitate a header. |
| A journal record, synced after its block | 2 | Measured below. |
| A journal record in the same sync as its block | 1 | Chosen. |

One sync does not order the record after the block, so a crash can keep a record and lose its block. Each record
carries the number of records that were already durable, and recovery checks the checksums of only the blocks after
that point. A gap before that point is damage and not a crash; recovery then checks every block, because a lost
record may have freed an extent that was reused.

Three details came from reasoning about a second crash:

- Recovery starts a new generation with a new random journal seed. Otherwise a record that it rejected, or one left
  in a reused extent, could become valid later.
- After a process crash, what recovery reads may be only in the page cache. It syncs before it reuses any space.
- An extent is reused only after the record that frees it is durable.

The crash test stops a seeded workload at every write and sync, and keeps each unsynced sector with probability 0,
0.5, 0.9 and 1. It found no bug. It does fail with either of two injected ones: trusting the last batch of records
without checksums, and erasing an extent before its free is durable.

## Reads

Reads use `pread` and take no lock. A reader checks the block's freed flag after the read: the flag is set before
the extent is erased, so a clear flag proves that the bytes were the block's. A lock per block would make garbage
collection wait for readers. `mmap` would save a copy, but needs `unsafe` and turns an I/O error or a truncation into
SIGBUS; it was not tried. Ranges within 4 KiB of each other share one system call. That threshold is an estimate.

## Space

Hole punching returns space without copying anything. Moving blocks down would also shrink the apparent size, but
writes most of a container a second time after each full rewrite, so it was not built. A wrong guess: that lowest-offset
allocation would let truncation work by itself. The checkpoint that precedes a free is written while the garbage
still fills the file, so it lands at the end. A file with 931 MB live kept an apparent size of 2.3 GB after an
abandoned upload and a repeated one were freed. Trailing metadata is now rewritten after a free.

## Measurements

`measure_writes` (see docs/appends.md), release build, three nodes on one ext4 virtual disk of a 32-core AMD EPYC.
Other builds kept the load average at 40 to 127, and a plain 250 KB write with `fdatasync` took 2.8 ms at the median
and 8.8 ms at p99. The variants ran alternately, three times each; cells list every run. Differences under about
1.5 times are within the noise.

| Variant | Bulk append, MB/s (median of 3 in each run) | 10,000 rows, p50 ms | 10,000 rows, p99 ms | 40 rewriters, commits/s | Append p99 beside them, ms |
|---|---|---|---|---|---|
| As built | 1,636; 2,724; 3,229 | 10.6; 12.4; 6.7 | 24.4; 23.4; 17.8 | 520; 333; 582 | 63; 75; 50 |
| No push: followers fetch when the entry arrives | 1,036; 1,284; 1,302 | 13.4; 16.1; 7.0 | 27.7; 26.7; 24.9 | 177; 178; 321 | 393; 224; 177 |
| Block and record in separate syncs | 1,768; 1,393; 2,390 | 14.3; 18.1; 12.0 | 29.7; 30.3; 27.9 | 199; 249; 562 | 91; 135; 70 |
| Verification at normal thread priority | 1,668; 2,247; 2,034 | 11.3; 11.4; 11.6 | 21.6; 20.4; 32.4 | 277; 261; 469 | 101; 126; 120 |

- Pushing matters most. Without it, an append's entry waits in the log behind every reorganization whose blocks the
  follower has yet to fetch.
- The single sync was faster for these small appends in every pair of runs, by 4 to 6 ms on this busy disk.
- Lowering the priority of verification threads by 5 reduced append p99 beside the rewriters in every pair of runs.
- An append beside 40 rewriters is still about three times slower at p99 than alone. They saturate the cores and the
  one disk that all three replicas share, and an append's sync also flushes their staged blocks, since the file is
  the same. The first measurement was worse, 49 ms at p50, when the appender shared its async runtime with the
  rewriters; a memory file system still gave 29 ms, which pointed at the benchmark and not at the disk.

A 931 MB append whose leader was killed after 400 MB committed once on the next leader. The client's peak resident
memory was 372 MB, and the surviving nodes' 158 and 176 MB.

## Results of release 0.1.0: one large append

```sh
cargo build --release -p restow-cli
cargo run --release -p restow-testkit --example measure_writes -- target/release/restow
```

Three nodes and the clients shared one virtual disk and a 32-core AMD EPYC that other jobs kept at a load average
of 40 or more. The ranges cover three runs.

| Workload | Result |
|---|---|
| One append of 10 million telemetry rows from memory | 1,150 to 3,250 MB/s of Arrow |

Appends of 10,000 rows take 9 ms, and 12 to 19 ms at p99; see [the earlier figures](earlier-figures.md#release-010).
