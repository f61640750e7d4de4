# Cold data

## Problem

Most of a table is not in memory, and nothing measured that. The virtual disk here answers a random 8 KiB read in 80 µs,
does 27,000 to 40,000 of them a second, and delivers 1.4 GB/s or more in reads of 256 KiB. The kernel's read-ahead is
8 MiB, more than a block.

## Limiting the page cache

| Option | Outcome |
|---|---|
| A memory cgroup | Exact, but needs privileges |
| Direct I/O in each system | Would measure a mode that none uses by default |
| **Evict a system's files whenever it has read the allowance** | Chosen. It is the same for all, and harsher than an LRU cache of that size. |

Concurrent table scans share their reads through the page cache, so the disk's share is measured with one scan at a time.

## Changes

100 million rows, one node, 512 MiB. Each row is one run on a shared machine, and the builds also differ by other changes.

| Build | Mix a second | Lookups a second | One scan, MB/s |
|---|---|---|---|
| Read-ahead by column, and the kernel's off | 1,179 | 324 | Not measured |
| Shards of at least 32 MiB, and directories charged when loaded | 4,849 | 5,805 | 987 |
| The node shrinks its caches at its memory limit | 1,105 | 440 | 913 |
| Key filters as their own entries, no statistics for returned columns, the next block read ahead | 1,235 to 1,316 | 546 to 591 | 855 to 943 |

- The first read-ahead was not timed against the kernel's on this table.
- The shards were a bug: a cache of 41 MB had shards of about the size of an index's metadata, and refused it. Every
  lookup parsed footers again, and the key filter byte by byte.
- I blamed the third row on the metadata having grown just past the cache, and the fourth row's first two changes
  answer that. It was the wrong cause. The node logs 420 to 430 MiB outside its caches after a large
  reorganization, so they shrink to a tenth of their 41 and 128 MB.
  That was [free memory of the allocator](allocator.md#400-mib-beside-the-caches).
- Reading the next block ahead gained nothing measurable, and I did not find out why. It is kept for disks with a
  longer latency, where it was not measured.

## Not done

- Directories in pages, so that a lookup parses one page and not the 3,000 entries of each of its columns.
