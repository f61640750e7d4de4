# Table versions

## Problem

The promises of one version per query (P2) and no stale reads (P3) must hold for a table of 4,000 containers, each
with its own Raft group, while idle groups send nothing.

## Options

None of the rejected options was built; the figures are arithmetic.

| Option | Cost |
|---|---|
| A linearizable read of each container | A quorum round for up to 4,000 groups per query, which wakes them all. The query still sees no single table state. |
| Leader leases | No round trip, but a paused process or a skewed clock returns a stale version. |
| All block metadata in one group | 1.4 to 15 million blocks, and every conflict check, on one leader. |
| **A table log with one entry per container** | One read barrier per query, and a second consensus round per commit. |

## Choice

The container's leader publishes (version, manifest hash, statistics) to the table log before it acknowledges. A
query reads the table log once and then names exact container versions, so any replica that has them can answer.

- **The table version is a counter of changes, not the Raft index.** Elections and membership changes add log
  entries, and would otherwise show as gaps in `history`.
- **A retry's table version is looked up, not stored in the container.** The container cannot know it at commit
  time, and a third consensus round to record it would be waste. The table log keeps each container's publications,
  and the first one at or above the commit's container version is the answer, the same on every retry.
- **The same list serves old versions.** Appends only add rows, so an old version is the current layout cut at the
  old row counts, and no old block is kept for it. The list takes 24 bytes per publication and is in memory and in
  every checkpoint: 21 MB a day at ten publications a second. It needs paging from disk before the reference
  customer's 45 days fit comfortably.
- **Publishing a seal creates the successor's entry in the same step.** With a separate command, a crash between
  the two would leave a stream with no open container and nothing in the state to say so. An entry without replicas
  is a visible, resumable to-do.
- **Entries are in shared chunks of 64,** each with its newest change and its merged bounds. The first design was a
  flat list with an index by change version: the leader's deltas were cheap, but a client copied and pruned the whole
  list for almost every query. See `scaling.md`.
