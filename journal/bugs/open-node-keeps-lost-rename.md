# A node checks rights by the table names of a lost history

**Open. No fix was tried**, since no time was left to test a change of the recovery. Found by a model that had not written the code, while it tested
the fix of [a lost history that replaced newer rows](lost-history-replaces-newer-rows.md). The build before that fix has it too.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had renamed a table, and the newer one another. After the recovery, a reader of the first table got `PermissionDenied` in 9 of 24
queries, in two runs. It could not read the table that had taken that name in the lost history. A wrongly granted right was not seen, and is not ruled out.

**Cause.** From reading: `merge_inventories` keeps only the copy of the renames with the greatest version, so `keep_table_names` never sees the
fifth node's entries. `RenameList::apply_delta` only adds entries, so that node keeps them.

**A fix would need** the recovery to restate the name of every table that any node's copy contradicts.

**Workaround.** With the fifth node emptied before its start, one run passed. So did one in which it was named as lost, and then started empty.

**Test.** `a_node_forgets_a_lost_rename_after_the_recovery` is expected to fail.
