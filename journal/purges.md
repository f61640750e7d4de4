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

## Left to do

- **`DROP COLUMN`.** A column's id is its position in many places, such as `list_rewritten_columns` and `get_schema_with_columns`. The least change keeps a dropped
  column in the stored schema, without a name, and hides it from SQL, appends and exports. `Purge` would list such columns, the rewrite would write nulls for them, the
  verifier would leave them out of the removed rows' digest, and layouts and indexes on them would be dropped first. The erase step needs no change.
- A rebuilt covering index is in key order, until an organizer orders it again.
- Split points, quad-tree bounds and learned constants can equal a deleted value.
- Each purge compacts the log of every container of the table, because a rejected append leaves its bounds there.
- The purge has no model. The fault harness runs it, but does not search the files.
