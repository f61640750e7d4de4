# Transport

## Problem

A region query has a budget of about 300 µs of CPU in total, and it makes at least two calls: a version read and a
scan page. So a call must cost about 10 µs. A caller must also leave a dead or paused node within about 2 s, although
a legitimate call, such as the verification of a large rewrite, can take minutes.

All numbers come from a shared 32-core AMD EPYC virtual machine with a load average of 20 to 46. They are noisy, so
CPU time is the figure to compare.

## Calls are unary

Scans are stateless pages and blocks are at most 64 MiB, so nothing needs a stream. A frame is a 21-byte header, a
postcard message and a raw payload, which is written with a vectored write and read into its own allocation. gRPC
was not built or measured. It would have brought streams and flow control that nothing uses, and a copy of each
payload into a protobuf.

## Write coalescing

`cargo run --release -p restow-protocol --example call_cost -- THREADS` reports the CPU time of caller and server
together. Each cell has two runs, alternating with the other variant.

The first version queued frames and woke a writer task, and I expected concurrent calls to share system calls. They
did not: the cost at 64 callers was that of 8. The likely reason is that tokio runs a task that was just woken next,
so the writer finds one frame each time. The second version yields once before it writes.

| Set-up | Callers | Wake the writer | Wake, then yield |
|---|---|---|---|
| Both sides on one core | 1 | 27.7, 29.5 µs | 29.8, 29.9 µs |
| | 8 | 19.1, 17.9 µs | 5.7, 5.9 µs |
| | 64 | 16.3, 14.9 µs | 2.6, 3.1 µs |
| 1 thread a side, not pinned | 1 | 88.7, 85.4 µs | 82.5, 65.6 µs |
| | 8 | 19.3, 21.9 µs | 12.6, 12.0 µs |
| | 64 | 18.6, 22.4 µs | 3.5, 3.7 µs |
| 4 threads a side, not pinned | 1 | 80.3, 83.6 µs | 144.6, 61.6 µs |
| | 8 | 37.9, 38.1 µs | 23.9, 23.0 µs |
| | 64 | 13.6, 17.0 µs | 10.5, 8.0 µs |

The yield is kept. It has a cost: with 8 callers and one thread a side, the two sides work in turns, and throughput
fell from 91,000–103,000 to 70,000 calls a second although each call was cheaper.

The floor for a call that shares nothing is a blocking TCP ping-pong between two threads: 18 to 24 µs here. So 10 µs
is reachable only by sharing system calls, and it is reached from about 8 concurrent calls per connection on a busy
core. A lone call between idle threads costs 60 to 145 µs. That was not profiled; the pinned row suggests that most
of it is waking threads.

A response of 128 KiB costs 39 to 44 µs on one core and 80 to 140 µs across cores. One of 8 MiB costs 3.7 to 6.3 ms.

## Detecting a paused node

| Option | Verdict |
|---|---|
| A timeout per call | No one value suits both a version read and a verification. |
| TCP keepalive | The kernel of a paused process still answers. |
| The caller pings | A ping queues behind a large upload, so a slow link looks dead. |
| The server sends a heartbeat every 250 ms while it receives or executes anything | Chosen. An idle connection sends nothing. |

The caller counts timer ticks, not elapsed time, so its own pause does not condemn its peers. A cancelled call still
expects a heartbeat; otherwise a caller that hedges and cancels would never suspect the node.

Two seconds of silence plus an election would still be too slow, and idle followers start no election until something
wakes them. So a call to a leader asks another replica after 200 ms and keeps the first call open. A follower's
redirect is cheap, and it wakes the follower.

The table shows the first command of a new client process after one of three nodes failed, for each of the three
victims, in a debug build.

| Fault | Groups | `append` | `sql` |
|---|---|---|---|
| SIGKILL | active | 0.99, 0.89, 0.90 s | 1.13, 0.04, 0.03 s |
| SIGKILL | idle | 1.81, 0.03, 1.02 s | 2.20, 0.02, 0.01 s |
| SIGSTOP | active | 1.63, 0.02, 0.90 s | 1.18, 0.01, 0.03 s |
| SIGSTOP | idle | 2.45, 0.04, 1.00 s | 2.37, 0.04, 2.05 s |

One election takes about 1 s. The values near 2 s and above match two elections in sequence: the client reaches the
directory, the table log and the container in turn, and each idle group starts its timer only when it is reached. The
exception is the 2.05 s query, whose scan chose the paused replica and waited for the silence timeout.

Two changes followed, measured together: consensus tracks silence per node, so that only the first group waits a whole
election timeout, and a scan leaves a silent replica after 400 ms.

| Fault | Groups | `append` | `sql` |
|---|---|---|---|
| SIGKILL | active | 1.12, 0.02, 0.85 s | 1.07, 0.01, 0.01 s |
| SIGKILL | idle | 0.94, 0.02, 1.03 s | 1.40, 0.01, 0.01 s |
| SIGSTOP | active | 1.62, 0.04, 0.99 s | 1.11, 0.44, 0.01 s |
| SIGSTOP | idle | 1.99, 0.04, 1.02 s | 1.46, 0.02, 0.01 s |

While a node stays paused, each new client process still took up to 0.44 s, because it knows nothing of the pause and
waits 200 ms for each group in which it asks that node first.

## Version reads

A client has one version read in flight per table. Callers that arrive meanwhile share the next one, never the one in
flight, which may have missed a commit that they have seen acknowledged. The CPU time is that of the client and three
nodes together, in a debug build (`opt-level = 1`) at a load average of 70, over two runs.

| Concurrent callers | Reads a second | CPU per read |
|---|---|---|
| 1 | 2,200, 2,600 | 461, 446 µs |
| 8 | 11,800, 12,100 | 100, 101 µs |
| 64 | 87,500, 78,800 | 15, 16 µs |

A read that shares nothing exceeds a query's whole budget: it is one call plus a heartbeat round to both followers. A
client that always has a read in flight uses a little over one core of the cluster, whatever its query rate. A minimum
interval between a busy client's reads would lower that at the price of latency; it has not been tried.

## Nodes pull their replicas

The first plan had the table log's leader push "create this replica" to three nodes, with a second mechanism for nodes
that were down and a third for lost disks. Instead, the directory keeps an append-only list of groups per node, and
each node reads the entries past its cursor from any directory replica. A stale replica can only answer late, so the
poll needs no quorum and does not wake the directory's group. A node starts at position 0 on every boot, which covers
the other two cases.

Creating a table with 1,000 write streams and appending to it took 1.5 s. Restarting those three nodes, with 1,010
replicas each, took 0.5 s until every replica could vote. Idle, each used 0.6 to 1% of a core.

## Two tokens

Restow keeps its promises against a hostile client, and a client with the nodes' secret could forge consensus messages
or publish a version. So nodes have their own token, and each request type says whether it needs it. The handshake is
a keyed hash of the server's nonce, so a client that dials a port reused by another program does not leak its token.
Per-user tokens and TLS came later; see security.md.
