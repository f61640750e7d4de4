# Planning SQL in microseconds

## Problem

A region query should cost about 300 µs of CPU in total. An earlier measurement put DataFusion 56 at 520 to 775 µs
to plan and run a trivial query with its default session, so the planner alone would be over the budget.

## Options

| Option | Result |
|---|---|
| DataFusion with a reduced set of rules | Built; it is the general planner. 127 to 362 µs, below. |
| Cached plan templates: replace literals by placeholders, and look up the rest | Not built. It must still tokenize every query, and it can save at most the parsing in the table below. Its plan would depend on the literals: `x > 2.5` on an integer becomes `x > 2`, `x = 2.5` becomes a comparison that is never true, and the optimizer folds constants and merges ranges. It would also need a key that covers the schema and the programs, and a one-shot command never gets a hit. |
| A direct planner from the syntax tree | Built and chosen. 5 to 14 µs with parsing, and no state. |
| A hand-written parser for the direct shapes | Not built. It could save up to 12 µs, 4% of the budget, at the price of a second grammar. Client CPU did become the limit, and syntax trees are now cached instead; see [query-cost.md](query-cost.md). |

Medians of 2,000 repetitions, as the range over three runs, in a release build with the system allocator. The
machine is a shared 32-core AMD EPYC whose load average was near 100, so small differences mean nothing.
`cargo test --release -p restow-sql --lib planning_time -- --ignored --nocapture` repeats it.

| Query | Parse (µs) | Direct planner (µs) | General planner, without execution (µs) |
|---|---|---|---|
| Region and time window, 5 columns | 11.3 to 11.7 | 1.3 | 127 to 137 |
| Key lookup with `ORDER BY` | 4.1 | 0.8 | 154 to 165 |
| Grouped aggregate over a region | 12.5 to 12.7 | 1.4 | 323 to 362 |

The first general plan in a process took 4.1 to 4.4 ms, against 0.1 ms for the first direct plan, because it builds
the session. The session is therefore a lazy static, which a command with a direct query never touches.

## Keeping two planners equal

- The direct planner reports no errors. It declines, and the general planner answers or explains. Its patterns name
  every field of the syntax tree, so a clause added by a new parser version is a compile error and not a silently
  ignored clause.
- Neither planner uses DataFusion's coercion for a comparison with a constant. Both call one function that expresses
  the constant in the column's type and adjusts the operator. The first idea was to imitate DataFusion's rules in
  the direct planner, but those rules are themselves wrong for this product: `decimal_column = 19.99` passes through
  a float, and a timestamp column is cast to nanoseconds, which fails for the year 9999.
- An unnamed output is named by its SQL text in both, instead of by DataFusion's rendering of the expression.
- `tests/test_random_queries.py` runs each random query bare and in parentheses, which the direct planner declines,
  and requires the same names, types and bits.

## Rejected along the way

- **Parsing `1.5` as a decimal everywhere** (`parse_float_as_decimal`). DataFusion then compares a float column by
  casting it to `Decimal(30, 15)`, which fails on NaN. Literals stay floats; their shortest digits recover the text,
  and a compared literal of more than 15 characters is kept as a string.
- **`ORDER BY` without `LIMIT` as a top-k of the greatest size.** Every node would sort pages that the client sorts
  again. The direct plan instead sorts once in the client, and starts again with the general planner, which can
  spill, if the rows exceed 128 MiB.
- **Common subexpression elimination** is turned off. It moves expressions into a projection below the filter, where
  they are no longer pushed down, and where a program would run on rows that other predicates reject.

## Hostile statements

The parser's recursion limit does not cover `1+1+1+...`, which it builds in a loop and drops recursively, so
operators are counted on the tokens before parsing. `WITH` queries that each use the previous one twice, and nested
`BETWEEN` or `coalesce`, make plans of exponential size from short text; both are measured on the syntax tree.

