# Tuning ClickHouse and DuckDB

## Problem

A ratio to a peer means little unless the peer is tuned as its expert would tune it, and the harness stays out of
its figures.

## Layouts

CPU milliseconds per query on one thread: 500 of the main job's queries on 100 million rows, on their second pass.
The 32-core AMD EPYC had a load average of 80 to 270, so differences under 20% are ties.

| System | Layout or setting | Region | Lookup | Aggregate | Program | Table scan |
|---|---|---|---|---|---|---|
| DuckDB | One table by day and Morton code; row groups of 16,384 | 13.3 | 8.6 | 18.3 | 15.6 | 956 |
| | A table per day, row groups of 8,192; the copy with row groups of 122,880 | 7.3 | 3.9 | 16.6 | 8.9 | 587 |
| | The same with five optimizer passes off | 6.5 | 3.6 | 16.3 | 8.1 | 758 |
| | **The same with row groups of 4,096** | 5.8 | 2.7 | 17.7 | 7.2 | 609 |
| ClickHouse | Daily partitions, Morton order, minmax index, granules of 1,024 | 16.4 | 6.3 | 48.3 | 22.6 | 531 |
| | One partition ordered by (day, strip of latitude, longitude) | 11.1 | 6.2 | 19.2 | 13.6 | 658 |
| | **The same with the uncompressed cache** | 9.2 | 4.9 | 17.1 | 11.7 | 560 |
| | Also with profilers, logging, compilation and lazy reading off, and small read buffers | 12.3 | 6.7 | 21.3 | 15.1 | 502 |
| | Also without `PREWHERE` | 13.7 | 6.6 | 29.2 | 17.7 | 673 |

A second build of the chosen ClickHouse layout measured 11.1, 6.3, 20.6, 14.9 and 583, so the gain of its cache is
within the noise. Lookups and table scans read a second copy in both systems. ClickHouse stores 36 bytes a row and
DuckDB 43, copies included.

DuckDB tests the zone map of every row group of a table, about 1 µs each. Small row groups therefore pay only once
the table is cut into days by hand, and the client names the days. That more than halved the region query, and makes
DuckDB the best peer. The first guess, ClickHouse's usual daily partitions with a skipping index, was the slowest.

Not tried: a ClickHouse server (none is packaged for this machine), projections in place of the copy, an ART index,
and uncompressed storage.

## The harness's share

Queries a second on 8 cores, with no socket, in alternating runs:

| Way of calling | Rate | Cores busy |
|---|---|---|
| DuckDB, 8 threads, `sql()` | 570 to 862 | 5.0 to 6.1 |
| DuckDB, 8 read-only processes, `sql()` | 644 to 1,142 | |
| **DuckDB, 8 threads, `execute()`** | 892 to 1,133 | 5.6 to 6.4 |
| DuckDB, 16 threads, `execute()` | 739 to 1,093 | 5.9 to 6.5 |
| ClickHouse, 8 threads | 604 to 686 | 6.8 to 7.0 |

DuckDB's own warning recommends `sql()`, and following it cost a third of the rate. Processes would use the idle
cores, but only one process can write a DuckDB file, so each would have to ingest every append. Processes with
`execute()` were not timed; the idle cores bound that gain at about a quarter.

## Checking a system without versions

Filtering on a batch number would pin the version, at the price of one more column in every query. Instead the driver
commits appends in order, and the oracle accepts the answer at any point between the last append acknowledged before
the query and the last one sent before its answer. Daily partitions would break that, because ClickHouse commits each
partition of an insert separately; the chosen layout has one.
