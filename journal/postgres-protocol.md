# PostgreSQL's protocol

## Problem

Analysts' tools speak PostgreSQL's protocol, and few speak Flight SQL. psql could not connect, SQLAlchemy needed an outdated driver, and
Superset's time charts failed.

## Libraries

| Library | Outcome |
|---|---|
| pgwire | Its messages are used. Its server is not: it buffers a message of up to 1 GiB before a handler sees it, also before authentication. |
| arrow-pg 0.16 | Not used. It needs arrow 59, and we have 60. |
| datafusion-pg-catalog 0.19 | Not used. It needs DataFusion 55, and we have 56. |

## The catalog

Tools send long queries of `pg_catalog`, with `regclass` casts, `format_type` and subqueries of catalogs that we do not have. We recorded what
they send to PostgreSQL 15, and made those queries run.

| Option | Outcome |
|---|---|
| Recognize each tool's queries | Rejected. Each release of a tool changes them. |
| A second DataFusion context, or an interpreter | Rejected. It would lack the bounds on time and memory that any token's query needs. |
| Each catalog as `VALUES` in the statement | Rejected. The statement would grow with the number of tables. |
| Catalogs as SQL views over in-memory tables of what the token can read | Chosen. They run as any other query. A subquery of a catalog that is always empty is removed before planning, so its functions and types need not exist. |

## Transactions

| Question | Choice | Why |
|---|---|---|
| When does a write commit? | At `COMMIT`, as one append or replacement | Drivers open a transaction by themselves, and pandas sends `DROP`, `CREATE` and many `INSERT`s in one. Committing each at once would make `ROLLBACK` a lie. |
| Changes that cannot wait, such as `ALTER TABLE` | They commit at once, and `ROLLBACK` then fails | Rejecting them would reject every driver's default mode. |
| Which version does a plain `BEGIN` read? | The current one, for each query | A notebook's connection stays in its implicit transaction for hours. It would see no new rows, and then `VersionExpired`. |

## Time zones

A rewrite of the plan applies the session's zone, since our calendar functions take theirs from the type of their argument. The direct
planner applies the zone to its literals itself, so such a connection keeps the short path.

## Cost

CPU time of the gateway's process for each query, beside that of a direct Python client. The table has four columns, and each figure is the range
of six runs of a development build on a loaded machine.

| Rows | Direct | Text | Prepared, binary |
|---|---|---|---|
| 10 | 0.26–1.06 ms | 0.34–0.93 ms | 0.37–0.86 ms |
| 3,000 | 0.23–0.67 ms | 1.7–2.8 ms | 1.0–1.7 ms |

In the same run, a query of 10 rows added at most 0.17 ms. It added 0.7 ms at first, with 14 context switches between the connection's thread and
the statement's runtime. A small query now starts on the connection's thread, and only a longer one moves to a runtime. Formatting takes 0.5 µs a row.

With a release build, `bench/measure_postgres.py` shows that the gateway adds 0.10 to 0.18 ms to each of three small queries, and 0.23 ms in the worst
of five rounds.

## Tools

Superset 6.1.2 drew a daily line chart in a browser, with `doc ->> 'fw'` as its dimension and `'t1' = ANY(tags)` as a filter. Its wheel needed `rich`,
`cachetools` and Flask-Caching 2.3.1. SQL Lab failed on the lock of Superset's own SQLite file. The ODBC driver found a bug: a transaction could not read its
rows if their table had an array column, since the table in memory got lists in place of their stored form.

## Next

Batch the executions of one prepared `INSERT`, each of which is planned (1 ms a row with `executemany`; `COPY` takes 1 µs). Give errors
a SQLSTATE where they arise: that of an `InvalidInput` is now chosen by its message. Run transactions under the fault harness.
