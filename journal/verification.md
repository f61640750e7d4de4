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
