# Appends while a container has no majority

## Problem

On five nodes with two down, the table log and the directory had a majority, and a write stream whose open container had
both of those nodes took no appends until one returned. The same held with two hung or full disks, and with one node down
beside a wiped one that had to copy the container first.

## Options

| Option | Verdict |
|---|---|
| Route the append to another stream | A table has one stream by default. A retry could also meet its first attempt, committed and unpublished, once the container returns. |
| Let the third replica continue alone, once the table log has shown that it is current | Not built. P1 needs a second copy before the next acknowledgement, which is minutes for 22 GB. It fails when the third replica lags, which the slower follower usually does. |
| Let only new appends go on, and hold back retries | A node cannot tell them apart: the id of an unpublished commit is only on the missing nodes. |
| **The table log seals the container at its published version** | Chosen. It needs no replica at all. |

The table log already had every acknowledged append and its id, so the seal is one entry. The work was in the commits after the
published version, which the missing replicas can hold, and can even go on making if they are only cut off.

| For those commits | Verdict |
|---|---|
| Keep them, and cut every read at the sealed row count | A merge mixes their rows with published ones, and every reader, index and export would need the cut. |
| **Return to the published version** | Chosen. Collection and archives already stop at published versions, for recovery through the witness, and caches already allow a version number to be reused. |

The leader that learns of the seal ends its term. Otherwise a request that waits with the receipt of discarded version 8 would be
acknowledged by the publication of a later merge with that number.

The rule "a sealed entry accepts only a sealed state with its row count" also replaced a special case: a container whose forced
recovery had lost its seal could grow again, and the table then changed its lineage.

## When to seal

A seal is always safe, so the trigger only has to avoid waste. It is driven by a waiting append, because a monitor would seal every
idle table of a cluster whose nodes restart. The leader probes the replicas instead of waiting for a commit, since a slow disk
would then cause a seal every second. It first asks the directory for two usable nodes, since otherwise the successor
would be sealed in turn.

Found by reading: a cut-off pair can fill the container and answer "sealed" without being able to publish that. The client then
waited for a successor and asked nobody, so it now asks during that wait too.

A fault run under load later stalled one stream for 16 s. Its container was moving from nodes 5, 6 and 1 to 5, 6 and 2 when the disks of 5 and 2 hung.
The table log probed the old three, of which two worked, while a commit needed a majority of the new three too. That cause is read from the logs. A
test now makes the table log list other nodes than the voters, which is the state of such a move. Each probe now returns the replica's voter sets, and every one of them needs a usable majority.

## The last replica

With two replicas down, the third could hold the published entry without knowing that it had committed, after a restart or when the
leader died before saying so. Queries then failed although the rows were on a running node. A replica that has failed three elections
now reads the witness, and commits its entries of the published term up to the published index.

## After a forced recovery of the table log

The recovered log served its old row counts until the containers' new leaders had published, and an idle container had no new
leader. The log now has no readable version until it has asked each open container itself. A seal that is published meanwhile adds its
successor to that set, so a chain of lost seals is followed to its end. Sealed containers are not awaited, since their rows are final.

Sealing a container that does not answer would also end the wait, but would drop acknowledged rows after a transient fault. Only the
operator's `--lost` skips one.

A lost early seal is the one case that no container can repeat, if it has not learned of it. The directory's list of container ids
shows the successor, and the log then seals an open container to add it.

## Conflicts with a discarded commit

The new fault kind found one violation in a later, loaded run: two reorganizations got `Conflict` from a version that had touched none of their
blocks. Two causes fit, and both are fixed. The return to the published version marked the blocks of discarded commits as touched at that
version; it now recomputes their last touch from the indexes. And a leader reported a conflict with a commit that was not published yet; it now
publishes first.

That fix was incomplete. An index that was dropped and collected leaves no entry, so the recomputation assumed a touch at the oldest
retained version. An outage that outlasts the version retention makes that the published version again, and a discarded
reorganization's own retry then got `container version 35 changed blocks` for base version 33. It did not recur in 21 fault runs
(10 minutes of faults), but a scripted sequence shows it every time.

| Option | Verdict |
|---|---|
| Assume no touch | Hides a conflict with the drop of that index. |
| Answer `VersionExpired` | Wrong for an archived base version, which has not expired. |
| **Keep each replaced touch while its version is recent** | Chosen. The return is exact. Only a block's second and later touches need a record. |

Found by reading: a client that met the reservation of a proposed merge got `Conflict`, although a merge without a majority is never
published. It now retries until the merge has an outcome.

## As built: the steps of an early seal

When two replicas of a write stream's open container are out, the table log **seals it early** at its published version,
and the stream continues in a new container on other nodes. This needs a majority of the table log and of the directory,
so with two nodes down it needs five nodes.

| Step | Rule |
|---|---|
| Request | An append that has made no progress for 0.5 s asks the table log's leader, and again every 0.5 s. So does a container's leader whose replicas' disks are full. An idle stream is never sealed. |
| Check | For 1 s, fewer than two replicas answer as voters with a working disk. The directory has two nodes that answer and have space. |
| Seal | One entry of the table log seals the container and adds its successor. The log has the id of every published append, so the successor recognizes their retries. |
| Return | The table log rejects every later publication of other rows. The container's next leader discards the commits that were never published. Nobody had their receipts, and their retries go to the successor. |

Queries of the sealed container need one replica that has its published version. A replica without a leader learns from
the table log which of its entries have committed. The container's reorganizations and its repair wait for a second replica,
or for a [forced recovery](../docs/operations.md#forced-recovery).
