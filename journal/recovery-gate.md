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
