# Verifying reorganizations

Any client may replace blocks, so a buggy or hostile one could change every later answer (invariant I5). The
leader therefore derives every block descriptor from the uploaded bytes, and trusts only the hash that it computed.

## Options

| Option | Verdict |
|---|---|
| Compare row counts | Misses a flipped bit, swapped values, and two rows repeated in place of two others. |
| The node repeats the rewrite | Costs the node as much as the client, and cannot check a user's own layout. |
| Sort both sides by row id and compare | Exact, but a spilling sort runs at about 1.5 million rows a second and needs disk space. |
| **Sum a keyed hash over (row id, values)** | One pass in any order, with one block in memory: 9 to 12 million rows a second, validation of the new blocks and reading the old ones included. |

The rates are for one thread and 13 columns, on a heavily loaded machine (`measure_rewrites speed`). Verifying
costs a tenth to a third of what a sorting client spends, and half of what a merge does.

Each verification draws a fresh key. With a long-lived key, every refusal would tell the client a little about it.
The added blocks are digested first, and verification stops as soon as they hold more rows than the removed ones,
so a small upload of highly compressed rows cannot occupy the node for long.

## Index blocks

A secondary or covering index is compared by digest with the entries derived from its covered blocks. A quad-tree
block is checked row by row. Checking only the blocks' bounds would be cheaper, but a cell outside the root box is
not a rectangle of bounds, and reading two columns is a small part of the cost: splits verify at 9 million rows a
second against 10.5 for a plain copy.

A quad-tree block is tiny whatever it covers, so thousands of them could make the node read one container
thousands of times. A commit may therefore cover a data block with only one quad-tree block, and with one block of
each other index.

`restow verify` cannot repeat the comparison for an index block once one of its covered blocks is gone. It then
checks the block's hash, which proves that the bytes are the verified ones.

## Tests

`crates/restow-cli/tests/cluster/reorganize/hostile_client.rs` sends ten changed row sets, seven forged statistics
and indexes, and 600 seeded mutations to a real cluster. Mutating raw bytes would mostly test the checksums, so
seven in eight mutations change one part of a block and repair its checksums, and some repair the statistics too.
The test allows a mutation to commit, because one in padding or one that widens a cell changes no meaning; it then
compares every answer. The first run found no accepted forgery and no crash.

## Reservations

With 40 processes on one leaf, one commits and 39 are refused having uploaded 0 bytes. With `--no-reservation`, the
commit rule still admits exactly one split per leaf, but losers that start before the winner commits upload their
whole rewrite. That switch exists only to test the rule.

Back-to-back appends during these herds all succeeded. The slowest of them took 72 to 120 ms, against a p99 of 11
to 14 ms just before. That is a weak measurement: a herd lasted for only 7 to 11 appends, it used the development profile,
and the 40 processes started on a machine that was already oversubscribed, so it does not separate the node's
share from CPU contention.

## A check of the promises under power loss and disk faults

A model that had written none of the code recorded what clients sent and got back, and checked that with its own checker. It then wrote the fix of the first finding below.

| Promise | Check |
|---|---|
| P1, P2, P6 | Each writer owns its ids, so the receipts define the table at every version. Each answer, through an index or not, equals that version's rows, bit for bit. |
| P3 | No request has a version below one that had been returned before it began. |
| P5 | 300 further threads overload the nodes. They may be rejected, and each answer is checked. |
| P7 | After a successful purge, every node loses power, and all files are searched for the purged values. |
| Retries | An acknowledged append that is sent again gets its first version and adds no row, also while followers of the log are stale. |
| Large queries | Sorts, windows and stored results equal DuckDB's. |
| Forced recovery | The loss is within the report's bound, and no deleted row that a survivor has cached returns. |
| Availability | No request fails during a single fault, no node exits, and the cluster is healthy within 60 s. |

**Method.** 7, 9 or 21 node processes ran on one loaded machine, each on its own loop-mounted ext4. A power loss shut that file system down without flushing its journal, and deleted the node's
marker. It hit one node, a rack, most of a log or all nodes, also after failed or hung syncs, and with the directory down and a kill at the new incarnation. Disks were also filled, emptied,
rolled back and corrupted, and their reads, writes and syncs failed or hung. Four writers appended, deleted, updated and merged beside five readers, index builds, dropped columns and purges.
The checker detected a planted lost row, duplicate, returned row, stale version and changed value.

| | Debug builds, 1d9fc25a to ae3b2156 | cd542238, release | 041b84b2, debug |
|---|---|---|---|
| Checked answers | 59,351 | 51,194 | 7,806 |
| Appends and changes; repeated ones | 10,782; 2,646 | 11,872; 2,959 | 2,062; 530 |
| Faults in those runs | 46 | 38 | 6 |
| Appends beside stale followers; faults | 29,802; 28 | 9,024; 15 | |
| Large queries and statements; faults | 61; 24 | 61; 21 | |
| Purges with a search of the files | 9 | 3 | |
| Forced recoveries under load; with a fault at the fence | 3; 8 | 1; 4 | 1; 0 |
| Reboots of 21 nodes; empty quarantines | 148; 3 | 30; 0 | 60; 0 |
| Wrong answers or lost rows in these | 0 | 0 | 0 |

**Findings.**

- **Lost rows, fixed.** A directed test of two forced recoveries [applied cached deletions to a reused container id](deletions.md#hazards), and lost 52 of 400 acknowledged rows. The regression
  test loses 80 of 100 without the fix. The fix's last part, in which a node that took no part discards its ids, has no test.
- **An empty quarantine** after a reboot made the status unhealthy and purges fail. In both traced cases the node had only a later token version. [041b84b2 fixes it](incarnations.md#promises);
  9385d680 had none in 90 reboots.
- **A statement that has read a withdrawn version** retried for 69 to 103 s after a recovery of 4 s, and then got `Unavailable`. It is bounded, and a known issue. Statements that waited at the
  fence ended within 2 s of the recovery.
- **Three scans timed out after 30 s during single faults** on cd542238, when several clusters saturated the same two cores. Starvation is the likely cause, and was not traced. A later run with a
  smaller table had no failure in 11 single faults.
- Purges that spanned several faults or saturated cores passed 90 s. One after a power loss took about 65 s, which fits the expiry of an abandoned upload.

Of the 92 reproduction scripts of earlier bugs, 90 passed on cd542238. One shows the [documented outages](../docs/guarantees.md#outages-with-a-majority-up). In the other, a long scan after cancelled filter programs
timed out on those saturated cores, although no cancelled page still ran. It passed alone, and on the debug build.

The check's own memory limit killed the clients of two runs on cd542238. One counts only up to the fault before that, and the other is the first run of large queries.

**Not checked:** separate machines, torn sectors, clock changes, P4, tokens, renames, backups, retention, the gateway, the nodes' memory limits, and a second failure during the promotion of an index's copies.
