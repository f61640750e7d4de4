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
counterexample, which `witness_model.rs` keeps as a test:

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

One gap remains, which needs three faults at once. A replica whose lost entries closed an upload still calls that
upload's blocks garbage until its state is replaced. A peer that asks it for them in that window, because their source
has failed, goes on without them.

The witness does nothing for the table log itself. With five replicas it survives one dead node plus one restart;
with three (clusters of three or four nodes) it does not.
