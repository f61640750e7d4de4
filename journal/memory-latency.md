# Memory latency and wake-ups in small queries

A small query reads a few hundred cache lines that no recent query has touched. In a virtual machine with 4 KiB pages,
each costs 270 to 450 ns, because a TLB miss walks two levels of page tables. So a profile is flat, and its samples sit on
loads. This entry follows [query-cost](query-cost.md) and [small-queries](small-queries.md).

## Method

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

## Measured and not built

- **Prepared scans.** Deserializing and compiling a plan is 3.8% of node CPU time.
- **A stripe as one cache entry.** With prefetched slots, about 2% is left to gain.
