# Memory latency and wake-ups in small queries

A small query reads a few hundred cache lines that no recent query has touched. In a virtual machine with 4 KiB pages,
each costs 270 to 450 ns, because a TLB miss walks two levels of page tables. So a profile is flat, and its samples sit on
loads. This entry follows [query-cost](query-cost.md) and [small-queries](small-queries.md).

## Outcome

**All three targets are missed.** `f1f3d9e` alternated with `b06ef7df` plus `experiments/partition-hulls.patch`, on 32 AVX2 cores. The new
side also has the reworked version reads, appends and secondary copies. No answer was wrong. These two ran at once:

- **24 cores, 12 nodes:** `restow-bench scale --rows 50000000 --days 2 --clients 100 --concurrency 100,100,100,100,600 --rate 10000 --duration 9s`
- **8 cores, 3 nodes:** `restow-bench main-job --rows 30000000 --layout manual --duration 4s --concurrency 32`

In the third pair of runs, in parentheses, the virtual CPUs waited for the host for 930 and 960 s, against at most 16 s in the
first pair. The ratios are of the first two pairs' means.

| | `f1f3d9e` | New | Ratio | Target |
|---|---|---|---|---|
| 12 nodes, 600 concurrent: node CPU ms per query | 1.28; 1.26 (4.36) | 0.97; 0.89 (1.42) | 0.73 | 0.4 |
| Queries/s there | 14,618; 14,759 (2,298) | 18,092; 19,881 (8,562) | 1.29 | |
| Client CPU ms there | 0.24; 0.25 (0.64) | 0.25; 0.24 (0.38) | 1.00 | |
| 100 concurrent: queries/s | 8,391; 8,495 (439) | 12,928; 13,910 (3,932) | 1.59 | |
| At 10,000/s: node CPU ms | 1.50; 1.59 (2.10) | 1.33; 1.28 (1.37) | 0.84 | |
| Requests per query there | 1.40; 1.42 (1.50) | 2.57; 2.55 (1.94) | 1.8 | |
| Failed queries there | 0; 0 (5,273) | 0; 0 (640) | | |
| 3 nodes: queries/s at p99 ≤ 100 ms | 5,099; 6,640 (250) | 5,517; 7,568 (1,215) | 1.11, within the noise | 2 |
| Saturated: queries/s | 3,849; 4,798 (878) | 5,531; 6,088 (1,608) | 1.34 | |
| Queries alone: node CPU µs | 555; 585 (620) | 546; 495 (797) | 0.91 | |
| Their client CPU µs | 207; 214 (223) | 230; 216 (314) | 1.06 | |

From Python, `bench/compare_workloads.py --rounds 2` ran once for each held-out workload, four at a time on 8 cores each, for at
most 330 s. The target is 0.15 of DuckDB's CPU time.

| Workload | Ratio | Before | Remark |
|---|---|---|---|
| `parcel_scans` | 0.34 | 0.35 | |
| `sky_survey` | 0.33 | 0.32 | |
| `card_payments` | 0.33 | 0.34 | Only 5 of 6 templates ran in time. |
| `medical_claims` | 0.32 | 0.50 | Only 4 of 6, so the two are not comparable. |
| `package_downloads`, new | 0.29; 0.38 with `--threads 16` | | The host was contended. |
| `support_tickets`, new | None | | Its learning period did not end in time, on the contended host. The cause was not traced. With 6 million rows, 750bf278 gave 0.24. |

A lookup costs 300 to 500 µs in the client and 250 to 400 on the nodes, where 0.15 allows 270 to 620 for both. Both profiles are flat.
The worst templates scan 170,000 to 2 million rows, so their cost is a matter of layout.

## Method of the steps

Two clusters of 6 node processes run side by side on the same 8 cores of a busy 32-core EPYC, so both see the same noise.
Each runs `restow-bench scale --rows 16000000 --days 2 --clients 40 --append-rate 8 --concurrency 100,100,100`.
The machine has no hardware counters, so profiles use `perf record -e cpu-clock`.

## Where the gain of the earlier work went

It had brought node CPU per query to 0.78 of f1f3d9e's, and 750bf278 was back at 0.95. The cause is version reads.
750bf278 makes 1.54 `read_replica` and 0.41 `relay_read` calls per query, and f1f3d9e 0.4 in all. Network threads took 38% of the
nodes' CPU time, with 7.9 context switches per query. Each step of a shared read also woke every query that waited for it.

## Changes

| Change | Reason |
|---|---|
| Huge pages, once a node's caches reach 16 MiB and its limit is at least 1 GiB | Alone, a scan took 0.47 ms in four trials against 0.51 to 0.63. Resident size grows by up to 200 MB. |
| The allocator's stacks are arrays of pointers | Following a freed block's link was a cache miss, and 3.4% of all samples. |
| Directories, cache slots and chunks are prefetched in rounds over all columns and segments | Independent misses overlap. |
| Segments in memory bypass the caches | They needed a hash lookup and a second copy. |
| A tail keeps bounds of its columns | A query of old times skips it. |
| Float encoders are reused, and vectorized | Each result and each flush searched for exponents again. |
| Partial groups are cached only for scans of enough rows | Caching took 1.3%, and small scans gain nothing from it. |
| Later callers of a shared read wait on one task | See above. |
| Futures that one thread wakes in a row share a tokio task, and a pool wakes two threads at a time | Fewer context switches. |

The first six together: a scan took 0.38 ms against 0.51, and a query 0.79 to 0.86 ms of node CPU against 1.06 to 1.16.

The last three were not measured alone.

## Measured and not built

Four clusters of 6 nodes ran at once on 8 quiet cores each, with 25 million rows and 300 concurrent queries. Each variant ran six times,
and three of those with `lto = "thin"`.

| Variant | Node CPU ms per query: median (range) | Rows scanned by a region query |
|---|---|---|
| As built | 0.73 (0.61 to 0.84) | 38,000 |
| Without huge pages | 0.79 (0.74 to 0.85) | 39,000 |
| Zones of 256 rows in segments of up to 260,000 rows | 0.74 (0.68 to 0.77) | 28,000 |
| The same, and tails flushed for 3/8 of the query cost | 0.76 (0.70 to 0.81) | 24,000 |

- **Smaller zones** scan fewer rows and gain nothing, since the cost follows the chunks.
- **Thin LTO with 16 codegen units** took 0.75 against 0.77, as medians of 12, which is within the noise. The default profile stays.
- **Prepared scans.** Deserializing and compiling a plan is 3.8% of node CPU time.
- **A stripe as one cache entry.** With prefetched slots, about 2% is left to gain.

## Next steps

- **Fewer version reads at moderate load.** At 10,000 queries a second a scan takes 0.6 of 1.3 ms, and a query makes 2.6 requests.
- **Profile-guided code layout.** The binary has 180 MB of code, and a lone query runs from cold instruction caches. Not measured.
- **Fewer chunks for each result,** and passing their selected codes to the wire. Decoding the output is 18% of node CPU time.
- **Routing by hulls.** Testing every partition's cell is about 4% of a client's time on 120 machines. The patch passes its unit test
  and 72 of the 74 tests of global indexes. The other two timed out in waits for flushes and for congestion.
