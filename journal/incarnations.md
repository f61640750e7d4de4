# Incarnations

## Problem

A log continues without proof that it has every commit after a restart of most of its replicas, and in a forced recovery. A node that was away
can then return with the commits that were lost. Term gaps, epochs from the clock and checks of known commits noticed some such returns after
the fact, and left [eight](bugs/lost-snapshot-replaces-newer-log.md) [ways](bugs/lost-recovery-replaces-newer-rows.md) to change the newer history.
Each special case guarded one channel: Raft, renames, releases, placements or the inventory of a recovery.

## Rule

All those channels are connections between nodes, so the rule is enforced there.

1. Before a log continues without proof, it asks all nodes for the commits that they know. A later one vetoes all but a forced recovery.
2. The directory commits an incarnation: a random id, the log's branch position, and the runs of the nodes that have answered.
3. Two nodes connect only with equal lists of incarnations. Adopting one closes the connections to the nodes that took no part in it.
4. A node that has missed an incarnation and is past its branch quarantines that before it adopts the list.

A participant had nothing past the branch, by 1. Any other node has nothing past it once it has the list, by 4, and reaches no node with the
list before then, by 3. So no message carries a lost commit.

Containers need no incarnations of their own, since the table log decides what they have published. A branch names the first open container and
the highest fence epoch. Sealed containers are the same in both histories, and later fences exceed that epoch without a clock.

If both sides have incarnations that the other lacks, a node that took part in both has had its disk replaced in between. So the newer history
is the one that most such nodes hold now.

## Options

| Option | Verdict |
|---|---|
| A new incarnation makes every absent node quarantine everything | Rejected. An ordinary cold start with one late node would copy that node's data again, and two late nodes can hold the only copies of a container. |
| An incarnation id in each Raft message | Rejected. Renames, tokens, releases and the recovery's inventory do not travel by Raft. |
| Each log keeps its own list, and nodes gossip the union | Rejected. A union cannot say which of two histories is the newer one. |
| The later clock decides between two histories | Unsafe in the model. It remains only for histories without a common participant, where nothing else can decide. |
| Discard the lost state in the running process | Rejected. Every cache would need an invalidation, and each missed one is the old bug. The node executes itself again instead. |

## Model

`history_model.rs` has three nodes with a log and a copy of its state, a rollback of two disks, continuations and forced recoveries.
It treats a commit as one step, since `recovery_model.rs` checks the votes.

| Design | Result |
|---|---|
| Term gaps and epochs | Four counterexamples of 4 to 7 steps: a lost log wins an election, a lost forced recovery is followed, a recovery adopts a lost history, and a node copies a lost entry. |
| Incarnations without the handshake, without the veto, or with clocks that decide | One counterexample each, of 4 to 7 steps |
| **Incarnations** | Safe in 1.2 million states with two commits and two continuations, and in 10 million each with three commits, or with a copy |

The model found one mistake of the design. Two histories without a common participant were ordered by their first incarnations, and must be
by their last. It also shows a limit: if a majority of the nodes named as lost continues while it cannot reach a survivor, both histories are
live, and one of them ends in quarantine.

## Cost

- A table log whose replicas have mostly restarted needs the directory to continue. Logs that ask together share one incarnation.
- The list is never shortened. It grows by a few entries for each restart of the cluster, with about 20 bytes for each node and table.
- Clients have no list. A node that starts delays them for up to 1 s, until it has met a peer. One that resumes from a pause does not.
