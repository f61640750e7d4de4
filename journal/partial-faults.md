# Cut links, hung disks and lagging replicas

## The problem

Every earlier fault test took a whole node away. An outside check cut one link, or blocked one node's syncs, and appends
stopped for as long as the fault lasted, with a connected majority in every group and a healthy `status`.

Raft survives both: the third node keeps a leader in office, and two followers commit without their leader's disk. What
failed was everything around it. A container's leader calls the table log's leader, which calls the directory's, and each of
those leaders is stable on its own side of the cut. A leader stages a block on its own disk before it proposes anything.

Reproduced with the two mechanisms below switched off, on a table with 3 write streams and `container_rows = 30`. A case is
stuck if 45 appends and a new table take over 15 s. Which cases are stuck depends on where the leaders are.

| Fault | Stuck without, 3 nodes | 5 nodes | With the mechanism |
|---|---|---|---|
| One link dropped both ways | 2 of 3 | 3 of 10 | None; see the measurements below |
| One disk's syncs block | 2 of 3 | 2 of 5 | None |

## Links

| Option | Verdict |
|---|---|
| A follower forwards each kind of call to its leader | Rejected without building. It covers calls to leaders only, and not block pushes, fetches, probes or announcements. Every new call would have to remember it. |
| Move leaders until they all reach each other | Rejected without building. The leaders of thousands of groups would have to agree, and the directory would still take the far node for dead and rebuild it. |
| **Route the connection itself through a third node** | Chosen. No layer above the pool changes. Clients get it too, which removed the outage "a leader reaches its peers but not a client". |

The forwarder copies bytes, and the ends repeat the handshake, so no identity is delegated. TLS is per hop: nodes are trusted, and
a second layer would double the cost.

A false detour is expensive, since it fails the calls in flight and doubles the traffic to a node that may be overloaded.
So it needs an overdue ping or a failed connection, another node that gets an answer, and a failed new handshake.

That was too little. On 12 saturated two-core machines, each node took about 18 detours in 5 minutes with no link cut, although
five nodes on two cores of one machine took none. The likely cause is that a ping waits behind the responses on its connection while a
TLS handshake needs several turns of a busy runtime. A detour now also needs no response on any of the peer's connections, a
second answer through the other node, and 400 ms instead of 250. Heartbeats do not count, since they pass a link that is cut one way.
The saturated cluster was not measured again for this entry.

Wrong at first: any failed connection started a search. A node that was asked about a dead peer pinged it, failed, and
asked three more nodes, which would have gone on forever at about 500 requests a second on 120 nodes. No cluster test
showed it; it was found by reading. Now only a failure of a peer that a user of the pool needs starts one.

Also wrong: `status` first tested links and then asked for the statuses, which took two timeouts in a row. Running both at once
then reported a node as unreachable while the client's detour to it was still being found, so it asks again through the forwarder.

## Disks

The danger is the opposite error. One large write is slow on a healthy disk, and a shared volume stalls on all nodes at once.

| Option | Verdict |
|---|---|
| A timeout on each write | Rejected: no value fits both 4 KiB and 128 MiB. It remains as a backstop of 5 s. |
| A synced write every 250 ms | Rejected: an idle node would never stop writing. |
| **A late write starts a trial of one page** | Chosen |
| A stalled node rejects work | Rejected: with every disk slow, appends would fail instead of waiting. It declines only pushes, which are optional. |
| Followers report their stalls, and the leader picks one without | Rejected: two nodes notice a shared stall up to 200 ms apart, so the leader would hand over to a peer that cannot store its vote, and reads would stop. |
| **The leader appends an empty entry, and hands over once a majority of the others have stored it** | Chosen. That is a proof and not a report, and needs no new message. |

With writes blocked too, the first log line would have blocked a network thread. The log now has its own thread. A caller still
waits up to 100 ms for its line, because the last line before an exit is the one that matters.

The preloaded library cannot block reads, which bypass libc. A disk that hangs on reads alone is covered only by hedging, and untested.

## Lagging replicas

Only the leader knows that a follower is behind, and only the follower's node is probed by the directory. So the heartbeat carries
the verdict, and the probe's answer lists the groups. Lag is measured in time, as not having reached the commit index of 5 s ago;
a count of entries means nothing when one entry can name a gigabyte. Moving every replica of a full node was rejected:
its sealed containers are complete and readable.

