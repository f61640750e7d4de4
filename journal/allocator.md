# The allocator

## Problem

In a profile of three nodes under the main job, the largest symbol was mimalloc's `_mi_page_malloc_zero`, at 13.5% of
all samples. 99% of its samples were on the instruction after the load of the next free block: a cache miss. In a
single-threaded scan it took 3%.

mimalloc puts a freed block on a second list, and returns to that only when the page's first list is empty. A scan
that allocates and frees the same few buffers for each zone therefore cycles through a page of every size class, and
24 scan threads on 8 cores do not fit the caches. It is worst when other work competes for the L3 cache.

## Options

One binary chose its allocator from an environment variable. `main-job --rows 6000000 --layout manual` with 2-second
trials, on 8 cores of an AMD EPYC whose other cores were saturated; three alternating runs.

| Allocator | Queries alone, per second | Beside table scans | Client CPU of the layout (s) |
|---|---|---|---|
| mimalloc | 3,310, 3,436, 4,656 | 3,876, 3,426, 4,238 | 10.7, 15.4, 10.8 |
| mimalloc that never returns memory | 3,914, 4,870, 4,607 | 3,493, 4,618, 4,074 | 13.5, 13.6, 10.1 |
| jemalloc, preloaded | 3,873, 4,627, 4,783 | 3,315, 4,000, 4,047 | 12.8, 11.6, 11.8 |
| tcmalloc, preloaded | 3,635, 4,279, 4,199 | 2,923, 3,707, 3,598 | 13.1, 11.6, 10.6 |
| **mimalloc behind per-thread stacks** | 4,880, 5,622, 4,754 | 4,397, 4,989, 4,076 | 10.1, 8.5, 8.5 |

The stacks gain 34% and 17% in the mean, and save 27% of the layout's CPU time, but the third run is a tie, and the
gain on an idle machine is not measured. A library would have been preferable to a hundred lines of `unsafe`, but
neither did as well.

The first guess was page faults, since zeroing pages took 7 to 18% of short profiles. Most of that was the heaps'
growth at the start: in a later period it was 1.4%.

Reusing buffers in the scan engine would avoid the allocator, but not for Arrow's kernels, the SQL parser or the
transport, and the stacks serve them all.

## Measured again, after the scan engine stopped allocating per zone

`unsafe` belongs in the encoding kernels and at the sandbox's boundary, so the stacks were to go if fewer allocations had
made them unnecessary. Three clusters of one binary, on 30 million rows, took turns for a second each with 128 analysts on
the same 8 cores. CPU microseconds per query, of the client and the nodes, in each of seven rounds:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Queries a second, mean |
|---|---|---|---|---|---|---|---|---|
| mimalloc | 645 | 611 | 595 | 616 | 612 | 558 | 579 | 11,100 |
| **With the stacks** | 544 | 550 | 586 | 557 | 590 | 504 | 518 | 12,500 |
| With the stacks, and huge pages on the nodes | 535 | 532 | 518 | 532 | 515 | 505 | 507 | 13,000 |

The stacks won every round, and give 12% more queries, so they stay. Their `unsafe` is confined to one crate of one
file, and no other crate calls it. Huge pages would give 4% more; they stay off, for the memory and the stalls that
[overload.md](overload.md#huge-pages) records. That `prctl` now goes through `nix`, without `unsafe`.

## 400 MiB beside the caches

After a load and a reorganization, a node with a limit of 512 MiB logged 420 MiB beside its caches and shrank them to a
tenth, although a restarted node has a heap of 34 MB. `restow-bench cold --systems restow --rows 20000000
--container-rows 3333333` reproduces it within a minute. A script read mimalloc's page headers from `/proc/PID/mem`, and
their resident bytes from `/proc/PID/pagemap`. With 41 threads, during the queries:

| In mimalloc's pages | MiB |
|---|---|
| Resident | 408 |
| Free space in pages that are in use | 205 |
| Freed by another thread, and not yet collected by the page's thread | 32 |
| Allocated, as mimalloc sees it | 171 |
| Of that, on the stacks (estimated: about 5 MiB in each of 20 classes over 10 KiB) | 100 |

So it was no leak, and the caches do not undercount. Each thread has its own page for each size class: 512 KiB for blocks
over 10 KiB, and 4 MiB for those over 84 KiB. One block on a stack keeps such a page, and mimalloc returns only whole
pages to the system. `mi_collect`, which the node called near its limit, collects only the calling thread's heap.

| Option | Outcome |
|---|---|
| Smaller stacks | Not tried. One block is enough to keep a page, and nodes with enough memory would lose speed too. |
| Release when a thread is idle | Chosen for the pools, after a second. Not enough alone: a pool wakes its threads in turn, so a light load leaves none idle. |
| **A counter of releases, which each deallocation compares** | Chosen. The node increments it every 100 ms past half of its limit, and each thread then empties its stacks and collects its heap. |

The chunk cache now also shrinks before the metadata cache. The two changes were not measured separately.

| One node, 512 MiB | Before | After |
|---|---|---|
| 20 million rows: anonymous memory 4 s after the last query | 406 MiB, after the warning | 257 MiB, with no warning |
| The same: peak resident size | 454 MiB | 353 MiB |
| 100 million rows, cold: lookups a second | 546 to 591 | 2,314 to 2,836; in another run 2,062 to 5,564 |
| The same: queries of the mix a second | 1,235 to 1,316 | 2,036 to 2,678; in another run 2,363 to 3,034 |

The cost is within the noise of a busy machine, where runs of one build differed by up to a factor of two. These are
the means of seven alternating runs of `main-job --rows 6000000 --layout manual`, with the same client:

| Nodes | Queries alone, per second | Saturated |
|---|---|---|
| Before | 8,281 | 6,285 |
| After | 8,120 | 6,427 |
| After, and forced to release every 100 ms | 7,995 | 6,197 |

Not done:

- Under the cold queries, the threads' 512 KiB pages still had 188 MiB resident for 69 MiB of blocks. The likely cause is
  that the chunk cache evicts entries from all of them.
- A parked Tokio worker keeps its stacks until it next runs.
- Nodes on one-core machines, with 100 small replicas each, logged the same warning. They were not measured again.

## Cost

A thread keeps under 11 MiB of freed blocks, and reaches that only if it frees many blocks of every size. With the pages
that they keep resident, a node's threads held about 8 MiB each. The memory budgets of a node do not count them, but it
releases them past half of its limit. Sizes are rounded up by at most a quarter, as mimalloc's own classes do.
