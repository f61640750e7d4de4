# Purging deleted rows

**Problem.** A [deletion](deletions.md) only hides a row. Erasing a driver means that no file has the values, while any client may reorganize and none may change an answer.

## Three steps

| Step | What it does | Why it is apart |
|---|---|---|
| Start | The table log records a `Purge`: a deletion position, and a table version that has it. | Earlier versions are read through the current layout, and partitions have no versions. Both must reject them before any row is missing. |
| Rewrite | An ordinary reorganization copies each block without those rows. The leader digests the removed rows less the same set, which it loads itself. | It keeps I4 and I5, so it needs no new right and no trust. |
| Erase | Every node frees the old copies. | They are local, and a node that is down has them. |

The nodes' own purge is planned at the first deletion and starts after `purge_delay` on the table's clock, so a failover does not start the delay again. It then
waits for the version retention. `restow purge` skips both waits, which is the only way in which a young query can get `VersionExpired`.

## A purged row is a row of nulls

About 70 places take a container's row count for its next offset. One option was a separate count in each; a missed one would reuse a `_row_id`. Instead the
container's statistics count a purged row as nulls, and its id stays in the deletions for ever. So offsets, coverage, cuts and the contents hash are unchanged, and
only `verify` and `restore` know of gaps. A restore appends nulls for them, deletes those, and copies the layout as a purge.

The price: the ids stay in memory, and a purged block is still masked and never answered from its statistics.

## Where values were

| Place | How it is erased |
|---|---|
| Data blocks, with their bounds and dictionaries | The rewrite |
| Container indexes, which keep the entries of blocks that were replaced long ago | The same commit builds each such index again. |
| The container's bounds, also in the table log | Computed again at the commit |
| Replaced blocks, and their archives | `Collect` up to `get_erasure_version` |
| Blocks of uploads that never commit | The node waits until each has committed or been freed. |
| A container file's two checkpoints | It writes two more. |
| Raft entries, which have bounds; the latest 256 always stayed | `compact_log`, and then a copy of the live records of raft-engine, through its feature `internals` |
| Partition segments and tails | Rewritten by each node, once no fill can add older rows |
| Expired containers in their retention | Removed, or awaited |
| A replica that is copied from a node that is yet to erase it | The client repeats its round until no node finds anything new. |
| Corrupt files and quarantines | They are the operator's, so the purge fails and names them. |

A partition can be filled from a node that has purged before this one knows of it. So a fill reads the table's version before it adds a segment.

## Values that were learned

The first purge left values in what had been derived from rows and queries. A test gave deleted numbers a marker of 42 bits and searched every file for it, as raw
bytes, as a varint and as text. The old purge failed it for each of the four patterns.

| Place | Options | Choice |
|---|---|---|
| Split points of a global index | Rounding them hides nothing between dense keys, and leaves the indexes of format 3. Designing the index again loses its splits and copies, on most days: with 1% deleted, one of 500 points nearly always matches. | Move only the points that purged rows alone have, to the nearest sampled key. The points of an axis keep their order, so the cells stay one k-d tree, and only the partitions beside a moved point are built again. |
| Predicates of the layout, and of an index's order | Clearing them loses the order of new rows after each purge. | A purged number becomes the next sampled one, and a range with a purged string goes. A partition's fingerprint now leaves out the predicates, so no segment is rebuilt. |
| The nodes' record of queries, from which a layout would learn the value again | | Discarded first. The purge then sets the layout even if it is equal, so a review that has read the record conflicts. |
| The root of a quad-tree, which was the least and greatest value | Comparing it with the purged rows would rebuild a tree whenever an extreme row goes. | New roots are multiples of a power of two near 1/16 of their width. A purge rebuilds a tree whose root is not. |
| The cells of replaced leaves | | The purge writes the tree's blocks again. |
| The bounds of the rows that only primary copies hold | | `SetSecondaryCoverage` computes them again after the rewrites. |
| `--where` and `--box` in a commit's description | | `EraseConstants`, before the checkpoints |

Only the stored rows show which constants are their values, so this step precedes the rewrites, and an interrupted purge repeats it. Samples skip deleted rows,
and a creation or split whose sample precedes the purge conflicts. That check first used the base version, which failed `--base-version` although the command samples the current rows.
The request now has both versions, and the command plans again. Without the check, an index that commits after the purge could hold a purged value for ever.

## Rows that expire before their purge

With a retention, a container can expire in the 11 to 22 hours between a deletion and its purge, and no row then shows that a constant was its value.

| Option | Against it |
|---|---|
| Delay the expiry until the purge | It extends the retention by up to a day, and for ever with `no_merge`. |
| Keep the container's bounds or keys for the purge | Those are the values to erase. |
| **Record such an expiry, and then replace every constant that no remaining row has** | That purge reads the constants' columns in all blocks. It also moves the split points of rows that merely expired, and so builds their neighbors again. Neither cost was measured. |

The expiry also makes a purge due, since the holder can expire too and leave no deletion to purge.

## Running queries

`restow purge` ends the version retention for the blocks that it replaces. Waiting for the retention would keep every young query, but takes 30 minutes, and the nodes' own purge
already does that. Waiting only while old versions are being scanned would still fail a query that pauses, so it restores no promise, and was not built.

## Bounds that returned after a restart

With all 7 nodes killed during a purge, the table log's Raft files had old bounds after the purge had succeeded. The first guess was a rewrite that was committed
but not published. A trace refuted it: the log was compacted with clean publications, and the bounds arrived afterwards. A container's new leader does not know
the published version, so its first publication describes all recent appends for the row feed of global indexes. It took their bounds from blocks that the purge
had replaced and `Collect` had yet to drop. A publication now leaves out the appends before the container's latest purge. If one of those was unpublished, the
partitions fetch its rows from the container.

A deposed leader's publication from before the rewrite can also arrive after the table log's compaction, and the log keeps even an entry that it rejects. Its leader now removes
the bounds of a publication that can have no effect. Comparing versions alone would be wrong: a new leader of the log may be yet to apply a rewind, after which a lower version is valid, and
without bounds it would give wrong answers. So the publisher's term must also be one that any rewind fences.

## The model

`state/purges.rs` runs one purge beside a replica's move, a fill, a late append and a query of an earlier version. It has the real table log, and one flag for each
file. It finds no violation in 465 states, and finds one without each of its eight rules. It does not model node failures, or two purges at once.

## Left to do

- A rebuilt covering index is in key order, until an organizer orders it again.
- A restore keeps the root of a tree of format 3 until a later purge of that container.
- A gateway's query log has the text of statements, in memory. It would need the tables of each entry, and to learn of their purges.
- Each purge compacts the log of every container of the table, because a rejected append leaves its bounds there.
- The fault harness runs purges, but does not search the files.
