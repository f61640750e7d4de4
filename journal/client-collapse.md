# Clients that fall behind, and nodes that are slow

## Problem

At full size, a client process that fell behind its schedule stayed behind, and the nodes then saw 5,000 to 10,000 `directory.find_table` calls a second instead of 50.
It happened again to two of 24 generators in the [third run](where-the-time-goes.md), this time with each machine's TCP counters and all nodes' metrics read every 5 s.

| A generator with 25 clients | Healthy | Paused for 3 s | Collapsed |
|---|---|---|---|
| New connections a second | 3 | 250, for 5 s | 400 to 940, for 45 s |
| Retransmitted segments a second | 2 | 1,300, for 5 s | 500 to 2,500 |
| Open descriptors | 3,200 | 4,300 | 6,600, of 20,000 allowed |

A first guess, that descriptors had run out, was wrong. The loop is inferred from these counters and the code:

1. The process is short of CPU time, so calls and pings are late. A ping beside more than two scans opens a connection, and the TLS handshake counts toward its 250 ms.
2. Nodes become suspected. Each gets a search for a forwarder, which opens up to four more connections, every 0.7 s. Handshakes that take 2 s fail and start again.
3. A query whose only copy is suspected reads the container list, 6 MB for a cold client. A failed connection starts that read again.
4. Every query that waits for that read asks the directory twice a second whether the table's name has moved. That was the flood.

## Changes

| Change | Why this one |
|---|---|
| Timeouts of pings and connections, and the interval of route checks, grow up to fourfold with the median of the latest pings of at least three nodes. | If most nodes look slow, the observer is. A fixed longer timeout would delay every real failover. The maximum instead of the median would follow the slowest host. |
| A response on a ping's connection restarts its timeout, and a process opens two connections a second for pings. | A ping can then share the scans' connection. |
| A process sends 10 pings a second for late calls, after a burst of 64. | During the loss of a rack, 600 clients sent 30,000 a second to healthy nodes. A missed heartbeat still causes one. |
| Hedges are a tenth of the reads plus 5 a second, instead of 50 a second. | 50 was 70% of one client's rate, and 1% of a gateway's. |
| A client checks a table's name twice a second, however many queries wait. | |
| A client reconnects to four of its down nodes a second. | That rate grew with clients times dead nodes. |
| Rejections lower a client's limit to no less than a quarter of the nodes. | One lagging copy of 120 nodes held up the scans of all. |
| A detour needs a forwarded handshake that beats the direct one. | A saturated node answers a ping on an open connection in one turn, and a handshake in several, so the old comparison favored the forwarder. Testing whether TCP connects was rejected: a proxy that drops data passes it. |
| A node that loses to a hedge misses 6, then 36, then 216 of its turns. | Its penalty used to halve in 100 ms, and one of 600 clients asks a node about once in 2 s. A penalty in seconds would take a third of a three-node cluster from a gateway for one late read. |

Sharing suspicions between the clients of one process was rejected: only the benchmark has many clients in a process.

## Results

These are from the [next run](where-the-time-goes.md), at 70,000 queries a second instead of 42,000. All the changes above were in it together, with second copies of the partitions, so none has a gain of its own.

| | Before | After |
|---|---|---|
| `directory.find_table` a second, while a generator is behind | 8,000 to 10,000, from two | At most 120, from one |
| New connections a second of such a generator | 400 to 940 | 150 to 270 |
| Pings a second while a rack is cut off | 30,000 | 700 |
| Detours on 1,000 processes, with no link cut | 692 | 0 |
| p99 with 100 ms of delay on one node | Not measured | 52 to 66 ms |
| A generator beside 36 busy processes for 6 s | Not measured | No failure, and no new connections |

**The collapse is not gone.** Two generators recovered by themselves after 10 to 15 s at 2,500 queries a second each. At 2,900 and 4,200, four did not before their schedule ended or gave up. Retransmissions, 1,000 to 2,400 a
second, came first, and new connections after them. So the first cause is that the machine's tunnel lacks the CPU time for the responses, and no client could keep the schedule.

## A limit that follows the transit delay

### Problem

The slots of 25 clients together allowed 1,200 scans in flight even at their lowest, and each client judged only its own. Locally, a CPU quota of about half of a generator's need reproduced the appends of the full-size
run: 8.9 s, of which 3.4 in `VersionRead`, 2.3 in `Retry`, 0.8 in `Upload` and 0.7 in `Seal`. Queries started up to 2 s late, so most of the backlog was in the runtime's queue, where no admission rule saw it. A client
seals nothing itself: `Seal` is the time of attempts that other appends have overtaken.

### Options

Only the last was built.

| Option | Verdict |
|---|---|
| A runtime of their own for appends | It does not help behind a full link, and the caller's own task still waits. |
| One queue for the process | A gateway's light user would wait behind a heavy one. |
| A thread that measures the runtime's lag | It misses a full link, and takes stolen time for a queue. |
| A limit from the whole duration of scans, as before | It also falls while nodes wait for a version or for rows, which no limit shortens. |
| **One limit for each client of a runtime, from the calls' time outside the nodes** | Chosen. A response's header has its node's time. |

Every 100 ms the limit is multiplied by (node time + target) / (node time + delay), within 0.6 and 1.4. The delay includes the least length of the runtime's global queue. A first target of 30 ms, with factors
from 0.5 to 1.5, swung between 1 and 14 scans on a busy machine with no quota at all, so it is 60 ms. A delay that remains at the lowest limit becomes the base delay, so that a distant client is not limited.

### Results

`restow-bench scale` with 25 clients, 1,000 queries and 5 appends a second, on 8 node processes of a 32-core machine at a load of 30 to 60. Each fault lasted 10 s, and each figure is of one run. "After" is a debug build,
with a quota of 0.25 cores for a need of about 0.4; "before" is a release build, with 0.13 cores for about 0.25. The link was a token bucket of 115 Mbit/s with a queue of 500 KB, which carries about 510 answers a second.

| | CPU quota: before | After | Full link: before | After |
|---|---|---|---|---|
| Longest append | 8.3 s | **0.77 s**; 0.50 s in a release build | 0.86 s | **0.31 s** |
| Answers a second in the fault's last window | 493 | 581 | 380 | 372 |
| p99 of the delay of a query's start | 2,337 ms | 80 ms | 137 ms | 4 ms |
| New connections during the fault | 177 | 16 | 993 | 381 |
| Failed queries | 0, after waits of up to 7 s | 4,134 | 824 | 5,582 |
| Median in the next window | 1,802 ms | 11 ms | 3,064 ms | 6 ms |

So more queries fail in a short starvation, which a queue of 7 s used to outlast: a backlog that still grows after 2 s is now seen, and rejected. A full link still loses a quarter of its capacity and opens connections,
since its queue drops packets before the mean delay reaches the target.

With a quota of 0.6 cores for all 8 nodes together instead, 2,149 queries failed and the longest append took 2.5 s. The median was 3 ms again two windows after the quota had ended. Replacing all clients later in that run failed one query,
but a build had begun on the same cores, so its latencies say nothing.
