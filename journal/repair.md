# Repair and moves

## Problem

The set of nodes was fixed, and a dead node's replicas stayed missing. At 1,000 nodes and 40,000 containers, the
remedy may not use all-to-all traffic, work per idle container, or a transfer of the whole state per change. And a
move ends with a deletion, so a stale message or a stale replica of the directory must never cause one.

## Who notices, and who decides

The alternatives were not built; their figures are arithmetic.

| Option | Cost |
|---|---|
| Each group's leader repairs its own group | An idle group notices nothing, and 40,000 leaders cannot share a budget per node. |
| Nodes probe their peers | 120 replicas per node give about 210 distinct peers: 210,000 probes a round. |
| Nodes send heartbeats to the directory | 1,000 a round, but an idle deposed leader keeps accepting them, and the real one then sees dead nodes. |
| **The directory's leader probes** | 1,000 a round. Its followers probe only the leader, so the directory stays an idle group. |

Which changes to start is a pure function of the directory's state and the probes. A change is one field of a
placement, so a new leader resumes it, and there is no queue to lose. The planner runs only after the state or the health
has changed, and then pauses for 20 times its own duration.

On 24 real nodes with 3,000 nearly empty containers, on a busy machine, a dead node's 375 replicas were rebuilt within
8 s of the repair delay, and balancing gave it 357 back in about 20 s. Five idle nodes used 26 to 29 ms of CPU a second
with 3,000 containers and 32 ms with none.

## At 1,000 nodes

A simulation of 1,000 nodes and 40,000 containers, and reading the code beside it, found these costs.
[docs/sizing.md](../docs/sizing.md) has the present figures.

| Cost | Fix |
|---|---|
| Each placement probed all 1,000 nodes. | Above 16 nodes it uses the latest round, and probes only the nodes in doubt. |
| Each node held a long poll, so each change of the directory woke 1,000 handlers. | The directory announces a change to the nodes that it concerns. A slow poll covers a lost announcement. |
| Each registration sent a new topology to every node: N² messages for a new cluster. | Changes during one paced broadcast share the next. A node reads 16 times while 1,000 register. |
| Every node read every released container. | Only its holders do. |
| Each plan scanned all groups: 16 to 20 ms when idle and 100 to 130 ms with 30 dead nodes, in the dev profile. | The state keeps the set of groups that are irregular. |
| Balancing counted containers, so one node could get all the large ones. | It counts bytes, which each table log reports. A new container counts as the mean, or those of many streams would all go to the same light nodes. |
| A sealed container kept a day's commit ids of its stream forever, because only commits advanced its clock. | An hourly entry, until they have expired |

The first version had the leader send 500 probes a second and all announcements. A one-core machine saturates at about
2,000 calls a second, and 200 placements a second would have added 1,200. Probes are now 100 a second, and the followers
announce. Putting the change into the announcement would only have halved the calls.

## The order of a move

- **Raft's own test of "caught up" is not enough.** It accepts a learner within 32 entries of the commit index, and a
  sealed container can have fewer than 32 entries in all. The swap would commit on the two old replicas, and the
  deletion would leave two copies. The new replica must pass a read barrier, before the swap and again after it.
- **The group's leader reads the change from the directory, not from the request.** Otherwise a delayed request could
  complete a swap after its cancellation, and the new voter would delete itself on the directory's word.
- **A cancellation keeps whatever voters the group has.** The directory cannot know whether the swap has committed,
  so it records the voters that the leader reports.
- **A deletion needs a placement version above the one in the replica's record.** A replica is promoted only once
  its node has recorded the version that adds it, so an older removal cannot overtake that.

## Finding what has moved

Pushing changes to 5,000 clients would need connections that mostly do not exist. Clients learn on demand: an unknown
node id in a response fetches a delta of the node list from any node; a call that no known replica serves asks the
directory, at most once a second per group; a scan takes its replicas from the newest table version that its client
has read. Scans do not ask the directory, because an overloaded cluster would then send it one lookup per container.

## Founders

The directory's first voters are computed from the configuration, so a node must know whether it is a founder.
Inferring that from the list of nodes is unsafe: growing the list from three to five would make the two new nodes
voters of a five-node group that never existed. Hence `"joined": true`, and a hash of the founders in each
registration.

Two cases of an empty disk were found by reading the code, and have tests:

- A sole founder is its own quorum, so it would create a second directory. It now waits for the answer of a peer that
  its configuration lists, and the gate waits for a hinted peer.
- A joined node that holds a directory replica cannot learn that from the directory, whose recovery waits for its
  answer. It asked its peers once at first, which deadlocks if it is the first to start. It now asks until it has
  registered.

## Forced recovery

The table log is rewound before the survivor is forced, while the container has no leader. In the other order, the new
leader could publish a commit that the rewind then withdraws. A rewind also resets the witness's published position,
which the survivor could otherwise never reach after its next restart.

A forced table log or directory can reuse version numbers that clients have cached. Skipping versions and fencing
every container would hide that, at the cost of code that runs almost never. The command asks for a restart instead.

## Wrong guesses

- A new container was placed on a dead node. The first guess was that live nodes had missed the 300 ms probe under
  load. The test failed again, on a disk with about 8 GiB free: every node had reported too little space for a
  replica, tied with the dead one, and took no repair. Slow and full nodes are now avoided only while enough others
  remain, and the threshold is 2 GiB.
- Cancelling a move only once its target is dead seemed enough. But the planner can choose a node that failed since the
  last probe, and the group then waits for the whole repair delay, after a forced recovery with one replica. That fits a
  test that hung once in about 20 runs. A move is now cancelled after 10 s of silence.
- The log line of a finished move never appeared: the coordinator saw the new state and aborted the task before the
  task got its reply.

## A silent node, with admission control

The first SIGSTOP run failed no request, but its slowest queries took 1.69 to 2.34 s, at a peak of 2,248 queries/s. At
commit 4837484, on a busier machine, three of five failures instead refused 62 to 256 queries: "this client has no retries
left: the scan would wait 698ms and the limit is 500ms". The backlog of a failover looks like overload to the nodes. A second
run refused 63 to 261 queries in four of five failures, and a SIGKILL run refused 14 in one.

Retries are now free for 3 s after a client loses a node. SIGSTOP then failed no query, with the slowest at 2.25 s, and
goodput at five times the peak stayed at 105%. But SIGKILL still refused 314 queries in three of five failures, in a run
whose p99 was 185 ms before any failure. These runs do not isolate the change: the measured peak ranged from 703 to 2,248
queries/s with the machine's other load, and a killed node's cores go to the survivors. [admission.md](admission.md) has what replaced
the retries.
