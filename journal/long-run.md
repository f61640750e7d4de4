# Thirty minutes of faults on 120 node processes

A check of the promises, not of speed: every answer is right, no append fails or takes over 3 s, and no node exceeds its memory limit.

## Method

The nodes were a release build of 1777732 with default settings, 256 MiB each, on loopback. They shared 12 cores of a 32-core machine with four
load generators in a debug build. Other work kept the machine's load average at 30 to 158 and used the same disk, but had a lower CPU weight.
The table was loaded first, and all nodes were then restarted.

```sh
restow-bench scale --cluster cluster.json --generators 4 --generator-index N --rows 10000000 --container-rows 2500 --clients 60 \
  --region-rows 300 --rate 10 --append-rate 5 --append-rows 50 --scan-rate 0.02 --duration 30m --query-timeout 30s \
  --stress-delay 3m --scan-duration 20m --step-timeout 15m
```

The clients' organizers created two global indexes. After 12 minutes, `restow global-index create` added a third.

A script, which is not in the repository, began one fault 8 s after `restow status` was healthy again. The kinds took turns, and so did the targets,
which it found from the nodes' request counts: the leader that took the appends, the table log's leader, any node, the directory's leader and a relay.

| Fault | How | Count |
|---|---|---|
| Kill | `SIGKILL`, and a restart after 15 s; once after 345 s, which is past the repair delay | 15 |
| Pause | `SIGSTOP` for 15 s | 13 |
| Cut off | For 15 s, routing rules discarded every packet of the node's port and of its own source address | 13 |
| Empty | `SIGKILL`, and a restart without the data directory after 15 s | 12 |

## Results

One run, on 2027-01-09.

| | |
|---|---|
| Answers | 0 wrong of 626,480, and no query failed |
| Appends | 9,000, none failed. Median 12 ms, p99 225 ms, **longest 0.93 s**, while the directory's leader was cut off. |
| A plain write and sync of 4 KiB, ten times a second | Median 1.5 ms, p99 23 ms, longest 0.44 s |
| Peak resident size of a node | 220 MiB of 256; the median node's was 172 |
| Queries of the mix | Median 15 ms, p99 170 ms, longest 6.3 s |
| The scan | 10,011,146 rows in 1,200 s, while 81 sealed containers were rewritten |
| The herd | 293 rounds, each with one commit and 39 conflicts |
| 300 filters on one block | 599,486 answers, no miss, p99 66 ms |
| The third index | Built in 124 s, during four faults |
| Afterwards | 4,181 containers with three replicas each. `restow verify` found all replicas and all 1,801 copies of partitions intact. |

- The default version retention is as long as the run, so no block was collected under the scan.
- Five windows of 5 s had a query of 2, 4 or 6 s, each while a node was paused or cut off, and after the third index had taken space from the others.
  From reading, and not verified: if one copy of a partition is unresponsive and the other is not built yet, `read_group` waits 2 s for the
  connection to fail, and again after each change of the index.

## A rate that the machine could not serve

An earlier run of 4 minutes had 50 queries and 20 appends a second, the same faults, and no priority, so it got 3 to 10 cores at a load average of
up to 484. Before the indexes exist, a lookup asks all 4,000 containers, and the nodes spent 300 ms of CPU time for each answered query of the mix.

No answer of 9,848 was wrong, no node passed 231 MiB, and `verify` found everything intact. But 714 queries timed out after 30 s, **309 attempts of
appends failed, and the longest append took 93 s** with its retries.

Repeated for 150 s with priority, no request failed and no answer of 38,653 was wrong. The 12 cores were saturated for the first 20 s, just after a
restart of all nodes and with the appends' leader killed, and **an append took 11.4 s**. After that none took over 0.72 s, through the first builds.
No sync took over 0.44 s, so the disk was not the cause. That is [still open](bugs/open-node-health.md).
