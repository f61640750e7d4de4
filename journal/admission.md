# Admission and failover

Unless stated, the figures are from 8 cores of a shared 32-core AMD EPYC virtual machine that ran nothing else on those
cores. Its other cores were busy, and the capacity of the 8 varied by about 30% with them.

## Problem

When the table log's leader fails, queries wait for the election and then arrive at once. Nodes refused that backlog as
an overload, and a client's 64 retries ran out: 314 queries failed in three of five SIGKILL trials. Three seconds of free
retries after a lost connection did not stop that, and a flapping node would have renewed them for ever.

## A queue in the client

| Option | Verdict |
|---|---|
| Every query waits until its deadline | Without a timeout, an overload leaves a backlog of 30 s. |
| Nodes accept a longer queue until it first overflows | The client still runs thousands of queries at once, in no order, beside its appends. |
| Last in, first out | The oldest query of a failover would wait for the whole backlog: 0.8 s × 0.7 / 0.3 = 1.9 s more. |
| **A bounded number of first pages in flight, and a queue in the order of the queries' start** | Chosen. A refusal returns a query to the queue and lowers the bound. |

Only the chosen one was built. What separates a failover from an overload is not the backlog's size but its trend: one
shrinks and the other grows. So queries fail only when the queue is both old and growing, and nothing in the rule knows
about nodes. A batch of thousands of queries from one client now completes too.

A slot covers one request, not a result stream, so slow readers hold none. It is taken after the version read, so a
table without a leader takes none. A stream can be polled once and left, so slots lapse.

Wrong guess: that the queue could come after planning. At five times the capacity the client then spent its cores on
queries that it later refused. Behind a backlog, a query now waits before it is parsed.

| Goodput at five times the peak | Timeout of 1 s | Timeout of 30 s |
|---|---|---|
| The queue after planning | 85% | 34%, and latency was not normal 3 s after the drop |
| Before parsing behind a backlog; late scans lower the bound; the load generator wakes every 0.5 ms | 88% | 82%, and normal after 2.25 s |
| A scan is late after 125 ms whatever its timeout; the generator spawns no task for a refusal | 79%, 89%, 92% | 51% while the machine's load average was 150, and normal after 0.25 s |

The rest is the cost of refusing: about 5 µs of the client's and the generator's CPU time for each of 78,000 refusals a
second, which is 5% of the 8 cores.

## Where a paused node cost two seconds

With the queue, no query failed, but SIGSTOP still stalled some for 1.8 to 2.1 s. A log of every wait over 100 ms showed:

| Wait | Length | Cause | Change |
|---|---|---|---|
| The version read | 0.8 s | An election timeout of 0.6 to 0.9 s | 0.45 to 0.65 s. Pre-votes and the leader's stickiness make a false timeout harmless. |
| 894 of about 2,200 first pages failed | 0.35 s | The version read had met the silent node and told nobody. That is more than one node's share, so live nodes probably missed pings in the client's own backlog. | The connection pool keeps one silence flag per node, for all callers. A ping's timeout counts ticks. |
| Pages that succeeded | 0.5, 1.0 and 1.5 s | Multiples of a read cache's fetch timeout: each fetch tried the paused replica anew. | Fetches use the same flag, and clients list no suspected source. |

Together these gave slowest queries of 0.78 to 0.93 s. One run between had a trial of 2.5 s, whose backlog did not shrink
for 8 s. A benchmark had just started on the neighbouring cores; whether that was the cause was not established.

The flag ends when the ping is answered. The earlier one lasted 3 s, also after a false alarm.

Repairs hashed and wrote at the priority of appends. Those steps now run at nice 15. Their network half, about 1 s of CPU
time per gigabyte, still does not, and is the cause of the second rise in latency 3 to 5 s after a failure.

## When the failure takes capacity too

With five nodes on a core each, three of six failures had a p99 of 1.3 to 1.7 s, and none failed a query. In the worst, the
slowest query of each second rose by 0.3 s a second from the start, before any repair, so the load exceeded the capacity.

Wrong guess, as far as one run on contended cores shows: that the newest container's two remaining replicas were the limit.
The four survivors' CPU time was even. Their sum was 10 to 25% higher than the five nodes' had been, with read caches and
repair, and 70% of the peak leaves four nodes only 14%. Not tried: using no read cache while every node has a queue, and
pausing long scans, merges and repairs during a backlog.

## Hedging

A ping does not notice a stalled disk. The objection to hedging was that a full queue looks like a slow node, so an overload
would run every page twice. A hedge therefore carries a timeout of 50 ms, and the existing admission rule makes a busy node
refuse it. A budget of tokens earned by answers was written first and dropped: a new client, such as a command line, has
earned none, and one that has spent them all on a stalled node never earns more. The budget is a rate.
