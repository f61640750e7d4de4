# The recovery gate and the witness

## Problem

Raft assumes that a disk never forgets. A restored snapshot of a virtual machine forgets votes and acknowledgements,
and carries a valid identity. First data points, from a throw-away simulation with one disk rolled back:

| Rule | Seeds of 10,000 that lost a commit |
|---|---|
| Plain raft-rs | 1,109 |
| Muted at every start, one peer probed | 2,644 |
| Muted at every start, both peers probed | 0 |

So every start is suspect, and a replica probes until the answers intersect every majority.

## Acknowledgements in flight

Probing is not enough in a group of five. R acknowledges an entry to leader X, loses its disk, and probes P, Q and S,
none of which has the entry. P then acknowledges it, and X commits on X, P and R, which no longer has it. A replica
therefore changes its session when it restarts or answers a new probe, and a leader or candidate that sees a session
change forgets all acknowledgements and votes (`replica/session.rs` has the argument).

## The witness

With both peers required, one dead node plus one restart is an outage, and at 120 nodes every pair shares containers.
The table log already sees every acknowledged commit, so it can stand in for the dead peer. Each simpler design has a
counterexample, which `model_check.rs` keeps as a test:

| Design | Result |
|---|---|
| Read the published position, and fence nothing | Unsafe: the old leader's publication can still be in flight. |
| Fence at one term above the survivors' | Unsafe: the dead peer can have won that term with a vote that the restarted replica forgot. |
| Leave joint consensus without a publication | Unsafe: two replicas of the old membership can recover by themselves. |
| Publish only the joint entry | Unsafe: a replica can hold that entry without having applied it. |
| **Fence at a new epoch of terms, and publish an entry after the joint one** | Safe in all 326,494 states with two elections and one bad disk, 3.7 million with two bad disks, 3.2 million with three elections, and 178 million with a membership change |

The price is that "committed" no longer means "final": an entry that was never published can be lost, after the dead
peer has applied it. Wiring the witness into the nodes meant finding everything that trusted an applied state:

- **The manifest cache** was keyed by version, and a lost version's number is used again. A restore clears it.
- **A successor inherited commit ids from any replica whose state was sealed.** A lost seal would have given it the
  receipt of a commit that does not exist. The request now names the published version and its manifest hash.
- **A deposed leader could publish the state of a later term,** and then acknowledge its own lost commit by version
  number. A leader publishes only a position of its own term, and the table log checks the fence before it looks at
  the version, so even a repeated publication is refused.
- **Queries** needed no change, because they already name a version with its hash.

## Garbage that is not final

A replica freed a block once an entry of a later term had closed its upload. But that entry can be one of the lost ones,
and the surviving log can commit the upload. This was first judged to need three faults, the last being a failure of the
block's source. Writing the test (`a_block_is_not_garbage_while_another_log_can_still_commit_it`) showed that it needs no
such failure: the diverged replica skipped the block itself when it installed the replacing snapshot.

| Option | Verdict |
|---|---|
| Ignore "garbage" from a replica that may have diverged | Rejected: it cannot know that before it meets the new leader. |
| **Closing takes effect at once, and freeing only after a publication in the closing term** | Chosen. It costs each new leader one entry, `FinalizeEarlierTerms`. |

An upload that was closed in its own term needs no wait, because every log that commits it shares that term's entries.

## Three or four nodes

The table logs and the directory have no witness. With three replicas, one dead node plus one restart was an outage.

| Design | Model check, with one bad disk |
|---|---|
| Recover from one peer of three | Unsafe: 1 campaigns, 2 votes for it, is rolled back, probes only 0, campaigns and gets the vote of 0. Two leaders share a term. |
| Four voters on four nodes | Safe in 3.6 million states with two elections. Three commit, so two peers intersect every majority. |
| Shrink three voters to two while one is silent, and grow back | Safe in 2.1 million states each with two elections, and shrinking in 24 million with three. Commits already needed both survivors, so only the gate changes. |

What remains is a restart before the shrinking. No rule can remove it: the restarted replica and its live peer see the
same whether its disk is current, or is an old copy that lacks a commit made with the dead node.

The test on real processes found two bugs that the model could not:

- Both survivors restarted just after the shrinking, had not stored its commit index, and waited for the dead node. The
  commit index is now stored after each membership entry.
- A node returned and was added, and the planner removed it again on a probe from before its return. A probe result now
  names the run of the node that it is about.

## As built: the gate

An old copy of a disk looks like a current one, so every replica starts **muted**: it neither votes nor counts
toward a commit.

1. It probes its peers with a fresh nonce, until the answers intersect every majority that it may have been part of.
   That takes both peers in a group of three, and three in a group of five. An empty or damaged peer does not count.
2. It adopts their highest term with its vote spent, and their best log position as its **floor**.
3. It votes once its synced log has reached the floor. Without a leader, it copies the log from a peer.

A replica of a table log or of the directory that an earlier disk of its node may have held is marked as damaged until it
has reached its floor. A majority of damaged replicas passes the gate only by a [forced recovery](emptied-disks.md).