## A table that stayed stuck

With the release, three nodes and one long dead, 1 of 40 new tables never got a leader. Its log was placed on all three, the
planner began to shrink it at once, and a node that read the placement at version 1 no longer trusted its empty replica. It
then waited for the dead node's proof.

The first test created 20 tables at once and passed without the fix. With 150 in a row, it failed at the seventh. Trust now depends
on the node's run and not on the placement's version. A second race had the same end: a survivor restarts, and the table is
placed before it has registered. So a new log now starts without the nodes that are down.

## The two outages of three nodes

They are one trade-off, which docs/guarantees.md states: a log can let A continue with a restarted B, or B with C, and not
both. What was not forced was the delay of 10 s for every kind of absence. A node whose port is closed will restart, and is then
no use to B anyway, so waiting gains nothing. Shrinking now takes 0.36 to 1.00 s in 12 deaths. A node with a stalled disk is the
reverse: it still answers recovery probes, so shrinking gains nothing.

Considered and left: a marker in shared memory could show that a process restarted on a disk that was not replaced. That would end
the first outage for a crash without a reboot, but adds a second store that every sync must update.

## One failover layer

Calls to leaders, raw reads, relay reads, the read cache, block fetches and directory reads each had a loop, and each lacked
something that another had: raw reads and fetches had no hedge, and fetches waited 2 s for a paused peer. They are now one function and a policy. The
scan driver keeps its own queue, because one of its requests holds tasks with different candidates, but it uses the same choice, rounds and
hedge timer.

## Measurements: every single fault

The longest request during one fault, with three appenders that also query a table of 3 write streams and
`container_rows = 30`, and a new client that creates a table and uses it. Every link, including those to the clients, is
dropped both ways, dropped each way and rejected, by a TCP proxy. Every disk blocks its syncs, or all writes too, by a
preloaded library. Each fault hits a busy and an idle cluster.

| Fault | Nodes | Cases | Median | Maximum |
|---|---|---|---|---|
| Hung disk | 3 | 12 | 1.23 s | 1.41 s |
| Hung disk | 5 | 20 | 0.98 s | 1.72 s |
| Link between nodes | 3 | 24 | 0.87 s | 1.80 s |
| Link between nodes | 5 | 80 | 0.70 s | 1.75 s |
| Link to the clients | 3 | 24 | 1.02 s | 1.31 s |
| Link to the clients | 5 | 40 | 0.94 s | 2.09 s |

`cargo test -p restow-cli --test cluster measure_every_single_fault -- --ignored --nocapture`, in a debug build on 8 cores
of a shared 32-core AMD EPYC virtual machine, four clusters at a time. No request failed.

## After clients began to wait before a search

A client now waits 400 ms before it searches for a forwarder, so `measure_every_single_fault` was repeated, in a debug build on 8 cores of
its own. No request failed, and `status` named each of the 200 faults. The wait shows in full in the median of the clients' links.

| Longest request: median (maximum), s | Nodes | Cases | Before | After |
|---|---|---|---|---|
| Hung disk | 3 | 12 | 1.23 (1.41) | 1.25 (1.59) |
| Hung disk | 5 | 20 | 0.98 (1.72) | 0.83 (1.57) |
| Link between nodes | 3 | 24 | 0.87 (1.80) | 0.79 (1.12) |
| Link between nodes | 5 | 80 | 0.70 (1.75) | 0.63 (1.57) |
| Link to the clients | 3 | 24 | 1.02 (1.31) | 1.43 (2.22) |
| Link to the clients | 5 | 40 | 0.94 (2.09) | 1.40 (2.21) |

## As built: a cut link

When two nodes, or a client and a node, cannot reach each other, their connections pass through a third node. Every
call and every Raft message takes that route, so no leader changes for good and no replica moves.

| Step | Rule |
|---|---|
| Suspicion | A connection fails, or a ping takes 250 ms. A node is pinged when a call is 150 to 200 ms late, or it sends nothing that it owes for 750 ms. |
| Search | Up to three other nodes are asked whether they reach it. If none does, the node is down and the route stays. A process starts 3 searches per 0.7 s at most. |
| Confirmation | A new direct connection fails. Or it takes over 400 ms, no response arrives on any open one meanwhile, and the other node reaches the peer again. The calls in flight then fail, and their retries pass through the first node that answered. |
| Return | A direct connection is tried every 0.7 s, and the first that succeeds ends the detour. |

