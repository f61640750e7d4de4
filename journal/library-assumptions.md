# Assumptions about raft-rs, raft-engine and syncing

Each assumption was read against the source of raft-rs 0.7 and of the raft-engine release in `Cargo.lock`. Tests are in
`runtime/log_store/tests.rs` and `simulation/scripts.rs` of `restow-consensus`. The findings on syncs are by reading
alone, since the fault harness does not undo directory entries or survive a page cache.

## raft-engine

| Assumption | Finding | Action |
|---|---|---|
| `TolerateTailCorruption` loses only the newest writes, which the recovery gate restores. | **Wrong.** It also cuts the end of the rewrite queue, which holds old records, and it skips the files before a missing one. A log then has a hole, or an earlier value of a record. | Every write stores a checksum over all live records. On a mismatch the log is moved away, and the replicas recover as from an empty disk. |
| A deleted key stays deleted. | **Wrong.** A purge drops the deletion while the rewrite queue still has the value. The test saw entries come back. | A group's header says which keys it uses. The others are deleted again at start. |
| A log that met `ENOSPC` opens again. | **Wrong** if a rotation could not write the new file's header. | A blank last file is removed first. |
| The engine syncs its directory. | **Wrong** for the first file of a queue, and after a failed rotation. | The store syncs the directory and its parents after each opening. |
| Values stay on disk. | **Wrong** for key-value records, so a log is in memory twice. | None. An idle group keeps 256 entries. |
| A failed sync is an error. | It is a panic. | Handled before; see [bad-disks.md](bad-disks.md). |

## Syncing

| Assumption | Finding | Action |
|---|---|---|
| What a restarted process reads from its log is durable. | **Wrong** after a crash of the process alone: the last write can be in the page cache only, and would be acknowledged. | The last files are synced before they are read. If that fails, their pages are evicted and the start waits. |
| A new container file survives a power loss. | Holds: its directory is synced. | None |

## raft-rs

| Assumption | Finding | Action |
|---|---|---|
| A candidate may learn a commit index. | **Wrong.** raft-rs expects a candidate's membership to stay fixed, and panics if a candidate that was removed wins. A late read response could cause that. | Only followers learn commits that way. |
| The commit index need not be stored. | Safe, but a restart then uses an old membership, which can need a dead node. | It is stored after a membership entry. |
| Random timeouts end every election. | **Wrong** if syncs outlast the timeout; see [consensus.md](consensus.md#elections-with-slow-syncs). | A backoff |
| A panic in raft-rs stops the node. | **Wrong.** It ended one thread, and the node went on answering probes, so nothing was repaired. | The process aborts. |
| ReadIndex reuses contexts and drops requests. | Not used | None |
| Upstream's fixes of `next_idx` and of a memory spike before a campaign are not in 0.7.0. | The driver bounds the first, and does not call the code with the second. | None |
| protobuf 2.28 never parses bytes from the network. | Holds | None |
| `become_leader` requires a fully persisted log. | Holds: the driver checks it. | None |