Those first limits missed several inputs, which a later round of generated statements found: `INT[][]...`, 900 window
functions and 2,000 pipe operators each overflowed the stack; 22 nested scalar subqueries took 6 s; 40 nested `nullif`
exhausted 8 GB; and a filter above 100 projections of `a + a` doubled at each one as the optimizer moved it down. The
first five are now refused, and a filter of more than 1,024 nodes stays where it is. A third round added chained
`PIVOT`, a 30-key `CUBE` and a plan 600 steps deep. The limits are a list of known causes and no proof that none is left; a
statement can harm only the client process that runs it.

## Reusing general plans

One `round`, `HAVING` or product in an aggregate sent a small query to DataFusion, at 2,600 to 7,300 µs of client CPU from
Python, against 500 to 900 for its neighbours.

| Option | Outcome |
|---|---|
| Teach the direct planner more expressions | Not built: a second implementation of every type rule |
| Cache the physical plan and replace its scan | Not built: operators keep metrics and filters between runs, and the plan holds the table version |
| **Plan the query once without the conjuncts that the direct planner reads, and add those to the scan each time** | Chosen |

The cached plan is the scan's output and a list of projections, filters, sorts and limits, which run on one batch. Any other
operator, a second table or a function of the time is not cached. Other literals are part of the key, and so is the schema.
A shape is planned at its second run, so a one-off query pays nothing. Past 65,536 ungrouped rows, or after an error in a
row, the general planner runs the query again and has the last word.

In one process, the templates `venue_shares` and `site_hours` now cost 190 to 300 µs in the client. On 1,850 generated queries
of one table, the third run equalled a fresh plan's answer. The first test found that the lexer took the `WHERE` of
`FILTER (WHERE ...)` for the filter, and did not know `%`.

An `IN` list is one placeholder, so lists of any length share a syntax tree, and bound parameters take the same path.

## Varying literals, windows and nested selects

The four tuning workloads all ran on direct or reused plans, so they hid what other shapes cost. Twenty everyday shapes over the 100
rows of one indexed key, from one Python process, showed it. A literal that varied outside a simple comparison made every query a new plan.
The general plan then also read the table in three ranges, and partitioned its window eight ways, because it expected millions of rows.

| Option for a varying literal in an expression | Outcome |
|---|---|
| Plan with sentinel values, and substitute them in the scan's expression | Not built. Types and rewrites depend on the value, and `cos(radians(?))` folds the sentinel away. |
| Plan the literal as a column | Not built. Literals have their own type rules, and constants would be computed for each row. |
| **Run only the expression stages of the general planner, on only those conjuncts** | Chosen. A constant conjunct is cached by its text. |

The cached plan now has no `WHERE` clause at all. Three more changes use it:

- A window or a local grouping keeps its physical operators, which are copied for each run and read one batch.
- The `WHERE` clause may be that of the first `WITH` query or of a subquery in `FROM`. The plan must have exactly one leaf, since an
  unused or twice-used `WITH` query would get the filter wrongly.
- A query whose other literals vary is planned each time, but runs as a reused plan does.

A shape remembers how many rows its last run matched, so a large one goes straight to the general planner and its pushdown.

