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
| Past half, with a short first page for 5 s after a rejection | 8.0 a second | 2.4 a second. Four of five admitted queries timed out. At 0.7 times, all 35 were answered. |

The aim was 90% of the closed loop's rate. The machine's load differed between the rows, so only their ratios compare.

A lower limit after a rejection (an eighth of the timeout) was not enough. On 8 cores of a release build, 2 clients got 0.5 answers a second at 5 times a closed loop's 23,
and 8 clients 2.1 of 17.6. A sampled scan decides after its first response, which comes from the least loaded node, and a node's queue shows only the current pages of a client's scans.

So after a rejection a client now counts its own running scans, and applies the load of that rejection when the first node is idle. Six nodes of a debug build on 8 cores of a
busy machine, 0.6 CPU seconds a query, a timeout of 5 s, and one run of 7.5 s for each cell. No admitted query timed out.

| Limit after a rejection | Clients | Closed loop of 8 queries | At 1.5 times | At 5 times |
|---|---|---|---|---|
| An eighth | 2 | 10.6 a second | 89% | 101% |
| An eighth | 8 | 10.6 | 74% | 72% |
| A quarter (the current one) | 2 | 7.2 | 98% | 104% |
| A quarter | 8 | 10.6 | 93% | 78% |

With 2 clients the closed loop itself had rejections (390 in 5 s with an eighth, 26 with a quarter), although its median query took at most a quarter of the timeout.

`bench/measure_dashboards.py` repeats this with a release build, 6 nodes and 1 CPU second a query. It ran twice with the same rule, on 8 cores of a machine with four times as many busy threads as cores:

| Run | Closed loop of 8 queries | At 5 times, 2 clients | 8 clients |
|---|---|---|---|
| Beside a compiler with the same share of the machine | 4.0 a second | 48% | 40% |
| Without it | 4.2 a second, on 4.1 cores | 131%, on 4.6 cores | 121%, on 4.4 cores |

No admitted query timed out in either. In the second, the nodes spent no more CPU time for each answer than in the closed loop, so rejections wasted little. But the cores that they got
changed from minute to minute, and the first run did not record them. So neither run decides whether the aim holds.

On 8 cores of its own, at commit `23305401`, one run met it. The closed loop had 10.8 answers a second. At 54 queries a second, 2 clients got 10.0 (93%) and 8 clients 10.5 (97%), all on 7.6 to 7.7 cores.
The other queries were rejected, and none timed out.

## Exchanges

A node rejects the first task of a query if the exchanges that wait for one of its four permits, times the mean time for which recent ones held a permit, exceed 40% of the
timeout. All nodes have about the same exchanges, so they agree; dropping tasks after a wait would drop different queries on each. Tasks of started queries go first.
The first version also counted the running exchanges. In a closed loop of six queries of 6 CPU seconds on 8 cores, one then failed; its error was not kept, but that rule would have
rejected it. The rate in an overload has not been measured.

## Next steps

Measure the rule of exchanges. These causes come from reading, and none has been confirmed.

- Of many noisy estimates, the lowest are admitted, and one high estimate starts 5 s of the lower limit. Average the cost over a statement's runs.
- The first page of each rejected query is wasted. Replicas are chosen without regard to the long queue.
- A new query overtakes admitted ones of its client, and its first pages those of all clients.
- A slow program's scan is divided before it has 256 rows, and each empty stripe then counts as a finished share of the rows.
  `experiments/work-admission-test.patch` has a test of that case, which fails. The tests have only the rule itself, and no cluster in overload.

## Limits

The cost is extrapolated from rows, so a filtered scan of a few containers is capped at 64 times its first pages, and is admitted too easily. Scans that return rows,
and queries without a timeout, are not checked. Small queries that are admitted later can still make a large one late.