Each hop is authenticated, with TLS where a direct connection has it. The two ends then authenticate each other again, so a
client has its own rights. The forwarding node can read the traffic, as it can all data. A route has one forwarding node at most.

## As built: a stalled disk

A write that has run for 100 ms starts a trial, a synced write of 4 KiB. The disk has **stalled** if the trial takes 0.8 s,
or if any write takes 5 s. An idle node writes nothing, so it finds a stall at its next write or at `restow status`.

| During a stall | |
|---|---|
| Its leaders | Hand over once the other replicas have committed an entry without them. If every disk is as slow, they stay: queries go on, and appends wait. |
| Its followers | Accept no entries or blocks, and campaign only after about 3 s without a leader |
| Queries | It serves the versions that it has. |
| Placement | It gets new replicas only if too few other nodes can take them, and never as the first leader. |
| After the [repair delay](repair.md) | It counts as dead, and its replicas move. |
| Its log output | Queued up to 4,096 lines, then dropped, if stderr blocks too |

## As built: status reports

The command makes every node sync a file and ping up to 16 peers, so it finds these faults in an idle cluster too. Above
17 nodes, the other links are known from their use.

| Fault | State | Problem |
|---|---|---|
| Cut link | `degraded`, at each end that cannot call the other | `the link to node node2 is cut; its traffic passes through node node3` |
| Cut link to this client | `degraded` | `the link from this client is cut; its traffic passes through node node3` |
| Stalled disk | `degraded` | `the disk has stalled: no write or sync has completed for 2.4s` |
| Lagging replica | `recovering`, or `degraded` with a full disk | `the replica does not keep up with its leader` |
| A log has shrunk without the node | `recovering` | `the replica is not a voter yet` |

## As built: retries and hedges

Clients and nodes share one implementation, `crates/restow-protocol/src/failover`. It asks suspected nodes last, follows
redirects, and asks each candidate once before any twice. From then on it waits 2 to 100 ms before each attempt, or an eighth of the
time so far, up to 1 s. A node that misses a ping is always hedged.

| Call | First candidate | Also hedged after |
|---|---|---|
| To a group's leader | The last leader | 200 ms, then 1 s while the others confirm that leader |
| A [scan's page](../docs/overload.md) | The least loaded replica | 150 ms plus three times the node's queue delay |
| Block ranges and manifests | The replica that answered last | 1 s, likewise |
| A block that a replica lacks | Its leader | 1 s, or 10 s during a repair |

Except for calls to leaders, a process hedges at most 50 late calls a second, after a burst of 64.
A scan of a global index is neither hedged nor followed by a ping before three times the recent mean of such reads, or 1.2 s.

## A lost rack at full size

On 120 machines with 600 clients, a rack of 12 that was cut off caused 8,000 `node.probe_peer` calls a second. Each process searched for a forwarder to each
dead node again after every failed connection, and only its limit of 3 searches at a time bounded that: 13 calls a second, from each of 720 processes.

| Option | Verdict |
|---|---|
| Back off each node's search | Still grows with processes times dead nodes. |
| The directory announces dead nodes | Rejected without building: a client would depend on the directory to find a cut link. |
| **One search per dead node, then one request for all of them, with backoff to 8 s** | Chosen. A node that the answer lists as reachable gets a search again. |

The same fault then averaged 530 calls a second over its trial, which is about the one search of 3 calls per process and dead node. A suspected node that no call
needs is also reconnected after an eighth of its outage, up to 1 s, and not every 50 ms. That was not measured by itself.

Still wrong: nodes took 628 detours in that cluster's 10 minutes, 404 of them before any link was cut, and nearly all of those to five saturated nodes. The likely
cause is that a connection to such a node times out while the asked node's ping succeeds. A detour now needs [a forwarded handshake](client-collapse.md).

Three assumptions about the client's machine also failed:

| Case | Cause | Fix |
|---|---|---|
| Each name lookup takes 2.5 s | It counted toward the connection's 2 s. | The lookup precedes the timeout, and its result is kept until a connection cannot be opened. |
| A tunnel reads 50 KB/s | Linux wakes a writer only when a third of its buffer is free, so the node saw a stall of 10 s. | `TCP_NOTSENT_LOWAT` of 128 KiB |
| More nodes than the soft limit on open files | Only nodes and gateways raised it. | Clients do too. |
