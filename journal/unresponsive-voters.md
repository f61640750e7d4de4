# Unresponsive voters of the logs

## Problem

With one of five nodes down for 20 s, restarting two others made every table unavailable for 303 s. The two restarted replicas and the silent
one are a majority, so a commit may be on the silent node alone if both disks are [old copies](bugs/109-old-disks.md). The gate waited for it for
the repair delay. Five fault tests had shortened that delay to pass.

## Options

| Option | Result |
|---|---|
| Wait 10 s in place of the repair delay | Rejected. A current node that boots slowly would then lose its commits to old disks. |
| Remove the voter at once when its process exits, as on three nodes | Rejected. Each rolling restart would move every log twice, and a cluster can have 10,000. |
| **Replace or remove it after 10 s** | Chosen. The removal is an entry of the log itself. Disks from before it still list the silent node and wait for it, and that node has nothing later than disks from after it. |

That alone leaves the first 10 s, and four of the five tests kill one node and restart others at once. Their disks differ from old copies only in
facts outside the data:

| Sign that a disk is current | Result |
|---|---|
| The inode and creation time of a file | Shows a copied directory, but not a volume that is restored block by block. |
| A heartbeat with the time of day | A restored virtual machine can have its clock restored too. |
| A heartbeat on the disk, with the boot id, the uptime, and its own inode | Built first, with a wait of 2 s. It was wrong: a file system that was rolled back in place within 30 s passed for current, and lost commits that the full wait had kept. |
| Surviving replicas or observers vouch for the position | Impossible. The three others can have committed while cut off from them, and the survivors see the same if they have not. |
| **The log store's checksum in `/dev/shm`** | Chosen. No rollback of a disk restores it, and a reboot deletes it. |

The marker accepts the old and the new checksum during a write, and only the new one before the write is acknowledged. It is valid only once the
node's logs vote, so an old copy does not become current by a second restart. It is renewed every 5 s and trusted for 30 s, in case the node has
run on another machine in between. That exceeds the 10 s of the removal, so a process that restarts is either proven or no longer a voter.

A proven replica counts like one that has not restarted. So restarts of processes need no wait, no observer, no incarnation and no directory.
An incarnation that is tried and then skipped was rejected: it can commit later, and quarantine a node for commits of the live history.

## Checks

| Check | Result |
|---|---|
| `marker_model.rs`: a crash, reboot or rollback between any two steps of three writes | Safe. A heartbeat, an acknowledgement before the marker's write, and a marker that is valid from the start each prove an old disk. |
| The real core: three of five commit, and each replica then runs on, stays silent, or restarts proven, rebooted or rolled back | No leader lacks the commit, and one is elected at once if four answer and three of them are current. |
| `disks_that_are_rolled_back_in_place_wait_for_a_silent_voter` | Real processes, with snapshots that are seconds old |

## Cost

Two writes of 24 bytes to shared memory for each sync of the log. A power loss after which one voter stays down still waits for the repair delay,
and so do containers that restart with a new `/dev/shm`. A snapshot of a machine's memory restores the marker; it restores a running replica's votes too,
which no design here tolerates. Tests that need a stale voter set `voter_timeout_seconds` to an hour.
