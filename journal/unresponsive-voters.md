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
| A counter in `/dev/shm` that follows the log | Sound, but it leaves files outside the data directory, and a container loses it. Not built. |
| The inode and creation time of a file | Shows a copied directory, but not a volume that is restored block by block. |
| A heartbeat with the time of day | A restored virtual machine can have its clock restored too. |
| **A heartbeat with the boot id, the uptime, and its own inode and creation time** | Chosen. It passes for current only if a file system is rolled back in place, without a reboot, within 30 s of its snapshot. |

The heartbeat only shortens the wait, to 2 s. It starts once the node's logs vote, so an old copy does not become recent by a second restart.
Its 30 s exceed the 10 s of the removal, so a process that restarts is either recent or no longer a voter.

## Cost

One unsynced write of 100 bytes every 5 s on each node. A power loss after which one voter stays down still waits for the repair delay.
Tests that need a stale voter set `voter_timeout_seconds` to an hour.
