# Dropping a column

**Problem.** A column's id was its position plus one, in rewrites, appends, recoveries and backups. And any client may rewrite blocks, while none may change an answer.

## The schema

| Option | Against it |
|---|---|
| Keep the column in `columns`, with a flag | Dozens of places list the columns for users: `*`, `INSERT`, `COPY`, text input, three catalogs. One that forgets the flag shows erased data. |
| **Move it to `dropped_columns`** | The few places that took an id for a position had to change. One that was missed fails on the first table with a gap. |

The dropped column keeps its id and type, so old blocks and indexes still verify, and no later column gets its values. A restore creates every id and then drops those.

## Who may leave it out

Every rewrite writes only the schema's columns, and the leader leaves the dropped ones out of both digests. It reads the schema linearizably, so such a commit is
published after the drop, and a running query reads earlier container versions. `--at-version` reads the current layout, so it lacks the column. Rejecting the earlier
versions instead would have ended time travel at each drop.

A rewrite that was planned before the drop still commits. While any block of a container names a dropped column, each reorganization commits as a purge, since it can
remove an index implicitly. So the [erasure](purges.md) waits for what it has replaced.

## Running appends

Rejecting an append at the drop would fail every `UPDATE` in flight. So it commits until the purge begins, and the purge must not miss it:

1. A node that erases first reads the table's header, and from then on rejects commits with values of a purged column. The check follows that of the id, so a retry
   still gets its receipt. The retry encodes the column again, because the digest covers it.
2. It waits for the uploads that it has staged, and answers `Conflict` if a live block then has the column. The client rewrites again.
3. The second round includes the containers that were opened during the first.

## Global indexes

An index that stores the column is replaced in the drop's own command, by one with the same cells and nodes. Until it is built, its queries read the finished slices and
the containers. Narrowing the definition in place would avoid that, but tails, pushed rows and merges all assume one list of columns for each index. That is left to do.
