# Wide replicas take a node past its memory limit

**Open, after a partial fix.** Found by the model that fixed bug 103. With 1,024 text columns, 3,500 containers on three nodes took about 5 GB
on each.

**Changes.** From 64 columns, a list of bounds stays encoded in memory, and equal lists share their bytes. A container of one block thus holds
140 KB in place of three times 230 KB. A Raft entry no longer keeps the spare capacity of its buffer. Stored bytes and hashes are the same.

| One node, 1,024 text columns, one run each | Before | After |
|---|---|---|
| 400 containers of one row, values of 64 bytes | 631 MiB | 380 MiB |
| The same with values of 10 bytes | 306 MiB | 164 MiB |
| 8 containers of 40 appends, values of 64 bytes | 317 MiB | 250 MiB |

**What remains.** A heap profile of 200 containers, before the change of the buffers, counted allocations from 16 KiB:

| Use | MiB |
|---|---|
| Entries of the containers' logs; of the table log | 50; 32 |
| The same entries in the log engine's memory | 43 |
| The table log's checkpoint in the log engine's memory | 42 |
| Bounds | 26 |
| Two copies of the schema for each replica | 22 |

So most is in the Raft logs, which keep at least 256 entries whatever their size, twice. A bound needs entries and descriptors that are read
from disk on demand. That was not tried.

**Tests.** In tests/test_wide_tables.py, one test limits the memory of a replica, and one is expected to fail. That one used to fail only
because its memory limit was below the minimum.

**Cost.** Pruning by a column of a wide table decodes its bounds. Not measured.
