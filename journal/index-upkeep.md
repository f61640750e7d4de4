# The cost of keeping global indexes current

## Problem

On 120 machines, two indexes with two copies each took 3.2 µs of node CPU time for each appended row, and nodes wrote 22 bytes for each
compressed byte appended. The goals are 1 µs and 8 bytes. Each of the four copies ordered and encoded a row two or three times, and wrote each result.

## The floor

An appended telemetry row has 22.8 bytes in a block of 4,560 rows, and 16.4 in a large one. It has 14.5 bytes in the region index, and 8.6 in the lookup index.

| Bytes written for each byte appended | Appends of 4,560 rows | Appends that need no merge |
|---|---|---|
| Three replicas of the append | 3 | 3 |
| Their one merge into a large block | 2.2 | 0 |
| Four copies, written once | 2.0 | 2.8 |
| **Floor** | **7.2** | **5.8** |

So 8 allows almost no rewriting of index rows. For CPU time, ordering and encoding a row of 7 or 8 columns takes 220 to 400 ns on a busy machine, with a flat profile: no
function has more than 4%, apart from copying. Splitting takes 140 ns, and adding to a tail 35 ns for each copy. That leaves room for about three encodings in all.

## Options

| Option | Verdict |
|---|---|
| Keep the tail raw until it has a file's size, and encode once | Not built. 32 MiB for each of 14 copies is 11% of a node of 4 GB, and each query would test up to 600,000 rows. |
| Concatenate the flushed runs into a file, without a second encoding | Not built. A cold query would read eight times as many runs for ever. |
| **Flush into memory, and spill about eight such segments as one** | Chosen. Two encodings, one write. A restart fetches up to two minutes of rows again. |
| The primary pushes each output to the other copies | Not built. They have the same thresholds, so they would start the same job at the same moment. A fixed delay fails under load, just when repeated work hurts most. |
| **A secondary asks for the output when its own job is due** | Chosen. The call waits for the running job, or starts it, so the thresholds need not agree. |
| A cheaper encoding for buffered segments | Not built. Choosing dictionaries, deltas and patches is about a third of a flush, but a lookup row would grow by about half. |

An adoption never changes a copy's coverage, so fills, slices and expiry need no rule for it. A segment that it divides is rewritten without those rows, which aligns the
two copies. Purges need one: the other copy may not have purged yet. So the receiver reads the version, rejects a segment with a purged row, and installs
it only if no purge has begun since.

The replicated state sorts a partition's nodes, so copies that are created together always have the least node as their primary. With the jobs there, the first of 12 nodes
did twice the mean and the last nothing. They are now spread by the partition's id.

The k-d order now splits stably, with a pivot from a sample, in points of 16 bytes. Short keys are sorted by radix. A merge decodes straight into one array for each
column, and a block's statistics come from its zones. These were not timed one by one.

## Where the time goes

12 node processes of 1 GiB on 8 cores of a busy machine, with `restow-bench scale` at 1.1 million rows a second for 30 s, in appends of 18,240 rows. One run each. The region index had
about 1.1 copies and the other 2, so adoption could save only one of three copies' work.

| Threads, ns a row | Before | After |
|---|---|---|
| Flushes, spills and merges | 2,037 | 1,163 |
| Adding to tails | 198 | 134 |
| Splitting | 183 | 141 |
| **Index threads** | **2,418** | **1,438** |
| Network, with the containers' traffic and 100 queries a second | 1,191 | 1,109 |
| Validation, merges, disks and Raft of the containers | 799 | 757 |
| All, with threads that have ended | 5,424 | 3,681 |

Secondaries adopted 39 outputs a second, and repeated no job.

`bench/measure_ingest.py` counts whole processes, with 10 s after the last append and the copies that the balancer moves meanwhile. It had 12 nodes of 1 GiB on 5 cores, appends of 45,600 rows for 20 s,
and 3.4 copies of a row. The machine ran three times as many threads as it has cores, so equal code varied by 40% between runs. The runs alternated.

| | No index | Before | After |
|---|---|---|---|
| Index threads, µs a row | | 2.2, 2.8 | 1.4, 1.6, 2.0 |
| Whole nodes, µs a row | 1.1, 1.1 | 3.8, 4.5 | 3.7, 3.6, 4.3 |
| Bytes written for each byte appended | 5.8, 5.8 | 7.7, 8.2 | 7.6, 7.9, 7.9 |

So the index threads need about a third less, and the whole nodes gain less than the noise: the network threads took about 0.2 µs more for the adoptions. **The goal of 1 µs is not met.** The old design also wrote
few bytes in so short a run, so the 22 of 120 machines is not explained here. The balancer's copies are the likely rest.

## What stands in the way

Each index still encodes a row twice, which with the split and the tails is above 1 µs. The next steps are the cheaper first encoding, and a spill that takes the tail directly.
