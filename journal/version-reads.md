# Version reads without the leader

## Problem

Every query starts with a linearizable read of its table's version (P3). A busy client shares one read among many queries,
but a Python process has one query in flight, and pays for a whole read each time. Through the leader, that woke about 11
threads on three nodes: each message passes a network thread and a consensus thread, on the leader and on both followers.

## Options

| Option | Outcome |
|---|---|
| A lease | Rejected: it needs clocks. |
| Writers wait for every reader's node | Rejected: without a clock, one dead node would block commits forever. |
| The node that scans also confirms the version | Not built for containers. It still needs a round between nodes, and 8 clients on 3 nodes rarely share one. Global indexes do this. |
| **The client asks a majority of the log's voters** | Chosen: 2 calls on three nodes, each answered on the network thread that read it. |
| The same, with one of the calls inside the scan request | Chosen later for a lone query; see [below](#one-round-trip). |

## Why it is linearizable

This section and the next two describe the first rule. [The current one](#a-quorum-rule-that-does-not-wait) includes it.

A voter answers only if it has passed the recovery gate, its membership is not joint, and it has applied its whole log. It
reports that log's last position and the voters there. Suppose that a majority of those voters report the same position.
The next entry needs a majority of the same voters to commit, so one of them would have had it. None did when it answered,
and all answered after the read began. So nothing later had committed, and the state at that position is current.

The consensus thread withdraws a replica's report before it hands a new entry to the disk, so no entry can commit unseen.
The simulation checks after every step that any agreeing majority has the whole committed history.

A weaker rule takes the latest of a majority that reports the same voters: the next entry would be in one of their logs. Clients
do not use it. The nodes of a global index do, and each replica first waits until it has applied its log, because at 44 publications
a second an entry is often in flight. The simulation checks the weaker rule, which implies the other.

## Fallback

While an entry is in flight the replicas disagree, and the client asks the leader, having lost one round trip. It also asks
the leader after 10 ms without an answer, and then avoids the slower replica. Each replica admits as many direct readers as
the leader does, so a crowd of clients still ends up on relays.

## Result

On a busy 32-core AMD EPYC virtual machine, one Python process now causes 2.0 context switches on the nodes for a query that
reads only the version, and 0.1 or fewer on consensus threads for any query. The CPU time of this change was not measured apart from
the others in [python-package.md](python-package.md#the-cost-of-a-small-query).

## One round trip

A Python query of a few rows still made three calls in two round trips, and 22% of its profile was context switches and wake-ups.
A client that has no other scan in flight, and whose last 8 reads found the same version, now scans its cached snapshot at once.
The request names that version. The node reads its own replica of the table's log when the request arrives, and reports the log's end
if the state has that version. The client asks the rest of a majority at the same time, and returns no row or error until they agree.
The argument above holds unchanged, since every response is read after the query began.

- If the scan's node is no voter, if no request is sent, or if the first page takes over 10 ms, an ordinary read confirms the version.
- If the version has changed, the query starts again. The streak of 8 keeps that rare: with a change in one of 10 reads, about 4%
  of the scans are repeated, and with a change in every second one almost none start early. These two figures are computed.
- A busy client already shares one read among many queries, so it does not predict.

Eight Python processes on 10 million rows of `trades`, on a busy 32-core AMD EPYC virtual machine. CPU µs per query, and in
parentheses context switches, of `ticks` in two alternating runs:

| | Client | Network threads | Scan threads | All | Least of three rounds |
|---|---|---|---|---|---|
| Before | 279 (2.7), 274 (2.3) | 114 (2.4), 113 (2.0) | 157, 160 | 551, 547 | 539, 535 |
| After | 220 (2.1), 303 (2.0) | 77 (1.5), 98 (1.4) | 143, 187 | 441, 588 | 427, 410 |

The machine slowed down during the last run, as its unchanged scan threads show. I had estimated a gain of a tenth; it is about a fifth.

## One read for clients and nodes

### Problem

On 120 two-core machines, a scan through a global index spent 34 ms on its node for 1 ms of work. A member waited up to 17 ms for its
next call to its relay, the relay up to 14 ms for its next quorum read, the voters for entries in flight, and the relay 11 ms for the
new rows, which came in the same response. One relay served each group, so 100 ms of delay on it took the p99 from 235 to 1,375 ms. There
were two kinds of relay and three quorum reads.

A round trip takes 2 ms there, a call takes 0.3 ms of CPU time on each side, and one hop between idle machines has a p99 of 26 ms.

### Options

These figures are computed, for 60,000 queries a second and a budget of 1,500 calls a second at any one node.

| Option | Serial hops after the scan request | At 120 nodes | At 1,000 nodes | Verdict |
|---|---|---|---|---|
| Every node asks the voters | 1 | Reads 80 ms apart, since each asks the leader | 670 ms | Too slow |
| The client confirms beside its scan | 0, but its own read takes 2 | 60,000 more calls a second, on 40 relays | The same | Doubles the calls. It also needs the scan's version to be the confirmed one, which at 58 appends a second it often is not. |
| Writers wait for two of each three readers | 1 | 120 calls for each append | 1,000 | Two failures in any group stop all appends, and nothing can revoke a group without a clock. |
| Two relays at once, in phase | 2 | 20 relays, 10 ms apart; 28,000 calls a second | 58 relays, 20 ms | Twice the calls for the same interval, and phases need clocks that agree. |
| **One relay for each read, in turn, with overlapping reads** | 2, and 3 above 173 nodes | 8 roots, 5.3 and 9.3 ms apart; 16,500 calls a second | 8, 160 and 832 nodes; 5.3, 13.3 and 3.5 ms | Chosen |

The next read is the hedge of the previous one. It goes to another relay, would have been sent anyway, and answers the earlier callers too.
So a stalled relay costs one interval and no call. Only a read without a successor needs a hedge of its own.

### A quorum rule that does not wait

Both earlier rules needed a majority with no unapplied entry. That makes every read wait for a stalled leader, and with tens of write
streams a log is never empty. A voter now always reports its applied position, its last entry, and whether it leads at its commit index.
`VoterLog::is_current` accepts a state if no log of a majority ends later, or if it is the leader's and no log of a majority has a later
term. The second half is Raft's ReadIndex, run by the reader in one round trip. A read now waits only if the leader stalls while an entry is in flight.

`quorum_read_model` checks the rule with reports of any age, beside elections, and finds a stale read for each of five weaker rules. The
simulation checks it on the real replicas after every step. `feed_model` checks the overlapping reads of a node and its relay. The fault
harness finds `ConfirmByLease`, in which a node reuses a read for 200 ms.

### Nodes hold the container list

The tree first was to carry only the version's row ids. Carrying the same deltas that clients get made one code path of three, and a node
needs the list anyway: for the bounds of late rows, the replicas of missed ones, and the publications of pushed ones. It costs each node of an index
1.5 KB a container, which is 6 MB for 4,000, and a read about 600 bytes for each container that has changed.

### Result

`restow-bench scale` with its defaults on those 120 machines, one trial each, with this change and the row feed together, and with that day's changes to scans
and builds. Times are means on the nodes, in ms. The old figures are of another day.

| Load | Queries/s | Version | Of that, at the relay | Rows | Queue | Scan | Relay calls/s | Cores of the log's leader |
|---|---|---|---|---|---|---|---|---|
| Before, 600 concurrent | 12,470 | 32, with the rows | 27 | | 0.7 | 0.9 | | |
| 2,000 a second | 2,011 | 9.3 | 6.1 | Under 0.2 | 0.2 | 0.7 | 2,366 | 0.35 |
| 600 concurrent | 24,092 | 14.3 | 8.5 | 1.1 | 1.0 | 0.7 | 10,176 | 0.52 |
| 2,400 concurrent | 59,521 | 18.3 | 10.6 | 1.2 | 6.9 | 0.6 | 10,299 | 0.69 |

The clients' median at 2,000 a second fell from 43 to 20.6 ms, which misses the aim of 15. I had computed 8 ms for the version there, and 13 under load. A hop takes 3 to 4 ms, not 2.7.
The version is still two thirds of a scan's time on its node. What to try next:

- A node with few queries could ask the voters itself, within a share of the leader's budget. That would save about 5 ms at 2,000 a second.
- The leader and the relays have cores to spare, so `CALL_INTERVAL` could be a third shorter.
- A relay that also holds a hot partition answers late, since its network threads run scans. In a step to 40,000 a second, the version took 137 ms. Hot copies
  should avoid the roots, or readers should prefer relays by their measured latency.

### What stayed then

- **Predicted versions.** A lone client's scan still carries one voter's response, now as an ordinary input of the one quorum read. If the
  scan's node confirmed instead, several Python processes would share its paced reads, and wait 2 ms for a query of 0.3 ms. That is reasoned, not measured.
- **A query over several cells asks one first.** Asking all at once saves a hop only if they confirm the same version. With 58 appends a
  second and reads 10 ms apart, about 45% would not, and would scan again. That adds about a tenth to the scans of the mix, and leaves its p99 at two hops.
- Reads are no longer spaced by the wait of scans. On 120 nodes they take about 3% of a core on a node that is no relay.

## Shorter confirmations

### Problem

At 60,000 queries a second on 120 machines, a scan stayed 22 to 27 ms on its node, 17 to 23.5 of them for the version, while two fifths of the cores were idle.
The p99 was 174 to 207 ms. With 100 ms of delay on the table log's leader, the median of all queries was 134 to 181 ms, for as long as the delay lasted. A fifth of the
queries had several cells, and took two hops in sequence. One request in twenty waited for its version and then failed, because its copy had moved or was not built yet.

### Options

`experiments/confirmation-simulation.rs` models 120 machines with random stalls (15% of the time at the median machine, 5 ms each on average), a queue for messages,
and a delay that grows with the scans. It was adjusted only until it ran without overload, and leaves out late rows, uneven load and failed requests. So its medians are near the
worst measured ones, and its p99 is too low. Each row changes one thing in the first. The figures are means of 40 and of 8 draws of the machines; p99s within 10 ms are ties.

| Design | 2,000/s: p50; p99, ms | 60,000/s: p50; p99 | Calls/s for versions at 60,000 | Verdict |
|---|---|---|---|---|
| Before | 19.3; 77 | 37.3; 103 | 16,500 | |
| 2,500 calls a second at each relay, from 1,500 | 17.7; 73 | 38.3; 132 | 26,500 | Chosen, with the choice by latency. Alone, it saturates a root that has a bad host. |
| A spare voter | 17.3; 71 | 34.5; 101 | 18,100 | Chosen |
| Relays and voters by latency | 18.4; 71 | 36.0; 103 | 16,600 | Chosen |
| Two relays at once | 18.1; 70 | 39.3; 152 | 28,600 | The same calls buy more as a shorter interval. |
| The fastest voter leads | 19.0; 74 | 36.3; 99 | 16,600 | Chosen only for a leader that is much slower |
| Quiet nodes ask the voters | 16.2; 73 | 38.1; 110 | 16,700 | Chosen |
| No scans on roots and voters | 19.4; 74 | 31.7; 93 | 16,100 | Tried on real machines, and gained nothing there |
| Scanning during the confirmation | 18.2; 74 | 34.9; 99 | 16,500 | Not built. By estimate, most scans would meet a new append and need a second, small one. |
| All cells at once, asking again if versions differ | 19.8; 75 | 37.7; 97 | 16,400 | Repeats scans |
| All cells at once, with trimming | 19.1; 73 | 37.5; 114 | 16,500 | Chosen |
| Groups of three: a reader asks all, and a writer waits for one | 11.2; 65 | 22.7; 89 | 46,700 | Rejected. Three nodes that are cut off together would stop all appends, and no clock-free step can revoke their group. |
| **All that were chosen** | **11.1; 59** | **31.0; 88** | 29,200 | |

Two more were only computed. If the client confirms beside its scan, 60,000 more calls a second need about 30 relays, whose reads are then 12 to 20 ms apart: that costs what the
saved hop gains. A subscription sends the same two messages for each read as a call does, and a root that reads back to back is paced by its round trip, which is longer than today's interval.

**Without the leader.** A read could take the latest version of any majority if a commit were acknowledged only once a majority had applied it. But two reads could then go backward
in time, and each append would take one more round trip. So a slow leader hands over instead. A reader that has reported one leader spares its successor for a minute: at 5 million rows
a second, any leader is slow because it leads.

### Trimming

Every reply is current, so the least version is too. Bounds cannot show that two versions have the same matches, since 62% of the region queries include the newest rows. A row id on each
row would serve only plain rows, and cost bytes. So a node scans each of its newest appends as a page of its own, which works for aggregates and top-k too. Those are the appends that it learned of
after the request arrived: the other nodes got theirs at the same time, and rarely confirm less.

The client's rule compares only sets of row ids and the deletions. `trimming_model` checks it, and finds a wrong answer for each of four weaker rules. The fault harness finds `MisstateIncrements`
with `--wide-index-queries`. On three nodes that took 40 s, since one node usually has all the cells of a query: 3 replies were trimmed, against 73 in 12 s on seven nodes.

### Result

One build with [switches](../experiments/confirmation-switches.patch), on 120 two-core machines that passed 273,000 bare calls a second. It also had that day's changes to scans, second copies, hedges and the row feed,
in every row. The switches changed every 10 s within one trial, so each figure is of one 5 s window, in order.

| At 60,000 queries a second | p50; p99, ms |
|---|---|
| Every change of this section off, twice | 20; 84, 20; 90, and 20; 63, 19; 65 |
| **All on**, three times | **17; 59, 16; 63**, and 17; 62, 15; 53, and 16; 54 |
| 1,500 calls a second at each relay | 18; 56, 19; 58 |
| 12 roots, from 8 | 17; 96, 16; 68 |
| One cell first | 17; 66, 17; 61 |
| No spare voter, and no choice by latency | 20; 64, 18; 66 |
| The balancer counts 0.3 ms more for each call to a root or a voter, for 50 s | 16 to 17; 49 to 85 |

| At 2,000 queries a second | p50; p99, ms |
|---|---|
| All on, first in the trial | 13; 99, 13; 122 |
| All off | 18; 91, 19; 91 |
| No direct reads | 15; 68, 12; 48 |

Together the changes take 3 to 4 ms off the median under load, and 5 ms at 2,000 a second. The shorter interval gains about 2 ms, and the spare voter with the choice by latency about 2.5. Asking all cells
at once gains under 1 ms of the median, which few such queries move. No single change's effect on the p99 exceeds the noise of these windows, and neither does that of direct reads on the median. Most of the p99's fall
from 207 to 68 ms is not from these changes, since it is 63 to 90 ms without them.

**The version is still nine tenths of a scan's time on its node.** Its mean wait was 12.7 to 13.6 ms with everything off, and 11.1 to 12.2 with everything on. It was 13.1 to 13.6 at 1,500 calls a second, 10.5 with one cell
first, and 14.0 to 15.4 at 2,500 calls without the spare voter and the choice by latency, as the simulation had warned. A later trial at 2,000 a second had a median of 12.5 ms, a p99 of 76 and a wait of 3.9 ms, against 11.8 before.
Up to 7% of the requests in a window named a missing copy, and now fail without that wait.

With 100 ms of delay on the leader for 15 s, at 70,000 queries a second, the log changed its leader. The scans that waited over 50 ms amount to 2.6 s of the load, which fell into windows with a p99 of 151, 218 and 204 ms. The mean
wait was then 13 ms again. The same delay on an ordinary node left the p99 at 53 to 66 ms. Six more handovers in that run of over 20 minutes had no injected delay, and four of them came within one minute early in the run.

Wrong guesses: that TLS handshakes set the median at 2,000 a second (a server accepts 1 or 2 connections a second), and that hot copies on the roots matter most (the balancer already counts a relay's CPU time).

### Pacing by load

On 6 saturated node processes, version reads made 1.95 calls a query, against 0.4 in f1f3d9e, and network threads took 38% of the nodes' CPU time. A node whose scans wait for a core therefore spaces its
reads by half of that wait again, up to 10 ms. This change was not timed alone.

### Predicted versions stay

Nothing here replaces them: they serve tables without a global index. Python processes each ran 1,000 queries of a 1,000-row table on 3 nodes, with the prediction on and off in turn, on an overloaded 32-core machine.

| Processes | CPU µs a query, client and nodes: on | Off | Median, ms: on | Off |
|---|---|---|---|---|
| 1 | 1,936; 1,515; 1,877 | 2,257; 2,207; 2,619 | 1.8; 1.1; 1.9 | 2.4; 2.3; 2.6 |
| 8 | 3,149; 2,676; 2,835 | 3,358; 2,363; 3,207 | 10.4; 7.9; 8.8 | 11.6; 8.2; 11.8 |

A lone process would use a third more CPU time without them. With eight, the difference is within the noise.

### Next

- Direct reads have no successor to hedge them. Alternate them with relayed reads in a longer trial at 2,000 a second, and remove them if they gain nothing.
- 1,000 nodes have three levels, 3, 8 and 2 ms apart. That is computed; the new pacing has not run there.

## Followers that commit by themselves

### Problem

A follower cannot know whether an entry in flight has been acknowledged, so such a read needed the leader. With 100 ms of delay on the leader, an entry is always in flight, and the p99 was over
200 ms until the handover. Six handovers in 20 minutes had no injected delay, because each reader kept its own grace period.

### Options

Only the last was built.

| Option | Cost while no node is slow | Verdict |
|---|---|---|
| Hand over after 250 ms | Handovers at each stall of a host | Half a second of queries would still be late. |
| Acknowledge a commit once a majority has applied it, and read the median version | A round trip for each append. Reads must agree or take a second round, which at 500 commits a second is most of them. | Rejected |
| Followers always exchange their acknowledgements | 12 messages an entry. A follower can be ahead of the leader, so every read waits for the entries in flight. | Rejected |
| **Followers exchange them only when a reader finds the leader late** | None | Chosen |

A reader whose leader has not answered within the hedge delay asks the followers to commit first. Each probes the others for its last entry, applies it once a majority has synced it in its term, and reports the end of the
log that it had when the request arrived. The follower with the longest log then satisfies the first half of the quorum rule.

The difficulty is the second half: the leader's state could now be older than one that a reader has seen. So a follower that is counted first raises its `peer_commit_bound`, and the leader's state, in a quorum
read and at its read barrier, counts only with a majority whose bounds it has reached. A restarted replica takes the end of its log as its bound. Confirmations are counted under the challenges of
[sessions](recovery-gate.md#acknowledgements-in-flight), as a leader's are.

`quorum_read_model` has these steps, and finds a stale read if the bounds are ignored or the counting follower omits its own. The simulation asks followers to commit beside every read barrier, with its
rollbacks and membership changes. A first version took a leader's 200 ms penalty as the sign of lateness. One late call in 60 would have kept the followers waiting for their disks all the time, so it uses the latest call.

A review found that the counting follower raised its own bound in the step that applies the entry. The state is visible to readers a moment before the bound, so a version could go
back; the model takes both as one step. It now raises the bound when it sends its probes, which it does only for entries that it has synced.
The simulation now also checks reads between a replica's apply and its next report. Without the fix, its seed 77 finds the stale read.

The old leader now tells its successor of a handover, and the successor keeps the log for a minute.

### Result

Four node processes, whose log has too few voters for a handover, took 58 appends and 200 lookups a second on a 32-core machine at a load of 65. The leader's process was stopped for 100 ms of every 104, for 14 s.
Each figure is of one 5 s window, in two alternating runs.

| | Median, ms | p99, ms | Append p99, ms |
|---|---|---|---|
| No fault, either version | 6 to 10 | 17 to 179 | 17 to 33 |
| Before | 28, 33, 92; 26, 52, 34 | 283, 418, 329; 271, 295, 233 | 591 to 1,026 |
| After | **6, 5, 6; 7, 6, 7** | 149, 130, 154; 156, 91, 131 | 396 to 591 |

The remaining p99 is probably of the scans that the stopped node itself received, which are hedged after 150 ms; that was not traced. The wait for the version without a fault was not shortened.
