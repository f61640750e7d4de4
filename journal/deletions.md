# Deleting and changing rows

**Problem.** Erasing 1,015 rows took a rewrite of the whole table. Delta and Iceberg delete by position in a file, so their deletes and compactions abort
each other, and here every client reorganizes all the time. A deletion must also reach some fifteen paths that answer queries, and one that forgets it gives a wrong answer.

## Where deleted ids live

`_row_id` survives every reorganization, so a version is its row ids less the deleted ones. The options for storing those were weighed, not built:

| Option | Atomic over containers | Against it |
|---|---|---|
| Bitmaps in the table log | Yes | A tenth of a billion rows is about 125 MB in a log that every node and client follows. |
| A bitmap in each target container | Only with two-phase commit | 1,000 scattered rows touch hundreds of Raft groups, and one unavailable container blocks the statement. |
| Tombstone rows in the table | Yes | Every scan becomes an anti-join, and tombstones are reorganized away from where a reader would look. |
| **Blocks in the container that takes the change's new rows** | Yes: one commit of one container | Readers fetch them from that **holder**, and it must outlive its targets. |

With the last, a change is an append with more blocks, and inherits ids, failover, replication, publication, scrubbing and repair. The table log gets only a
position and the set of target containers. A table without deletions has no `DeletionView`, and its scans test one empty pointer.

Deletion blocks are outside the manifest, so manifest hashes, caches and reorganizations are untouched. The leader merges each 32 small blocks into one, which
bounds its state at any rate of changes.

## One order of changes

All changes have one source, `CHANGE_SOURCE`, and its [offsets](write-streams.md) count them. A change that has read a version with `n` changes commits as
offset `n`, and gets `Conflict` otherwise. That alone is the proof of serializability, across seals, splits and merges of streams, and needed no new commit rule.

Optimistic attempts alone would starve long statements behind short ones. So the table log's leader also hands out a **turn**, in memory and in order of
arrival. The turn is advisory: losing it costs a retry and never an answer. `state/changes.rs` model-checks the protocol without any turn: 13,173 states, and a counterexample when any rule is removed.

## One type for every path

`ScanTarget` cannot be built without `DeletedRows`, so the compiler lists every scan. It masks rows before filters and programs run, so a deleted row cannot trap
a query. Three shortcuts skip the scan, and each checks the same set: answers from statistics, the cache of groups and the cache of filters.

A request names its deletions by a `DeletionView`, which is a position and not a bitmap. A node fetches only what a snapshot of its own has published, so no client can
hide rows from another. Index partitions keep deleted rows and mask them in the same way, so the feed carries no deletions, and no partition can lag behind them.

## The set in memory

The rows of a partition's zone have scattered ids, so each costs the set's cache misses, and each node applies each change. The table has the thread CPU time of a
standalone program on a loaded host: a billion rows in 4,000 containers, uniformly random ids, 272 changes of 1,000 ids, and 16 versions kept.

| Design | ns for an id, 20,000 deleted | ns for an id, 1% deleted | µs for a change, 1% deleted |
|---|---|---|---|
| The first: sorted groups of 256 pages, each with its nonzero words and their ranks | 53 to 57 | 181 to 241 | 4,600 to 6,300 |
| A hash table of those pages, prefetching in passes over 64 ids, and the latest 32,768 ids in a list with a bit filter | 2.7 | 27 to 37 | 1,060 |
| Pages as cache lines of 32 offsets, so that an id reads one line | 4.0 | 18 to 20 | 7,100 |
| **The same, inserting into a line in place of encoding its page again** | 4.0 | 17 to 22 | 740 |

With 20 containers the first design took 100 to 121 ns and 2,900 µs, and the last 19 to 20 ns and 730 µs. A Roaring bitmap, which the stored blocks are, would need a binary
search for each id and a copy for each version, and was not timed.