Replicas that have all restarted cannot vouch for one another. If they and the silent voters are a majority, a container
[asks its witness](bugs/101-container-fork.md), and a log [waits](bugs/109-old-disks.md) and starts an [incarnation](incarnations.md),
unless a [marker in shared memory](unresponsive-voters.md) proves that enough disks are current.

Muted replicas answer probes, so a cold start cannot deadlock. Only a replica that was placed during the node's
current run skips the gate. `restow status` says what a muted replica is waiting for.

## As built: the witness

A container's commit is acknowledged only after the table log has published it, so that log knows the last
acknowledged position. If a peer is silent for 0.4 s, a muted container replica asks the table log for a **fence**.
From then on the table log refuses the leaders of all earlier terms, and its published position becomes part of the
floor. The fence starts a new epoch, the high 32 bits of the term, in which no forgotten vote can count.

A commit that was never published can be lost in such a recovery; its client got `OutcomeUnknown`. A replica that had
applied it replaces its state with the leader's.

| Failures at one time | Result |
|---|---|
| One node dead | Available |
| One node dead, another restarted | Available, except for the case below |
| One node dead, another wiped or rolled back | Available if the third replica has every acknowledged commit. Otherwise queries fail, and appends go to a [new container](early-seals.md). |
| Two nodes dead | The third replica applies its entries up to the published position, and serves queries. Appends go to a new container. |
| A majority of a group lost for good | [Forced recovery](../docs/operations.md#forced-recovery) |

A replica calls a block of an earlier term garbage only after a later term has been published, since a lost entry may
have closed an upload that then commits.

## As built: three or four nodes

The table logs and the directory have no witness, so their size decides what they survive.

| Nodes | Replicas of a log | A restarted replica needs |
|---|---|---|
| 5 or more | 5 | 3 of its 4 peers |
| 4 | 4, of which 3 commit | 2 of its 3 peers |
| 3 | 3 | Both peers |
| 3, of which one has exited or has been unresponsive for 10 s | 2, which both commit | Its one peer |

A log grows back to three when the node returns, and that node is not `ready` until then. A new table's log starts without the
nodes that are down, and grows likewise. Two cases are an outage although two of three nodes run: a restart before the logs
have shrunk, and a failure before they have grown back. [guarantees.md](../docs/guarantees.md#outages-with-a-majority-up) says why.

## As built: moves

The directory moves a replica in five idempotent steps, which `crates/restow-node/src/repair/change.rs` lists. A
container leaves joint consensus only after the witness has recorded an entry of the joint membership, so the old
replicas can never recover by themselves.

## As built: outages with a majority up

No single fault causes an outage. With two or more, a group can be unavailable although a majority of its replicas run. The
first two cases follow from one assumption: a node that restarts may have an old copy of its disk, and nothing on that disk can show
it. They end when the missing node returns, or with a [forced recovery](../docs/operations.md#forced-recovery), which loses nothing if
the disks were current.

| Outage | Why continuing could lose, miss or repeat an acknowledged commit |
|---|---|
| A replica of a log restarts while its missing peers and itself are a majority: one missing of three, or two of five | A commit may have reached only that majority. The others see the same whether the restarted disk still has it or not. Only a clock could tell them that they missed nothing. |
| Three nodes: the logs have shrunk to A and B without C, A fails, and C returns | Shrinking lets A and a restarted B continue without C. That is safe only because B and C cannot have committed anything without A, which B could have forgotten. A log can allow one of the two, never both. |
| Queries of a container, while every replica that has its published version is down or has lost its disk | The commit is on no running node. |
| A majority of a log's disks is emptied | Their commits may have reached no other replica. |
| Six or more nodes: three of a log's five replicas are down | The same: those three can have committed by themselves. Without the directory no new container is placed, since its placement could contradict one that they made. |
| After a forced recovery of a table log, one of its open containers has no leader | Only that container knows its acknowledged rows, so neither a query nor an early seal can go without it. |
| After an upgrade from 0.1.0, a stream's container is down before it has handed its append ids to the table log | No other container could recognize their retries. |

The second outage is the price of ending the first on [three nodes](recovery-gate.md#as-built-three-or-four-nodes), so the
directory shrinks the logs when that is the better trade:

| The third node | Shrinks after | Reason |
|---|---|---|
| Has exited, and its host rejects connections | 0.4 to 1.0 s | It will return as a restarted replica, which could not have replaced A anyway. |
| Is unresponsive: paused, cut off or without power | 10 s, or the repair delay if that is shorter | It may return with its memory and replace A. The longer it is away, the likelier a restart of A or B becomes. |
| Has a stalled disk | Never | It still answers a restarted peer. Only a log that it cannot open shrinks. |

The first figure is the range of 12 deaths: `cargo test -p restow-cli --test cluster measure_the_time_until -- --ignored
--nocapture`. Four or more nodes have neither outage with one node down.

A container with two replicas down also keeps its layout and its replicas until one returns, or until a forced recovery. No query
or append waits for that. A reorganization needs two copies (P1), and so a new replica. The missing two may only be cut off, and
can still commit by themselves, so the third adds one only on an operator's word. The table log could decide between the two sides, but does not.
