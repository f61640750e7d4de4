# A replacement that reads its own table

## Problem

`CREATE OR REPLACE TABLE t AS SELECT ... FROM t` read one version of `t`, and dropped `t` much later. In one run it lost 53,000 of the
69,000 rows that were acknowledged meanwhile. No serial order of the statements explains that.

## Options

| Option | Verdict |
|---|---|
| The client reads the version again before it publishes | An append can commit between that read and the drop. |
| Block appends during the statement | It needs a lease, and a dead client stalls ingest. |
| Require the same table version | Every reorganization, seal and move of a replica makes a version, so an idle table would conflict with its organizers. |
| Carry the late appends over | Nothing says how the statement's query would have transformed them. |
| **The table's log drops the table only if its contents hash is unchanged** | Chosen. That log already orders the drop with the appends. |

The hash covers the lineage, the schema version, each non-empty container's row count and the number of expired containers. The last is needed
because a rejection must be final: the directory then discards the new table, and a delayed copy of the drop must not succeed. Without it, rows that
were appended and then expired would restore the earlier hash. It also covers the position of the latest [deletion](deletions.md).

Two attempts with one id used to share a staged table. The second could then publish the first's rows under its own, later hash. So the hash is
now part of the staged table's creation id; of two such attempts, the later finds its source replaced.

The directory stored only the text of a rejection, and returned it as `InvalidInput`. It now stores an `ErrorCode` too, which also replaces every
comparison of error messages in the commit paths. Messages of format 3 get their code from their fixed endings, once, in the migration.

## Checks

`tests/test_self_replacement.py` holds the publication in a proxy while the source changes. The fault harness races such replacements with
insertions, renames and drops, and searches for a serial order. The protocol has no model of its own.