CPU µs per query, client plus nodes, one run each on a busy 32-core AMD EPYC virtual machine. The second column also has the
[single round trip](version-reads.md#one-round-trip). DuckDB, with one thread and only a few rows in its table, took 400 to 1,700.

| Shape | Before | After |
|---|---|---|
| One comparison, for reference | 141 + 169 | 70 + 88 |
| `price * quantity > ?` | 1,531 + 558 | 482 + 300 |
| A distance with four literals | 2,082 + 602 | 821 + 344 |
| `lower(symbol) = ?` | 1,474 + 497 | 450 + 238 |
| `ORDER BY quantity - ?` | 2,279 + 586 | 833 + 258 |
| `HAVING count(*) > ?` | 2,735 + 562 | 833 + 214 |
| `median`, `stddev`, `arg_max` | 4,478 + 1,560 | 400 + 201 |
| `lag` | 4,914 + 1,431 | 359 + 181 |
| `row_number() = 1` in a subquery | 10,110 + 41,849 | 1,476 + 350 |
| An aggregate of a `WITH` query | 2,592 + 588 | 275 + 224 |
| A scalar subquery, which is not reused | 3,069 + 841 | 3,189 + 789 |

What remains of `row_number` is DataFusion's state for each of 100 partitions.

## Join order

DataFusion joins in the written order. TPC-DS 72 joins two fact tables before any dimension has filtered them, and exceeded the
4 GiB limit at scale factor 1. A cost-based order needs counts of distinct values, which no table keeps. The rule uses only the
tables' sizes: the smallest input is joined first, with its largest neighbour. The existing rewrite then turns each such join into
a filter on the nodes. The query takes 1.6 s, and all 121 TPC queries match. The other queries were not timed in both orders.

The written order defines the order of a join's rows, so it stays wherever that can show. A filter that can fail moves to the last join.

## As built: pushdown, the direct planner and plan reuse

| Part of a query | Runs on the nodes |
|---|---|
| An expression in `WHERE`, `GROUP BY`, an aggregate or `ORDER BY ... LIMIT` | Any operator, `CASE`, cast or function, except `random()` and other volatile ones, patterns that are not constants, and functions that build lists or structs (but `string_to_array` and `regexp_match` run). A key or an argument must have a column type. |
| A program call in `WHERE` | If every other predicate does too, and the `WHERE` is not above a join |
| `GROUP BY`, `DISTINCT` | With `count`, `count(DISTINCT x)`, `sum`, `avg`, `min`, `max`, `bool_and`, `bool_or`, `stddev`, `variance` and their `_pop` forms, `arg_max`, `arg_min`, `first_value` and `last_value`, each with or without `FILTER` |
| `ROLLUP`, `CUBE`, `GROUPING SETS` | For up to 16 sets, with one scan each |
| `median`, `percentile_cont`, `quantile_cont` | For up to 20,000 groups. A few scans narrow the range of each value, and the result is exact. |
| `count`, `min` and `max` of a whole table | From the blocks' statistics, except the bounds of strings. Their rows count as scanned. |
| `LIMIT`, `ORDER BY ... LIMIT` | For at most 1,048,576 rows |
| `row_number() OVER (...) <= k`, `DISTINCT ON` | For `k` up to 10. One scan for each rank finds the `_row_id`s, and another reads those rows. |
| A scalar subquery that names no outer column | It runs first, and its value is a constant. |
| An equality join, `IN` or `EXISTS` with an input of at most 100,000 rows | That input runs first, and its keys become a filter. If they are unique, the nodes also look up its other columns, and can group or sort the joined rows. |

Everything after `WHERE` needs the whole filter on the nodes. Comparing a bare column with a constant, or joining on it,
lets a scan skip containers, blocks and zones, and use indexes. `EXPLAIN` runs nothing, so only `EXPLAIN ANALYZE` shows
the rewrites that need a first scan.

Each page of a scan sends the groups and distinct values that it has met, so the bytes received grow with their number,
even if a `LIMIT` or a count makes the result small. The exception is an ungrouped `count(DISTINCT x)` of integers or dates within a
range of 16 million, for which a page takes one bit for each value of the range. The client merges them on all its cores. It runs the rest of a large
query, such as joins, windows and sorts, on up to eight. [Another entry](earlier-figures.md#analytical-queries-before-exchanges) has the figures.

Inner joins run in the written order wherever the order of their rows can show. Elsewhere, if two or more of their tables have
over 100,000 rows, the smallest table is joined first, and so filters a large one before that meets another.

A query of the following form skips DataFusion's planner; `EXPLAIN` shows `Planner: direct`. Both planners give
the same names, types and values. A constant is a literal, or a timestamp literal or `now()` plus or minus an
interval of weeks, days or smaller units.

```sql
SELECT columns, date_trunc('unit', column), count(*), or count, sum, avg, min, max of a column, each with or without FILTER
FROM table
WHERE columns compared with constants (also BETWEEN, IN, LIKE, IS NULL) and program calls, with AND, OR, NOT
GROUP BY ... ORDER BY ... LIMIT n OFFSET n
```

A process also reuses the general plan of a query that reads one table once, when it repeats with other constants or parameters in
the `WHERE` clause on that table. That covers any expression, grouping and window, also in a `WITH` query or a subquery in `FROM`,
while at most 65,536 ungrouped rows match. It covers no join, set operation or other subquery.
