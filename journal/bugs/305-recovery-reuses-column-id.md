# A new column showed the values of a lost one

Found by a model that had not written the code, which tested the operator's tools.

## Symptom

A recovery lost `ADD COLUMN salary`. The next new column had its 100 values, `verify` reported corruption, and a backup
did not restore.

## Cause

A column's id is its position, and the recovered schema ended before ids that blocks store.

## Fix

Each container reports the later columns of its live blocks, with the types from their footers, and the log adds them as
`recovered_column_N` before it accepts a schema change. Names are not stored in blocks. Before the recovery, the nodes
drop their cached schemas and the leaders end their terms, so no staged upload adds such a column later.

## Rejected and failed attempts

Rejected: skipping the id. Every reader, backup and export relies on consecutive ids, and the values would be lost
although they survive.

## Test

`a_lost_column_returns_under_another_name_and_a_new_one_is_null` in `restow-cli/tests/cluster/repair/stale_logs.rs`.

## Cost

The operator renames the column.

## Whether the name could be kept

Not with today's formats. Only the table's log stores a name: blocks and container logs have ids and types, and the directory has the first
schema. The name is lost only with every copy of that entry, apart from caches in memory, which may be stale. Keeping it would take a copy of
each schema change outside the log, committed with it. A rename could still be lost, and a wrong name is worse than one that is plainly
made up. No value is lost. `an_added_column_keeps_its_name_when_every_disk_of_the_log_is_lost` is expected to fail.
