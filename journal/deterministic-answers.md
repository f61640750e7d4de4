# Answers that do not depend on the layout

## Problem

Invariant I7 says that no reorganization may change an answer, not even in the last bit of a float. The scan engine
keeps it for what is pushed down. DataFusion, which runs the rest, does not: it receives pages in the order in which
nodes answer, its sorts are unstable, its unions interleave by timing, its float sums round at each step, and it
orders a negative NaN below every number.

## Order

| Option | Outcome |
|---|---|
| Add `ORDER BY _row_id` to each order-sensitive function | Rejected. It is one special case per function, `stddev` takes no order, and its bits also depend on batch boundaries. |
| Carry `_row_id` through every operator as a hidden key | Rejected. `stddev` over a table would sort the whole table, and a `LIMIT` above a local filter could never stop early. |
| Always scan in `_row_id` order | Rejected. Plain filters and exact aggregates would pay for a sort that cannot affect them. |
| Propagate a need for order from the root to the scans | Chosen. |

The chosen design has three parts.

1. Execution is on one partition, and unions read their branches in turn. Every sort gets the position in its input
   as a last key. So each operator's output is a function of its input sequence.
2. A `LIMIT`, a sort that can have ties, a window, or an aggregate that is not known to be order-insensitive needs its
   input in order. Joins, windows and groupings do not keep order, so when it is needed their inputs are numbered and
   their output is sorted by the numbers. That also leaves the optimizer free to swap the sides of a join.
3. A scan that must be in order reads successive ranges of `_row_id` and sorts each in memory. The ranges start at
   131,072 rows and adapt to the number of rows that match. Adapting to bytes was the first idea; buffer sizes depend
   on the encoding, so the batch boundaries, and with them the bits of `stddev`, would have depended on the layout.

DataFusion's rule that enforces and removes sorts is replaced by one that only adds them, because the original
removes a sort below another sort, which here breaks the ties.

The cost is that local work uses one core, and that ranges are read one after another. One run each on 20 million
generated rows, with a development build (`opt-level = 1`), three nodes and three queries at a time on a busy shared
machine, so only the magnitudes mean anything:

| Query | Needs order | Time (s) | Client CPU (s) | Client memory (MiB) |
|---|---|---|---|---|
| `sum(lat)`, pushed down | no | 0.19 | 0.03 | 43 |
| `sum(sqrt(abs(lat)))` | no | 0.25 | 0.16 | 115 |
| `stddev(lat)` | yes | 1.8 | 0.9 | 442 |
| `SELECT *` | no | 1.1 | 0.6 | 118 |
| `SELECT * ... WHERE length(carrier) > 3 LIMIT 5` | yes | 0.10 | 0.04 | 103 |
| `SELECT * ... ORDER BY` an expression `LIMIT 5` | yes | 3.4 | 1.7 | 177 |
| `SELECT * ... ORDER BY lat` | yes | 16 | 17 | 3,076 |

Order thus costs about 3 to 7 times an unordered read. Reading the next range while the current one is sorted, and
skipping the sort for pages that are already in order, are untried.

## Floats

Canonicalizing floats at the scan would be simplest, but selected values must keep their bits. Instead a last pass
wraps every compared operand and every sort, group, join and partition key in a function that canonicalizes it. It
runs after the optimizer, which creates new keys from `DISTINCT`, `IN (subquery)` and set operations, and after
pushdown, which would not recognize a wrapped column.

`sum`, `avg`, and `min` and `max` of floats use the scan's accumulator. It cannot subtract a row, and adding the
negated value is wrong for NaN and the infinities, so a sliding window is a queue made of two stacks of partial states.

## What comparison with DuckDB found

The seeded random queries matched on their first run. Model-written queries aimed at unusual features found these:

| Symptom | Cause | Fix |
|---|---|---|
| `last_value(x ORDER BY y)` returned the first of the tied rows | A stable sort of the input is not enough: the accumulator keeps the first maximum | The position is appended to every aggregate's `ORDER BY` |
| A program trapped on a row that a join drops | Wrong guess: declaring a function volatile stops it at scans and windows, but not at joins | The filter stays above joins and groupings |
| `int8 + int8 > 100` matched nothing | Arithmetic wraps in the operands' type | Narrow integers are widened to 64 bits |
| `a - b > INTERVAL '1 day'` was false for 29 days | The duration is cast to an interval, and intervals compare field by field | The constant becomes a duration |
| `date + INTERVAL '36 hours'` lost 12 hours | The result is a date | The date becomes a timestamp |
| `real IS DISTINCT FROM 0.1` and `nullif(real, 0.1)` never matched | Only ordinary comparisons bound their constants | These and `CASE x WHEN` do too |
| `INTERSECT ALL` returned 29,551 rows for 50 | It is planned as a semi join | Refused, like `EXCEPT ALL` |

One attempt failed: skipping the optional sort that DataFusion requests for `array_agg(... ORDER BY ...)`, so that other
aggregates keep the row order. Its final plan check treats the optional order as required.

## Remaining gaps

- Beside an aggregate with its own `ORDER BY`, functions such as `string_agg` and `stddev` see that order. It is the
  same in every layout, but it is not the order of `_row_id`.
- Floats inside lists and structs are not canonicalized.
- An ordered scan of a reclustered container reads its row ids once per range.
