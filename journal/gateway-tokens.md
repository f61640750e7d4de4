# Thousands of tokens in one gateway

## Problem

The gateway kept one client, with its connections, caches and threads, for each of 64 tokens. With 600 analysts almost every query created a
client, and the median latency was 4 to 10 s.

## Options

| Option | Outcome |
|---|---|
| More clients | Rejected. Connections grow as tokens times nodes, and each token warms its own caches. |
| One client, and a token in every request | Rejected. Each cache of names, schemas, routes and plans would need its own check of rights, and one omission would leak. |
| One client for each distinct set of rights; a scan carries the token of its caller | Chosen. A cache holds only what all of its users may read. Nodes still check, list and limit each query by its own token. |

A write uses a client of its own token, so that the commit has the right author. Threads are leased for a statement, so their number follows the
running statements.

## Result

600 connections offered 300 queries a second to a development build, with 3 million rows on 6 nodes. Other work saturated the machine in both runs,
and more in the first, so the latencies say little. No query failed.

| Tokens | Median latency | The gateway's CPU time a query | Requests to nodes a query |
|---|---|---|---|
| 40 | 1,580 and 63 ms | 4.1 and 2.8 ms | 6.3 and 7.7 |
| 600 | 1,266 and 87 ms | 3.6 and 2.7 ms | 4.8 and 7.9 |

A release build on an idle machine of 32 cores, with 60 million rows on 12 nodes, ran each case three times in turn. None of 21,600 queries failed.

| Tokens | Median latency | 99th percentile | The gateway's CPU time a query |
|---|---|---|---|
| 40 | 20.0, 19.6 and 19.3 ms | 35, 3,402 and 34 ms | 3.0 to 3.1 ms |
| 600 | 19.4, 20.5 and 18.4 ms | 35, 35 and 34 ms | 3.0 to 3.2 ms |

The cause of the one slow percentile is unknown. The machine's processors waited 11 s in total for their host during these runs.

## Limits

600 tokens with 600 different sets of rights, or that all write, still have their own connections. The organizer of a group commits under the name
of one member.
