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

## Cost

A thread keeps under 11 MiB of freed blocks, and reaches that only if it frees many blocks of every size. The memory
budgets of a node do not count them. Sizes are rounded up by at most a quarter, as mimalloc's own classes do.
