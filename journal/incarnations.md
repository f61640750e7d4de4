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

## Clients

Clients have no list, and the first design left the lineage alone. A node that resumed from a pause then answered a query of a given version from
its lost partitions: the test got id 50,001 in place of 1,001, for the same lineage, version and row id. A client that had cached a lost version also
ignored the newer history until that reached the same number.

| Option | Verdict |
|---|---|
| Read views name the incarnation | Rejected. Snapshots, deltas, routes, pushed rows and every later cache would each need it too. |
| A node confirms each given version itself | Rejected. It costs a round trip for each request, and leaves the clients' caches. |
| Each incarnation changes the lineage, and nothing else | Rejected. Every power loss would rebuild every global index. |
| **It changes the lineage, and the snapshot lists the ancestors with their last versions** | Chosen. A node keeps its partitions if the version that it has followed is inherited. |

The change is a command of the table's log, which `Replicated` commits before any other command or read. Idle tables stay idle. Scans of containers,
their cached aggregates and exchanges name a manifest's hash, so a node with other rows under that version fails the request.

A node that starts knows no version that it has followed. The quarantine is not enough for its index files, because the position that triggers it reaches
the disk up to 2 s late. So each file names the lineage that wrote it, each ancestor lists the row ids that were still free, and a file with one of those is deleted.

## Without the directory

At first a rebooted table log needed the directory, which f1f3d9e had not. I had thought that doing without it needs a fence for each log in every channel. It
needs only a list for each log: the handshake can still compare all lists at once.

| Option | Verdict |
|---|---|
| The replicas extend the one list | Rejected. A directory that is only cut off extends it too, for another table, and one side would be quarantined. |
| A majority of all nodes orders the list | Rejected. Six nodes with three down would still stop. |
| The table's log commits its own incarnation, as the directory does | Rejected. It votes before the fence, and a reboot of 10,000 tables could not share a poll. |
| All tables start local incarnations, always | Rejected. Every cold start would add one for each node, and each ends all connections. |
| **Local incarnations only when the directory does not answer** | Chosen |

