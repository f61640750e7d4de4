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
| Past half, with a short first page for 5 s after a rejection (the current one) | 8.0 a second | 2.4 a second. Four of five admitted queries timed out. At 0.7 times, all 35 were answered. |

The aim was 90% of the closed loop's rate. The machine's load differed between the rows, so only their ratios compare.

Two changes followed, whose effect has not been measured: a scan counts as contended if most of its first pages say so, and for 5 s after a rejection a
client admits only up to an eighth of the timeout, so that an estimate that is four times too low still finishes.

## Exchanges

A node rejects the first task of a query if the exchanges that wait for one of its four permits, times the mean time for which recent ones held a permit, exceed 40% of the
timeout. All nodes have about the same exchanges, so they agree; dropping tasks after a wait would drop different queries on each. Tasks of started queries go first.
The first version also counted the running exchanges. In a closed loop of six queries of 6 CPU seconds on 8 cores, one then failed; its error was not kept, but that rule would have
rejected it. The rate in an overload has not been measured.

## Next steps

Measure both rules at 1.5 and 5 times the capacity. These causes come from reading, and none has been confirmed.

- Rejections named about 33 competitors where the rule allows 20. Of many noisy estimates, the lowest are admitted. Average the load over nodes and time, and the cost over a
  statement's runs.
- A sampled scan decides after one page, so one node with an idle thread admits it. Replicas are chosen without regard to the long queue.
- A new query overtakes admitted ones of its client, and its first pages those of all clients.
- A slow program's scan is divided before it has 256 rows, and each empty stripe then counts as a finished share of the rows.
  `experiments/work-admission-test.patch` has a test of that case, which fails. The tests have only the rule itself, and no cluster in overload.

## Limits

The cost is extrapolated from rows, so a filtered scan of a few containers is capped at 64 times its first pages, and is admitted too easily. Scans that return rows,
and queries without a timeout, are not checked. Small queries that are admitted later can still make a large one late.
