# Builds of global indexes took a node past its memory limit

**Found by** a model that had not written the code, testing the guards.

**Symptom.** Three tables with texts of 2 KB each built two indexes beside 16 query threads, and a node reached 279 to 294 MiB of 256.

**Failed attempt.** The builds' buffers were blamed. All first builds of a node now share the memory of two, builds hold 6 MiB fewer rows, and a
segment that is too large to merge gets a file however well it compresses. Those bounds stay, but a later run still reached 278 MiB.

**Cause.** Sampled every 20 ms, the resident size rose and fell by up to 50 MiB within a quarter of a second. mimalloc keeps free pages for a
second, and the node released them only every 100 ms. Zones of 4 MiB are decoded, copied and freed much faster than that. The same binary, side by
side, on three nodes:

| `MIMALLOC_PURGE_DELAY` | Greatest peak in two runs, MiB | Duration of the builds, s |
|---|---|---|
| 1000, the default | 236, 235 | 69, 72 |
| 0 | 160, 161 | 80, 79 |

**Fix.** Within 128 MiB of its limit, or past 85% of it, a node sets that delay to 0 for the next 10 s. It measures itself every 100 ms from 128 MiB
below that threshold, so always at the least limit.

**Tests.** `test_builds_beside_queries_keep_a_node_within_its_memory_limit` peaks at 171 to 177 MiB with the fix, and at 230 to 233 without it, where
it fails because it reserves 80 MiB for the executable. `freed_buffers_leave_the_resident_size_at_once` checks the allocator's option.
The case peaked at 146, 163 and 165 MiB with the fix, and at 237 and 266 MiB on 1777732. Its control peaked at 124 and 135 MiB.

**Cost.** Page faults. On a node that is so close to its limit, builds of wide rows took 8 to 31% longer in three comparisons. Queries were not timed.
