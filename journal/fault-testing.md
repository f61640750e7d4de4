# Fault testing

## Problem

Each promise had scripted tests, written by the author of its mechanism, with one fault at a chosen moment. The
simulation covers the consensus core, but not the transport, the files, the client or the path of a block. Nothing
checked what clients see when faults coincide under load.

## Choices

| Question | Options | Choice |
|---|---|---|
| How to check a history | Search for a linearization; or trust the version in each receipt | The receipts. Each append names its first table version, so one sweep in version order recomputes every answer. A wrong receipt shows as a wrong answer. |
| What a reply holds | Its rows; counts per append; one checksum | A count and a checksum, since rows are a function of their append's number. A separate query of counts per append names the append that is lost. |
| Power loss | A test device in the product; a block device that needs root; a preloaded library | The library. It logs what each `pwrite` overwrote until the next sync, so it tests the unchanged executable and raft-engine's own calls. It does not undo renames, truncations or hole punches. |
| Partitions | Firewall rules (root); a proxy per pair of nodes; a proxy per node | A proxy per node. The library gives each node its own source address, so the proxy needs no knowledge of the protocol, and kept working when TLS and joining arrived. |
| A refused reorganization | Ignore it; require a rival | Require a rival with a common block. Container versions that no receipt names are the nodes' merges, and excuse a conflict on that container. |

A seed fixes the faults and each client's requests, but not their interleaving. A failure is therefore diagnosed from
the history and the logs, which a failed run keeps.

## Bugs found

None lost an acknowledged commit or gave a wrong answer.

| Symptom | Cause | Fix |
|---|---|---|
| A node aborted when `fdatasync` returned `EIO`. | raft-engine panics on a failed sync, and again in the destructor that the unwinding runs. | The log store intercepts the failure below raft-engine. |
| A reorganization failed with `Corruption` although two replicas were intact. | The client's raw reads did not change replica after a bad checksum. Once they did, the leader's verification still failed on its own damaged copy. | Both report the block, and retry. |
| After a partition had healed, a node could not reach the table log's leader for the remaining 120 s (3 nodes, seed 27). On five machines with real power loss, appends stalled for 130 to 165 s. | A node is suspected until a new connection to it succeeds, and the probe reopened only the connection for small calls. If that one was idle and survived while the bulk connection failed, the suspicion never ended, and calls went round the followers. | The probe reopens the channel that failed. |
| An append in flight to a paused or isolated leader stalled for 2.1 to 2.4 s. | The client waited for the transport's timeout, although a new leader was ready after about 1 s. | A waiting upload asks the other replicas for a later term every 200 ms. |
| A reorganization got `VersionExpired` 3.2 s into a retention of 4 s (5 nodes, seed 230). | Its leader was deposed while verifying it. The new term closed the upload, and the staged blocks were freed under the verification. | A verification that fails after its upload was closed asks the client to upload again. |
| Queries stalled for exactly 2.0 s when one node lost power or was paused. | Inferred from the code: the two live replicas refused a version that they had not applied, and from its second round a scan waited for the transport's timeout on the third. | A scan that has had a refusal detects silence for five rounds. |
| A process hung at exit after a scan without pushdown. The test of a scan that outlives its blocks found it, on two busy cores. | A blocking thread awaited a replica's reply. The runtime's shutdown dropped the connection's task, and then waited for that thread. | The read runs as a task, which the shutdown cancels. |

With one node of five failing at a time, the longest stall was 2.15 s before the silence fix and 1.27 s after it. The
election timeout was shortened in between, so that is not the gain of the fix alone.

The third bug showed two gaps in the harness. Recovery was declared once any ten appends succeeded, so one stuck client
went unnoticed: every appender and reader must now succeed before the next fault. And SIGKILL closes connections, which
a power loss does not: the proxy now leaves them half-open.

## Runs

About 100 runs of 80 to 150 s, on 3, 4, 5 and 7 nodes, checked about 320,000 answers while the code changed. The
machine's load average was 70 to 325 on 32 cores. Commit 00e6f9e ran seeds 500 to 505: five were clean, and seed 500
hit the bug below. Most of the six used TLS.

