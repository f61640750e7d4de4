# Replacing a rack's index copies, and their return

## Problem

In [the whole day](where-the-time-goes.md#the-whole-day), a rack that had been without power for 31 s returned, and 4,402 queries timed out in the next 20 s. Losing it had failed none.

## What the timeline shows

The run has no counters of that minute, so this rests on each second's median latency and scanned rows. Without a fault they were 22 ms and 2 billion rows a second.

| Fault | Median during it, ms | Rows a second during it, billions | Then |
|---|---|---|---|
| Power loss for 31 s | 24 to 36 | 6 to 7 | **155 to 214 ms from 30 s**. The first timeouts were of queries from 29 s, before the return. The rows fell only at 50 s. |
| The rack is destroyed | 75 to 101 | 9 to 12 | **262 to 354 ms from 50 s, although nothing returned** |
| Four other rack faults of about 31 s | 22 to 104 | 4 to 17 | At most 81 ms. The rows fell 2 to 18 s after the return. |

The first guess, cold caches on the returning nodes, was wrong. A rack's copies are replaced after 20 missed reviews, which is 30 s at the least. In the first row that probably coincided with the return.
The extra rows are those of the queries that need a lost primary's old rows, about 300 a second, and as many then timed out.

| Cause | Change |
|---|---|
| Each node whose secondary became a primary read all the old containers for itself: about 30 passes over most of a billion rows. | The primaries of one change share one shuffle, of their cells alone. |
| All of the rack's other copies, about 5 GB, were copied in the same review. | One review replaces a copy for every 8 nodes, or 4 MiB for each. A node that returns meanwhile keeps the rest. |
| After a restart, each copy lacks the rows since its own last spill, so each made a pass of its own over nearly the same rows. | The missed rows of an index are split into disjoint sets, and each is read once for all copies that lack it. |
| Until then, a returned primary rejected the queries of its old rows, which it had. | The client accepts its answer. The node's bounds show that the missing rows cannot match, or else only their containers are read. |

## Results

Fifteen node processes in five racks, each capped at 0.3 cores, had 28 million rows, two global indexes with short secondary copies, 2,000 queries and 60,000 new rows a second. One rack was killed and restarted. The runs
alternate between the switches of one build. The machine had a load of 70 to 300, so the counts are reliable and the latencies are not.

| Away for 25 s, so its copies are replaced | Before | After |
|---|---|---|
| Pages extracted from containers | 3,691; 2,975; 3,463 | **606; 547; 606** |
| CPU time of that extraction, s | 5.5; 4.6; 5.2 | **2.8; 2.0; 2.1** |
| Requests of queries to containers | 1,213; 1,616; 2,013 | 1,105; 820; 815 |
| Worst p99 of 5 s, ms | 750; 1,582; 1,763 | 455; 446; 230 |
| Longest append, ms | 1,247; 872; 2,166 | 758; 680; 644 |

| Away for 6 s, so its copies catch up | Before | After |
|---|---|---|
| Pages extracted from containers | 1,003; 972; 782 | **606; 598; 527** |
| CPU time of that extraction, s | 1.7; 1.5; 1.3 | 1.1; 1.0; 1.0 |
| Requests of queries to containers after the return | 336; 598; 317 | **215; 208; 38** |
| Longest append, ms | 993; 2,779; 931 | 584; 2,337; 542 |

The pages of the first table are the gain of the shared shuffle, and those of the second that of the shared catch-up. The first grows with the number of promoted primaries: about 6 here, and 30 on 120 machines.
The pacing and the answers of a returned primary were not measured alone.

No answer was wrong, and no append of these 12 runs failed. **One of these runs failed 5,092 queries**: the second with the changes and 6 s away. Its machine had no idle time, and its p99 was 1.1 s before the fault. No other
of them failed a query, with or without the changes, so this setup reproduces the wasted work but not the timeouts. A further run, meant to measure the returned primary's answers alone, was
overloaded from its first second, with the machine 99% busy. It failed 22,980 queries and 352 appends, and is in neither table.

## What stands in the way

- None of this has run on 120 machines.
- While a rack is away, the queries of its primaries' old rows read about 20 million rows each. That tripled the rows that the cluster scanned, and is the likely cause of its p99 of 330 ms. Secondary copies with all rows
  would end that, but two copies of both indexes exceed the index space.
- A partition with only one copy is still rebuilt by a pass of its node's own.
