# A recovery applied the renames of a lost history

**Found by** a model that had not written the code, while it tested the fixes of `cluster recover`.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had renamed `live` to `retired`, and `staging` to `live`. The recovery repeated both, so `live` no longer had the rows appended to it.
The report names no rename.

**Cause.** From reading: `merge_inventories` takes the nodes' latest copy of the renames, and `adopt_tables` applies it as it must for a stale survivor.

**Fix.** If a quorum of the diverged directory has [continued](lost-history-replaces-newer-rows.md), its own names are current. `keep_table_names`
restates in the inventory each one that a node's copy contradicts. The adopting command is unchanged, so old logs replay as before.

**What remains.** Without that quorum the survivors may be stale, so the nodes' renames still apply. The estimate, unlike the final report, can show a lost name.
[Restarts](restarts-apply-lost-renames.md) also remove the quorum, and a node can [keep a lost name](node-keeps-lost-rename.md).

**Test.** `a_recovery_applies_no_rename_of_a_lost_history`, which was an expected failure.
`a_lost_rename_stays_lost_without_a_quorum_of_the_later_history` is expected to fail.

**Cost.** None measured.