Cached masks of live rows were not built. A mask is valid for one version, so at 20 changes a second it must be combined with a test of each id against the later changes. That
test costs as much as the lookup once those are a minute's worth, and a cold zone would pay for all its rows.

## Lost deletions

A forced recovery can lose a change, or a corrupt block of ids. The source has the longest log, so no survivor's file has more; but every node that has scanned the table has
the ids in memory. Those must [never name other rows](#hazards). Of a lost update only the deletion can be repeated; a missing row
was preferred to an overwritten value that returns.

At first the command read the ids before the recovery, and committed the missing ones after it. The table served for up to 7 s in between, so queries saw the rows, an `UPDATE`
copied them under new ids, and an interrupted command lost the ids for good. The options were weighed, and only the last was built:

| Option | Against it |
|---|---|
| Repeat the deletions before the rewind, in the holder's successor | A forced table log takes no append until its containers have been rewound. |
| Keep the ids in the table log, as one more holder | Up to 125 MB in every snapshot, and a second source for backups, purges and expiries. |
| Fence the table, and let the command bypass the fence | Uploads read the table on both sides, so the bypass reaches relays and containers. An interrupted command leaves an outage. |
| **Fence the table, and let its log's leader repeat them** | It needs every live node to answer, as the recovery does. |

- **The entry that loses a deletion sets the fence**: a rewind, a fork or a discarded container. A forced log cannot know what it has lost, so it is fenced if any node has ids of the
  table. A table without deletions never is.
- The fence rejects version reads and the id checks of appends. Otherwise a container whose id the directory has reused could get rows that the cached ids name.
- The leader subtracts the intact blocks from the nodes' ids, and has the change stream's container commit the rest. It removes the fence only in the lineage that it has examined, so a further loss keeps it.
- The repetition advances the count of changes by 2^32. A rewind sets that count back, so a stalled change from the lost history could otherwise have the next offset.
- The earlier versions expire, because `--at-version` would show the rows.
- A node used to evict a set of ids when a load for a newer lineage *began*. Two rewinds of other containers could thus evict the only copy, so now only a load that succeeds evicts.
- `state/deletion_fence.rs` checks three losses and two failures of the leader on the real table log: 13,783 states, and a counterexample without the check of the lineage.
- A corrupt block of ids needs no fence until the repetition, since a scan without the ids fails. The command salvages a table only after its repetition has succeeded.

## Hazards

| Hazard | Rule |
|---|---|
| A deletion names an id that a later append gets | The holder's leader accepts only published ids. A rewind or a forced recovery seals the containers that may have lost rows, once `EnableChanges` has been applied. |
| A forced directory and log forget a container, and a second recovery applies its cached ids to the rows of a new one with its id. This lost 52 of 400 rows in a test. | The forced log skips every container id that a node's cached ids name, and seals the unplaced containers that it knew. A node that took no part in an incarnation discards the table's ids. |
| A holder expires before its targets | It waits for them, and seals the open ones. `expiry_version` is part of the view, so caches start again after an expiry. |
| Salvage copies deleted rows under new ids | It is a change, and subtracts deletions. |
| A self-replacement misses a deletion | The contents hash includes the position. |

## Measurements

`bench/measure_changes.py`: 12 node processes, 10 million rows, one Python client, medians in ms. Other work kept the load average of the 32 cores between 75 and 130,
so only ratios within a run mean much. [The last section](#on-a-quiet-machine) has runs on quiet cores.

| | First release build | Two runs with the present set and lookup | Target |
|---|---|---|---|
| Lookup of 1,000 rows; append of 1,000 | 1.5; 25.0 | 0.45; 6.2 and 0.49; 7.0 | |
| Delete of those rows | 34.2 | 10.8 and 11.1 | 3 times the sum: 1.6 and 1.5 |
| Update | 56.6 | 15.8 and 23.3 | The same: 2.4 and 3.1 |
| Scan of a tenth's ids; delete of it | 111; 166 | 45; 54 and 40; 52 | 3 times: 1.2 and 1.3 |
| Merge of 10,000 rows, half of them new | 98, or 102,000 rows/s | 22 and 18, or 446,000 and 545,000 rows/s | 200,000 rows/s |
| Purge of 11% of the rows, from every block | | 9,200 and 6,400, with a wait of 2,000 | |

**Merges.** With 10,000 distinct devices and times in a batch, the client and each node sorted two lists of 10,000 values. The lookup now first tries the keys' bounds, if the
containers' statistics put at most 8 stored rows between them for each key, and falls back to sorted lists past 16. CPU ms for a merge, with the data in memory:

| | Nodes, before | After | Client, before | After |
|---|---|---|---|---|
| No index | 21 to 24 | 9.8 | 17 | 5.6 |
| A global index on the device | 172 | 13.6 | 23 | 5.3 |

**The main job.** `restow-bench scale` on 6 node processes with 20 million rows, 4,000 queries a second, three alternating trials of 8 s on two tables of one cluster. The
deleted rows were those of recent shipments, 300 at first and 160 more in each trial with changes, which is an estimated 1 to 3% of the rows. No answer was wrong.

| | No deletions | Deleted rows | And 20 changes a second |
|---|---|---|---|
| A partition's scan, ms | 0.32, 0.30, 0.30 | 0.43, 0.40, 0.39 | 0.42, 0.38, 0.41 |
| The nodes' CPU ms for a query | 0.77, 0.62, 0.56 | 0.79, 0.69, 0.67 | 0.78, 0.71, 0.78 |

By the means, that is 86% of the rate, so the target of 90% **is missed** here; [a closed loop](#testing-ids-by-runs) agrees. The changes add nothing to a scan. The
guess was that reading `_row_id` as one more column costs the 0.1 ms. But in a profile, testing the ids was the largest function, with 6.3% of the nodes' CPU time, and applying the changes
had under 0.3%. A hash table with four times the slots took that test from 10.7 to 8.0 ns on a small set, and gained nothing on a large one.

With the first set, on 120 machines with a billion rows, beside 60,000 queries a second, one `DELETE` a second took 96 ms (p99 185), where a lookup took 18 ms and an append 57. No answer was wrong.
A scan then cost 0.48 ms against 0.34 before, but the table had also grown by 25%.

## Testing ids by runs

A profile of 6 nodes with 2% of 12 million rows deleted put the test at 6.1% of their CPU time, and decoding `_row_id` at about 3.5%. Two fifths of the test went to the recent
ids: their filter, and the searches for its 3% of false positives. The rest found each id's page again, although a zone is in order of time, so its ids form long runs in one page.

The table has the thread CPU time of a standalone program on a loaded host, with 1% of the rows deleted at random and 80 changes of 1,000 ids. A gap is the mean distance between a zone's ids.

| Design | ns for an id, 20 million rows: gap 30; 300; no order | A billion rows: gap 30; 300; no order | µs for a change, a billion rows |
|---|---|---|---|
| Before | 8.3; 8.1; 11.6 | 8.3; 9.2; 25 | 770 |
| One page lookup for each run, and the recent ids as a second set of pages | 3.7; 4.0; 13.7 | 4.3; 7.4; 55 | 1,840 |
| Runs, and a vectorized Bloom filter of the recent ids with three bits in one word | 3.9; 4.4; 8.7 | 4.7; 6.6; 21 | 770 |
| **The same, on groups of exactly 64 ids** | 3.3; 3.4; 8.2 | 3.9; 5.8; 20 | 750 |

Gathers for the pages that are bitmaps took 3.7 ns to 3.1 with 3% deleted, and gained nothing at 1%, so they were left out. With the second design, which is the only one that was profiled
in a cluster, the test took 3.2 to 3.9% of the nodes' time, and decoding about 1.5%.

Three smaller changes were not timed by themselves. `_row_id` is decoded without an Arrow array. It is prefetched and read ahead with the other columns, so a cold block needs no further round
of disk reads. The filter cache now records each zone in which no deleted row passed the predicates, where any deletion used to turn it off.

**The rate.** `bench/measure_deletion_cost.py` ran with the last design on an idle AMD EPYC machine: 6 nodes on 12 cores, the generator on 20 others, two tables of 30 million rows with
global indexes, 72 concurrent queries, and trials of 8 s in turn. None of the 664,000 answers was wrong, and no query failed. Each trial's 160 deletions took 22 to 23 ms in the median.

| Deleted | Queries/s without deletions | With them, and 20 changes a second | Ratio | Node CPU ms for a query |
|---|---|---|---|---|
| 1.5% | 14,970 | 12,515 | 0.84 | 0.64; 0.85 |
| 1.8% | 14,721 | 12,810 | 0.87 | 0.66; 0.82 |
| 2.1% | 15,236 | 12,259 | 0.80 | 0.64; 0.87 |

So the target of 90% **is missed**. The run is harder than the target: up to twice as many rows were deleted, all of them in recent shipments, which the queries read most. The profiles
explain about a quarter of the added 0.2 ms, and the cause of the rest is unknown, since that machine was not profiled. Each table learns its own layout, and this run had no control
for that. The script now also compares the tables before any deletion, and with deletions but no changes.

A second run, at commit `23305401` on an idle machine of the same kind, had those controls. No answer was wrong, and no query failed.

| The second table | Queries/s of the first | Of the second | Ratio | Node CPU ms for a query |
|---|---|---|---|---|
| No deletions | 14,099 | 14,544 | 1.03 | 0.71; 0.68 |
| 1.45% deleted, no changes | 14,789 | 14,178 | 0.96 | 0.67; 0.72 |
| 1.44% deleted, 20 changes a second | 14,822 | 13,395 | 0.90 | 0.62; 0.77 |
| 1.7% | 15,142 | 13,363 | 0.88 | 0.62; 0.78 |
| 2.0% | 14,605 | 13,302 | 0.91 | 0.65; 0.78 |

The median is 90%, but relative to the first row it is 86 to 88%, so the target is **still narrowly missed**, with more rows deleted than it names. The deleted rows cost about 7% of the rate, and the changes about 6% more.

What stands in the way is that a scan decodes and tests the id of every row that it selects. Only a stored mask for each zone avoids that, and at 20 changes a second it would need
an index from ids to positions, of an estimated 2 to 6 bytes a row, to stay current.

## Left to do

- A cached mask would avoid the test for a table that has no further changes, and would restore the statistics and the cache of groups, which any deletion in a block's range of ids turns off.
- An update sends its rows, its deletions and its commit in separate calls, where an append needs one.
- A node that only caches a table's ids knows no position of its log. If that log [continues from old disks](../docs/guarantees.md#beyond-one-failure) with the node's consent, the
  ids can name new rows, which a later forced recovery would delete. This comes from reading the code.
- Each node caches a table's whole set, and fetches it again after each expiry. Fetching by target container would bound both.
- Changes do not use exchanges. They could: the client now sends the deleted rows to a task whose node cannot fetch them because their container has expired.

## On a quiet machine

Three runs of `bench/measure_changes.py` on 12 cores of their own. Deleting 1,000 rows took 1.2 to 1.4 times a lookup plus an append, and updating them 1.9 to 2.2 times.
Deleting a tenth took 1.2 to 1.4 times its scan. A merge of 10,000 rows took 15 to 26 ms. A lookup's node CPU time rose from 0.34 to 0.37 ms to 0.43 to 0.46 with 1% of the rows deleted.

An update has not been timed at a billion rows, because `restow-bench scale` sends only deletions. There a deletion took 88 ms, against 22 ms for a lookup and 58 ms for an append.
