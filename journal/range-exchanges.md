# Range exchanges

## Problem

A sort, and a window without `PARTITION BY`, ran on one core of the client. `rank` of 20 million rows took 10 times DuckDB's time.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Where do the split points come from? | A stage that samples about 32,768 rows by a hash | The sample depends only on the rows, so a task that runs again derives the same ranges. |
| A frequent key | The order column is the last key of a split point, unless the function needs all peers in one range | One key is then divided like any other. |
| `lag`, `lead` and `ROWS` frames | Each range also gets rows of its neighbors, which it drops afterwards | The operator stays that of a partitioned window. |
| Ranks and running aggregates | A stage reduces each range to a state, and each range continues from the states before it | The states merge exactly, so the answer does not depend on the ranges (I7). |

## Results

20 million rows, 6 nodes and DuckDB 2.0.1 on the same 8 cores; wall time over DuckDB's, the median of three runs, and all answers equal:

| Query | Ratio |
|---|---|
| `rank`, where one key has 40% of the rows | 2.4 (10.4 before) |
| `row_number`; a running sum; `lag` | 0.8; 1.3; 1.1 |
| A sort with an `OFFSET` of 19 million | 0.7 |

## Limits

The sample is a second scan of the keys, so an input that is not a scan, such as a grouping, is still sorted in the client. So are `RANGE` frames with an offset and
`IGNORE NULLS`, whose reach in rows is unknown. The client still downloads a sorted result.
