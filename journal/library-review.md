# Assumptions about DataFusion, wasmtime and Flight SQL

Each assumption was read against the source of DataFusion 56.1, wasmtime 48, arrow-flight 60.3, tonic 0.14 and h2 0.4, and
each suspicion was then tried on a running cluster. Every fix has a test.

## DataFusion

| Assumption | Finding | Action |
|---|---|---|
| The planner refuses a clause that it does not implement. | **Wrong.** It never reads `PREWHERE`, `CONNECT BY`, `TABLESAMPLE`, `PARTITION`, `GROUP BY ... WITH ROLLUP`, `* ILIKE`, `SETTINGS` and several more. `SELECT count(*) FROM t PREWHERE id < 5` counted all 50,000 rows. | `ignored_clauses.rs` refuses them. Its patterns name every field of the syntax tree. |
| The need for `_row_id` order flows only from a step to its inputs. | **Wrong** for a recursive `WITH`, whose second term reads the first through a work table. A `LIMIT` there summed to 10 on one layout and 76,790 on another. | Both terms are always ordered. |
| A volatile function stays on the rows that the query gives it. | **Wrong** for correlated subqueries ([details](deterministic-answers.md#programs-in-correlated-subqueries)) and for a filter above `unnest`. | Both are fixed. |
| A predicate runs only on the columns that it names. | **Wrong.** From `a.k = b.k AND 12 / a.k > 1` the optimizer infers `12 / b.k > 1`, which failed on a zero in `b`. | `join_inference.rs` hides the keys from that rule if a predicate on them can fail. |
| A correlated subquery that cannot become a join gives a useful error. | It said "Physical plan does not support logical expression". | The message names the supported form. |
| `WITH ... AS MATERIALIZED` cannot bypass the ordering. | It would, but the generic dialect does not parse it. | None. A change of dialect must revisit this. |
| `DISTINCT ON`, `QUALIFY`, `any_value` and the approximate percentiles follow the input order. | Equal on two layouts. | None |

## wasmtime

| Assumption | Finding | Action |
|---|---|---|
| A trap is always an error. | **Wrong** in Python. Traps are signals, and wasmtime installs its handlers once. After `faulthandler.enable()`, a division by zero ended the interpreter. | The package turns `signals_based_traps` off. Nodes keep it, because the Spectre mitigations need it. |
| The calling thread has 256 KiB of stack left for `max_wasm_stack`. | wasmtime does not check, and aborts otherwise. An endless recursion at the bottom of a plan of 58 nested sorts and groupings still gave an error, in a debug build. | None |
| With no memory reservation, accesses are checked explicitly. | As documented. | None |
| NaN payloads vary unless canonicalized, and only reinterpretation, `copysign`, stores and SIMD reveal them. | No other way was found. The math imports return one NaN. | None |

## Flight SQL

| Assumption | Finding | Action |
|---|---|---|
| h2 sends a large message in large writes. | **Wrong**; see [the gateway](gateway.md#speed). | Writes are batched. |
| Only a `SELECT` needs a schema when it is prepared. | **Wrong.** `SHOW TABLES`, `DESCRIBE` and `EXPLAIN` had none, which a driver takes for a statement without rows. | They have theirs. |
| A `FlightInfo` may omit its schema. | ADBC then reads it from the stream, and so waits for `DoGet`, which makes DDL commit inside `execute`. | Kept. A driver that requires the schema will fail. |
| Unknown totals are -1. | `FlightInfo::new` sets that. | None |

The JDBC and ODBC drivers were not available, so only ADBC and pyarrow's client have run.

## Decoding before checking

A node checked the lengths of a request's lists after it had decoded them. One byte decodes to an empty program of 32
bytes, so a reader's 64 MiB request could take 2 GiB. A client's request is now limited to 8 MiB before it is decoded.
