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

`DeletedRows` is not a Roaring bitmap, although the stored blocks are. At 1% density a Roaring container is a sorted array of 655 ids, so each row of an index lookup
would need a binary search, and each version would copy the whole map. A page of `DeletedRows` finds a word by one population count, and versions share
their unchanged pages. The two were not timed against each other.

## Hazards

| Hazard | Rule |
|---|---|
| A deletion names an id that a later append gets | The holder's leader accepts only published ids. A rewind or a forced recovery seals the containers that may have lost rows, once `EnableChanges` has been applied. |
| A holder expires before its targets | It waits for them, and seals the open ones. `expiry_version` is part of the view, so caches start again after an expiry. |
| Salvage copies deleted rows under new ids | It is a change, and subtracts deletions. |
| A self-replacement misses a deletion | The contents hash includes the position. |

## Left to do

- Each node caches a table's whole set, and fetches it again after each expiry. Fetching by target container would bound both.
- An exchange task with a cold cache gets `VersionExpired` if a container expires during its query. So changes, which cannot fall back, do not use exchanges.
- A forced recovery does not look for a deletion block that is corrupt on all replicas.
