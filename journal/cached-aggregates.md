# Cached partial aggregates

## Problem

A dashboard repeats one aggregate over a moving range of time. Each refresh scanned the whole range, so at 1.5 times the nodes' capacity none of
about 200 refreshes was answered.

## Options

| Option | Outcome |
|---|---|
| Results in the client, by table version | Not used. Every append invalidates them, and clients share nothing. |
| Materialized views | Not used. They need a declaration, commits and space. |
| Groups of each container | Not used. The open container, and the one at the start of the range, would be read whole. |
| Groups of each block, on the node | Chosen. The key is the block's hash, its first `_row_id` and the plan without its time bounds, so nothing is ever invalidated. |

## Decisions

| Question | Choice | Why |
|---|---|---|
| When does an entry apply? | Every row of the block is visible, and its statistics are inside the time bounds | The dropped conjuncts are then true for every row. |
| Which blocks? | At least 16,384 scanned rows, and at most half a byte of groups for each | Selective queries would pay for an aggregator of each block and never recur. Many groups cost as much to merge as to compute. |
| Which replica? | One by a hash of the container, for an unselective aggregate of at least 16 containers | The least loaded one would have to be warmed three times. Narrow scans still choose by load. |

## Result

A grouping of 8 million rows in one container took 0.14 CPU seconds at first and 0.05 from its third run, of which 0.02 is the command's start (release build, 6 nodes).
`rows_scanned` includes the rows of cached blocks.

The aim for a refresh was 5% of the first run's CPU time. On 60 million rows and 12 nodes, a dashboard of the whole table took 1,498 ms, then 141 ms, and about 21 ms
(1.4%) from its third run. One of a moving week took 977 ms and then about 175 ms (18%), which misses the aim.

## Blocks that span a bound

Some rows arrive a day late, so each container spans 25 hours, and the start of a week divided about 16 of its 112 containers.

| Option | Outcome |
|---|---|
| An entry that stays valid until the bound passes a row | Not used. It fails as late rows get more frequent, and always for a block that is ordered by another column. |
| Groups for each interval of time | Not used. It multiplies the entries' size and the cost of the first run. |
| An entry for the rows from the next of 32 to 64 fixed times of the block, and a scan of the rows before that time | Chosen. It still tests every time of the block, and aggregates few rows. |

A cursor cannot resume only some rows of a zone. So if the second scan does not end within a page, both results are dropped, and the block is scanned as a whole.

`bench/measure_dashboards.py`, 36 million rows, 6 nodes on a busy machine, and a week that moves by a minute; CPU time, one run each:

| | First three runs, ms | Mean of the next 28 |
|---|---|---|
| Before | 695; 467; 394 | 113 ms (16.2%) |
| After | 695; 230; 80 | 19.5 ms (2.8%) |
| After, on 8 cores of its own | 670; 118; 40 | 15.9 ms (2.4%) |

## Limits

A page that ends inside a block caches nothing of it, so the second and third runs still cost more. A block is divided only for filters of times, strings and booleans. Exchanges do not read the cache.