A replica polls all nodes as the directory's leader would, with the same veto, and appends to the table's own list. Every connection of a node that adopts it ends, so the
handshakes spread it. At first nothing ordered local incarnations: two for one reboot counted as one, a late one of the directory was void, and the common participants
decided other conflicts. That was safe in a model of 1.2 million states, and [wrong](#promises), because its third replica never committed without the rebooted two.

The test on real processes found the other dependency. A client takes a new lineage for another table, and asked the directory for the name. If that does not answer within 1 s, it now keeps a name whose
lineage is an ancestor.

## Promises

An incarnation says that whatever a silent node has past its branch is lost. That is true only if the log commits nothing without it. But it was stored after a mere
poll, and a silent voter that returned let the log continue with proof. Once the first replica can reboot alone, and a replica can pass its gate without an incarnation, the
model finds three faults in 5 steps each, with no old disk:

- A replica stores a local incarnation and dies. The log commits, the replica returns, and the voter that was silent quarantines that commit.
- The same, with an incarnation that the directory commits long after its poll.
- Two replicas each store one, and their common participants split evenly.

| Option | Verdict |
|---|---|
| The table's log commits its own incarnation | Rejected again. It votes before the fence, and a replica that has not restarted can win and serve without one. |
| A node quarantines only once the log has committed under the incarnation | Rejected. The other nodes must then retract one that has failed, and cannot tell the evidence for that from a lost history. |
| The poll moves the replicas to a new epoch of terms, and later positions count as live | Rejected. An entry of an old term can still commit, and a lost history can have any epoch. |
| Promises with ballot numbers, the highest of which wins | Rejected. A lost history can have the highest. |
| **Promises that name the ids which they supersede** | Chosen |

After the poll, a quorum of the log's replicas stores a promise and closes its gates, even if those were open. Each reports its last position, and counts only if that is
not past the branch. Only then is the incarnation stored, by a replica or by the directory.

- A promise ends only when the node has that incarnation, or one that supersedes it. Nothing aborts one: if the proposer dies, the stopped replicas start the next.
- A replica replaces its promise only with one that names it, and that follows the replica's latest incarnation. Any two quorums share a replica, so of two conflicting lists
  one names the other's last id, and the other has had no commit. The common participants decide only if old disks have lost the promises.
- That order replaces the rule for duplicates.

The directory needs a leader to commit its own incarnation, so its log is the order: the incarnation is void unless it is the first command after its branch. All replicas that
have answered get the command before any votes, and commit it before any other. Otherwise a leader that has not restarted would void an incarnation that old disks need.

| Check | Result |
|---|---|
| `local_incarnation_model.rs`, with the real lists: a reboot or rollback, two commits and two proposals | 453,757 states. Without a rollback, no node quarantines, and any two connect without the help of a third. |
| The same with two reboots or rollbacks | Safe in 8.5 million states |
| Three proposals and one commit, without rollbacks | Safe in 7.4 million states. A first version found a split, because it let a node read the directory without the handshake that precedes that. |
| The first model without promises, with a promise that a returning voter ends, without the previous id, without voiding, or without the handshake | A counterexample each, of 5 to 11 steps |
| `incarnations.rs` of `restow-state`, with the real directory | Safe, and a quarantine without the rule of the first command |
| Real processes: a replica exits with a stored incarnation, and the directory gets a late one | Both tests failed in 3 of 3 runs with the fixes switched off. |

The model assumes that two nodes with different lists exchange nothing. But the participants of the directory's incarnations kept their connections, to spare a cold start the
handshakes. With the promises in place, the first test still failed once: a node that started during the directory's poll quarantined a state that it had copied before it adopted the list.
From reading, that was the token version, which the incarnation itself raises. Three changes close such paths:

- The directory serves nothing until its node has adopted its incarnation, and adopting that ends all connections.
- A table's replica that is released ends its connections to the participants that have not confirmed the list.
- A branch's epoch covers the jump that the previous incarnation gave the fences. A replica that had not applied that fence fell one short, and late nodes would have quarantined the container.

An independent check then saw an empty quarantine in about 3 of 150 reboots of 21 nodes: a late node had again copied the token version before the list. Only the reading half of a
connection was fenced, so a call that had arrived before the adoption could be answered after it. Both halves now check the fence at each use. That path was found by reading, and
the same script then had no quarantine in 300 reboots.

One path remains, from reading. A participant that misses the list for over a second can learn a new fence from a container's peer, and pass it to a silent node, which then quarantines
its replica of that container. That has no test.

## Cold starts with many tables

600 tables on 7 nodes, in a debug build on a machine with a load of 100 to 160. Each row has three reboots of one cluster, beside the code before the promises.

| Version | Seconds until `status` is healthy | The code before, at the same time | Tables with lists of their own |
|---|---|---|---|
| Promises | over 45, over 45, 9 | 16, 38, 29 | Nearly all, in both |
| A round outlives its caller, and a promise is retried after a lost connection | 12, over 45, 31 | 9, 30, 24 | Most, from the second reboot on, in both |
| **The replicas also wait 30 s while every replica of the directory answers** | 16, 27, 20 | 25, 26, 22 | None, and all before |

The busy directory missed its 5 s, so all nodes started local incarnations, and each of those ended the connections of the others' rounds. The second row also waited 30 s, but
only while no replica of the directory was suspected, which a busy one often is. Such a start is still slow if a replica of the directory is down.

## Cost

- A table log whose replicas have mostly [rebooted](unresponsive-voters.md) asks the directory for 5 to 30 s before it [continues without it](#without-the-directory).
  Logs that ask together share one incarnation.
- Each round costs a table's replicas one more request and one write of `incarnations.json`. A replica that has promised makes the log start an incarnation, even if a silent
  voter has since made that needless.
- The rebooted directory waits up to 10 s for most nodes to answer. It waited for the repair delay at first, an outage that f1f3d9e did not have. With old disks,
  nodes that start later than that quarantine what the directory has lost.
- Old disks of the directory stop it if a running node knows a later entry. Continuing would silently undo a drop or a revocation that is still known.
  The forced recovery takes those over.
- A directory's incarnation skips a random number of token versions, below 2^32, so that no id of a lost token is used again.
- `cluster recover --drop-table` guarded the rows that a table had taken since its drop was lost. The table takes none while a running node knows the
  drop, and a node that returns later quarantines it. So the option is gone.
- The list is never shortened. It grows by a few entries for each reboot of the cluster, with about 20 bytes for each node and table.
- A node that starts delays clients for up to 1 s, until it has met a peer.