## `Corruption` with two intact replicas

After bits flip on one node, a reorganization sometimes failed with `Corruption` although two replicas were
intact: twice in the last 31 runs (7 nodes, seed 447; 5 nodes, seed 500). Nothing was committed or lost. In seed 500
the nodes were being killed at that moment. The read failed over back to the damaged replica, and `report_damage` gave up
when it blamed one node twice. It also blamed the container's last node, which concurrent reads overwrite. A read now
waits for a replica that is not known to be damaged, and each thread remembers the node that served it.

After that fix, commit 6de2f81 ran 22 times for 80 s in a release build, with no violation in 147,842 answers: seeds 500
and 447 as before, and 9101 to 9120. At the old rate of 2 in 31, that supports the fix without proving it.

## What the harness did not check

A review of those runs found that the harness had been narrowed while it was written.

| Gap | Change |
|---|---|
| A node could exit when it started on a failing disk. | The node now waits, and any exit is a violation. |
| Below five nodes, a node was destroyed only by itself. | [Logs now survive that](recovery-gate.md#three-or-four-nodes), except in one case on three nodes, where the harness forces the recovery and still allows no loss. |
| `Unavailable` and `Overloaded` were always permitted. | They are violations while at most one node has a fault. |
| Reorganizations could stop for good. | Each reorganizing client must commit after each recovery. |
| Bursts reached no read cache and no local filtering. | They run a slow program with a random argument, from eight clients, on nodes with two scan threads. |
| Tables were too small for key summaries, and relays were not counted. | `--many-containers`, and counters for both |

The new check's only violations came from its own limits. On a machine with a load average of 140, rewrites at their low
priority took 5 to 15 s, and the organizer has one timeout for any amount of work. The organizer is exempt. Reorganizations
were given 45 s, which the recorded runs used, and then 15 s again, because a failure is no reason to raise a limit. On a
machine that saturated, they can still time out.

## A failed `AddIndex`

The `many_containers` test once failed in `AddIndex` on an overloaded machine. It did not recur
in 21 runs that shared two cores. Two causes fit, and neither is confirmed: a node refuses reorganizations, but not yet
appends, when its disk has under 2 GiB free, and [slow syncs](consensus.md#elections-with-slow-syncs) could keep a group
without a leader.

## An independent check

A model that had not written the code read the changes since d00e080 and ran the harness with new seeds from 71301:
release builds, 60 to 150 s a run, on 3, 4, 5 and 7 nodes and once on 34, with and without TLS. Four or five ran at a time
on 16 cores, at a load average of 50 to 110.

| Product commit | Runs | Checked answers | Violations |
|---|---|---|---|
| defb55f | 18 | 99,057 | None |
| e97348c | 12 | 77,078 | One node exited on SIGHUP (seed 71326). It was paused when the shell that had started the run ended, and a stopped `sleep` dies the same way. The seed was clean on e1d2f45. |
| e1d2f45 | 10 | 54,828 | `OverlappingCommits` (5 nodes, seed 71348) |
| a249c90, with the fix below | 5, including seed 71348 | 21,613 | None |

All 20 fault kinds occurred on each of the first three commits. Their answers used 35,143 pages from read caches, 1,998 filtered locally and
7,111 hedged, and key summaries and relays were reached too. Separately, 3,297 random queries on columns shaped for each
encoding matched DuckDB, and simulation seeds 7,130,000 to 7,149,999 were clean.

- **A bug in P4.** An index drop that was planned 7.5 s earlier committed, although a split had replaced two blocks under
  the index. The retention was 4 s, so those blocks had been collected, and the commit rule took an unknown block for one
  that was not live at the base version. No answer was affected. Such a drop now gets `VersionExpired`. `Conflict` would be
  wrong if the block was removed before the base version. The model check missed it, because its commit rule never
  forgets a block.
- **A second outage on three nodes**, which the docs denied: pause one node until the logs shrink, lose a second, and
  resume the first. A forced recovery lost nothing.
- **The harness had been narrowed.** It waited for every log move before the next fault, at any cluster size. It now does
  so only on three nodes, as in all the runs above.

## Wrong expectations

- **A destroyed node's replicas all move by themselves.** With exactly five active nodes, the groups of five have no
  spare node, and wait until the dead one is drained. The harness now drains it, as `restow cluster remove` does.
- **A failed run is the product's fault.** Three runs at once failed to drain a node while the machine's own disk had
  under 2 GB free. Nodes accept no moved replica below 8 GiB. The same seeds were clean on another file system.

## Measurements: fault runs

| Check | Command | Result |
|---|---|---|
| One node of five is killed, paused, powered off or isolated | `restow-bench faults --seed 300 --duration 80s --single-faults --faults kill,pause,power-loss,isolate` | The longest stall is 1.27 s for appends and 1.20 s for queries. |
| All faults, on 3, 4, 5 and 7 nodes | `restow-bench faults --duration 120s --seed 21 --nodes 3`, and seeds 22 to 26 with other options | No violation in 23,261 answers and 52,227 requests that had to succeed. The answers used 2,967 pages from read caches, 346 filtered locally and 974 hedged. 52,641 versions came from relays. |
| Every combination of emptied disks on 3, 4 and 5 nodes, with one node behind | `cargo test -p restow-cli every_combination -- --ignored` | Of 53, 26 answer exactly. The other 27 are unavailable, and take appends after one forced recovery. |
| [Simulation](../docs/testing.md#longer-checks) | `simulate 0 100000 8` | None of 100,000 seeds fails, with 914,000 crashes and 145,000 bad disks. |
| Six one-core virtual machines with TLS, at `defb55f`: real power loss of one node and of all, a partition, clocks wrong by an hour, and a destroyed node | `restow-bench faults --cluster FILE --duration 170s --version-retention 20s` | No violation in 9,002 answers, 2,689 appends and 460 reorganizations, and no failed interactive query outside the bursts. The longest stall is 0.68 s with one node down, 10.2 s with all down for 9 s, and 7.8 s for appends in an 8 s partition of two nodes from four. |

The first row is one run of a debug build, on 8 cores of a shared 32-core AMD EPYC virtual machine.
The second is six runs of a release build with the harness of commit 42aebe6, on 16 cores of that machine under other load.
Seed 22 had `--nodes 4 --many-containers`, 23 `--many-containers --tls`, 24 `--nodes 7 --tls`, 25 `--nodes 3
--single-faults` and 26 `--single-faults`.

## As built: the harness

```sh
cargo build --release -p restow-cli -p restow-bench
target/release/restow-bench faults --seed 1 --duration 2m --output-directory run1
target/release/restow-bench check-history run1/history.jsonl
```

`faults` starts five unchanged node processes and about 70 clients: appenders that time out, retry and reuse ids;
queries of every kind; bursts that overload a container; scans that pause past the retention; rival reorganizations; an
organizer; schema changes; and queries through two global indexes whose partitions are split, merged and moved. It
injects one to three faults at a time, of which at most one damages a disk. At the end it resolves every unknown
outcome, reads the whole table, verifies every replica and partition, and checks the history. It exits 1 on a violation.
It needs Linux, `cc` and 8 GiB of free disk, and no privileges. `--help` lists the options.

| Besides the promises, it requires | Exceptions |
|---|---|
| No node exits or panics, whatever its disk does. | None |
| After healing, every node is ready, every client succeeds, and each reorganizing client commits. | With three nodes, a destroyed node together with another fault may need a forced recovery of logs. The harness runs and counts it, and nothing may be lost. |
| On five or more nodes, appends succeed while two replicas of the newest container are out. | None |
| With no fault, or one fault of one node, no request gets `Unavailable`, `Overloaded` or `OutcomeUnknown` within its timeout of 15 s. | Bursts and other requests with a deliberately short timeout, the organizer and verifications |

The report's `coverage` line counts the checked answers' pages from read caches, from local filtering and from hedged
requests, and the versions from relays.

The harness has no disk that is merely slow, and no client that organizes in the background: one client calls `organize` instead. It
does not count closed idle connections. The directory's followers announce changes only with `--nodes 33` or more.

| Faults | Mechanism |
|---|---|
| Kill, restart or pause of a node; kill of all | Signals |
| Power loss of one node or all | A preloaded library logs each write until its sync. After the kill, the unsynced writes are undone, wholly or by sector. Connections stay half-open. |
| Full disk, failed sync, hung disk | The same library fails or blocks the system calls. |
| Two replicas of the newest container are killed, paused, hung or cut off together | The mechanisms of this table |
| Two-way, one-way and partial partitions; one cut link; connection resets | A proxy in front of each node holds bytes back and delivers them late, or closes the connections. |
| Wiped, rolled-back and flipped disks | The files are changed. |
| Replica moves | Nodes join, and are drained or destroyed. The repair delay is 2 s, so most faults also start repairs. |

With `--cluster FILE` it injects nothing, and runs the load and the check against existing nodes while you break them.
Any request may then be unavailable, but a client with no success for `--max-stall` (1 minute) is a violation.

### The history

Each line is a JSON object with `time_us`, the monotonic clock of the one process that holds all clients, and an
`event`, such as `request`, `reply`, `fault` or `problem`. Rows are a function of their append's number, and a
reply holds a count and a checksum of its result. The checker shares no logic with the product. It learns from the
receipts which appends each version holds, and recomputes every answer.

A `Conflict` needs a recorded rival with a common block. The blocks of the nodes' own merges and of self-organization
are not recorded, so a conflict that either could explain is only counted.

### Injected bugs

In a debug build, `RESTOW_INJECTED_BUG` gives a node one of these bugs. `faults::checker_detects` requires that each is
found. A release build does not contain them.

| Bug | Fault | Found as |
|---|---|---|
| `AcknowledgeBeforeSync` | Power loss of all nodes | A lost append or table, or a version that goes back |
| `StaleVersionRead` | An isolated node | A stale version |
| `SkipConflictCheck` | None needed | Overlapping commits |
| `CollectEarly` | None needed | An early `VersionExpired` |
| `DuplicateOnResume` | None needed | A wrong answer |
| `VoteWithOldDisk` | A rollback behind a partition | A lost append or drop, a version that goes back, or two commits with one receipt |
| `PartitionMissesAppend` | None needed | A wrong answer |
| `PartitionReadsPastVersion` | None needed | A wrong answer |

The test of `VoteWithOldDisk` could run for minutes without a verdict, depending on which node led the table log. Its fault wiped the disk in 30% of the
episodes. The table log then elected no leader during the 120 s for which the intact node was cut off, and on its return that node stopped the groups that
had lost commits. So no client saw a loss, and the checker had nothing to find: three of three such runs had no verdict after 200 s. That test's fault now always
restores an old disk, and nine of nine runs took 6 to 7 s. Runs without an injected bug still wipe disks.

## Eight runs on an overloaded machine

`restow-bench faults --duration 5m` at 6f36c45, in a debug build, at load averages of 100 to 140 on 32 cores. No checked answer was
wrong and no conflict was unjustified. Three runs failed, and none of the causes is established.

| Seed and options | Result |
|---|---|
| 32 `--nodes 4 --many-containers`; 34 `--nodes 3 --single-faults`; 42 `--many-containers --tls`; 43 `--nodes 7`; 44 `--faults lose-majority --single-faults` | Clean |
| 41 | One split timed out three times, after 15 s each, with every fault healed. |
| 33 `--single-faults` | One reorganization timed out after 15 s. |
| 31 `--nodes 3` | A node died of SIGHUP about when it was paused. No code sends that signal; the guess is an orphaned process group of the background job. |

On two shared cores, `history_is_clean_under_faults` failed once in the same way as seed 41: one reorganizing client had no success for 60 s.
The next section has the cause.

## Starved rewrites

The timeouts were reproduced with `restow-bench faults --duration 50s` in a debug build, on two cores beside four busy loops.
`/proc/PID/task/*/schedstat` gave each thread's time in the run queue. No upload was stuck.

| Threads, seed 33 | Nice | Time in the run queue, over CPU time |
|---|---|---|
| Network, consensus and light scans | 0 | 5 to 7 |
| A client's first rewrite; verification; raw reads | 10 | 48 to 63 |
| Its further rewrites | 15 | 141 |
| Long scans, in the run after the fix | 15 | 147 |

A nice value weighs against every program on the machine, so 0.1 s of rewriting took 15 s. A rewrite that had timed out also ran on until
it next wrote a block. It kept the one thread at nice 10 meanwhile, so its retry got nice 15, and timed out again. The same ratios
would explain the reorganizations of 39 s and the table scan of 115 s in earlier runs, whose histories were not examined again.

| Option | Verdict |
|---|---|
| Raise the priority of a starved thread | It needs a privilege. |
| Nice 5 and 10 for all low-priority work | Another user's p99 beside a flood rose from 12 to 17 ms in one run, which also had `SCHED_BATCH` and a slice of 0.5 ms. |
| Nice 0 for rewrites with a deadline | Not built: 40 such clients on the nodes' cores had [delayed appends by 300 ms or more](herd.md). |
| **Nice 5 for rewrites with a deadline, and a cancelled rewrite fails at its next read** | Chosen. Work without a deadline keeps its priority. The two changes were not measured apart. |

| Two cores and four busy loops; seeds 1, 33 and 41 | Before | After |
|---|---|---|
| Clean runs | 1 of 3 | 3 of 3 |
| Median reorganization, s | 2.8, 0.3, 15.0 | 1.1, 0.6, 1.0 |
| Requests to reorganize | 55, 22, 22 | 122, 100, 63 |

The slowest still took 11 to 14 s, because the nodes verify and serve raw reads at nice 10. On two cores without the loops, seeds 33 and 41
with `--single-faults --duration 4m` were clean, and so were the `faults::history` tests. At a load average of 250 to 285 on 32 cores,
seed 41 was clean and **seed 33 failed again**. Its median append, at nice 0, then took 0.73 s, against 0.09 s on two cores alone.

## Reservations of organizers

The checker accepted any conflict of a reserving request within 20 s of the organizing client's call, and none that a node's organizer
caused without committing. It now requires that the rejection names an organizer as the holder, and a block that the request touches.
It takes the holder's name from the node, since no client sees an organizer's reservation otherwise.

## A second independent check

A model that had not written the code listed the promises, and wrote its own recorder and checker, with DuckDB as the oracle. It ran release builds on 3, 5 and 8
nodes under appends, queries, reorganizations and overload, with kills, pauses, emptied and old disks, and cut links. Each run also detected 8 deliberate
corruptions of its history.

| Commit | Runs | Checked answers | Appends | Faults | Runs of the harness, debug build | Violations |
|---|---|---|---|---|---|---|
| e7ff37d | 10 | 278,796 | 43,198 | 123 | 8, with seeds 33 and 41 | None |
| After the fixes below, two seeds | 6 | 257,474 | 35,314 | 120 | 12 | None |

- Queries through a global index stalled on [a node that only clients reach](global-indexes.md#a-node-that-only-clients-reach). Fixed.
- A restarted node warned of a version mismatch when a peer of its own release probed it. Fixed.
- `organize` with a timeout of 8 s timed out in 33 of 48 calls under that load. Not changed.
- One request took 5 s while the network of five nodes was split in two.

One further run aborted, and its checker reported 4,764 wrong answers. A paused node had died of SIGHUP when the shell that started the run ended, so the
appends with unknown outcomes were never resolved, and the model lacked them. I restarted those disks and ran the remaining steps: all 37,838 recorded
answers then matched. Five later answers and the final scan had one more append of 7 rows, the next id of a client that the abort had killed.

It did not check tokens, schema changes, forced recovery, backups, data retention, the gateway or the memory limits, which only the test suite covers.
