# Admission by a query's whole work

## Problem

A node admitted a page by that page's wait alone, and divided its time equally. At 1.5 times their capacity, long aggregates all started, all slowed, and
all timed out.

## Options

| Option | Outcome |
|---|---|
| Each node admits by the work that it has accepted | Not used. A query needs all its nodes, and they would admit different queries. |
| Serve the oldest query first | Not used. Every query then starts too late to finish, and a large one blocks small ones. |
| The client watches its own rate | Not used. A new query goes first within its client, so its early rate says nothing. |
| Nodes report the share that a new long scan would get, and the client decides once | Chosen. Nodes keep no state for it. |

## Results

Four nodes of a debug build on a busy machine, 20 containers, 0.55 CPU seconds a query, a timeout of 5 s, and Poisson arrivals from 8 clients:

| Version | Closed loop | Answered at 5 times that rate |
|---|---|---|
| Reject past two thirds of the timeout, after whole first pages | 4.5 a second | 2.0 a second. Three of four admitted queries timed out, and the first pages of rejected ones ran ahead of them. |

## Limits

The cost is extrapolated from rows, so a filtered scan of a few containers is capped at 64 times its first pages, and is admitted too easily. Scans that return rows,
and queries without a timeout, are not checked. Small queries that are admitted later can still make a large one late.
