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

## Five wrong answers that were first only documented

| Symptom | Options | Fix |
|---|---|---|
| Integer `+`, `-`, `*` and negation wrapped | DataFusion's physical operator has a `fail_on_overflow` flag, but constant folding builds its own operators without it | After coercion each becomes a call of the scan's checked kernel, which pushdown turns back into arithmetic |
| With checked arithmetic, `a - b <> 0 AND 1 / (a - b) > 0` would divide by zero, since both operands can now fail | Left-to-right order would let the optimizer's order of conjuncts decide | Overflow has its own stage, before division |
| An ordered range with both a failing row and too many matches either failed or was retried shorter, by arrival order | | Both shorten the range |
| `string_agg` and `stddev` saw the order of another aggregate's `ORDER BY` | Appending the position to their `ORDER BY` gives conflicting requirements | A wrapper reports the order as merely beneficial, so no input is sorted. `array_agg` and `string_agg` already sort themselves; `nth_value` and `any_value` read from an ordered `array_agg`. |
| Floats in lists and structs compared by bits | | Canonicalization recurses, covers the list functions, and runs on constants before folding |
| A program in `ON` ran below the join | Overriding the filter pushdown rule misses equi-join extraction | Before optimization, calls move from inner joins to the filter above them. In an outer join they are guarded by the rest of `ON`. |
| A decimal with a float failed on NaN | | The decimal becomes a `DOUBLE` wherever DataFusion unifies types |

Checked calls exposed an older crash. `x * 1` used to be simplified away, which had hidden that four merged
projections of 240 operators each overflow the stack when DataFusion names the result (at about 700 levels). A filter
that keeps every row now separates projections whose depths add up to more than 256.

## Programs in correlated subqueries

DataFusion moves a subquery's correlated conjuncts into a join above it, and leaves the rest below. So
`EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND p(b.x))` ran `p` on every row of `b`, and a trap on a row that matches no
`a` failed the query. 13 of 16 test queries did.

| Option | Outcome |
|---|---|
| Wrap the call in `CASE WHEN correlation`, so that it moves into the join | Not enough: a subquery with an aggregate can only be decorrelated on equalities, and a call can be in the select list. It is kept for calls with an outer argument. |
| Filter the subquery's input by a semi join with a copy of the outer rows | Chosen. It covers `EXISTS`, `IN`, aggregates and `LATERAL` alike. The outer rows are read twice, and the program runs in the client. |

Outer rows that depend on `random()`, a recursive work table or a further correlation cannot be copied. There the program
still sees every row that passes the subquery's own predicates, which can fail a query but never changes an answer.

## Remaining gaps

- An ordered scan of a reclustered container reads its row ids once per range.
