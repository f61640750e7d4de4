# Data retention, backup and restore

The options were weighed by argument and tested on real clusters. None is a speed choice.

## The age of a container

| Option | Verdict |
|---|---|
| A timestamp column's maximum against the wall clock | Rejected: one node with a clock years ahead deletes the table, and one bad row keeps a container forever. |
| The wall-clock time of the seal | Rejected for the first of those reasons. |
| A clock in the table log, advanced by monotonic intervals | Chosen. An outage only lengthens the retention. |

Each advance is a compare-and-set on the clock's value, so a retry or a deposed leader cannot count an interval twice. A
seal gets the clock's next value and not its current one, because the running interval began before the seal. The cost is
one log entry a minute for each table with a sealed container.

An expired container keeps its entry with an empty publication, so scans, reorganizations and `verify` skip it with no
code of their own. That shortcut has one trap: `--at-version` reads old row counts through the current layout, and would
silently lose rows. The check is on the client, against the snapshot that it will scan, because a container can expire
between the read of the cut and the read of the snapshot.

## Restoring row ids

A `_row_id` is the container id and the offset in it.

| Option | Verdict |
|---|---|
| Install the files on nodes as replicas | Writes each byte once, but is a second write path, which trusts a client's blocks. |
| Store old ids in a column | Changes the schema and the order that `LIMIT` follows. |
| Create the same containers, and import each file into its own | Chosen. It writes each row twice. |

The second write is not waste alone: the node compares the digests of (row id, values) of the appended blocks and the
file's, which is the proof that the restore is exact. So a restore always copies the layout, where an import skips a
trivial one.

To hide an unfinished table, a temporary name would need a rename in the directory, and would discover a taken name only
at the end. A flag in the table's options is atomic with its creation, and reserves the name.
