# A node checks rights by the table names of a lost history

**Fixed** by [incarnations](../incarnations.md). Found by a model that had not written the code, while it tested
the fix of [a lost history that replaced newer rows](lost-history-replaces-newer-rows.md). The build before that fix has it too.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had renamed a table, and the newer one another. After the recovery, a reader of the first table got `PermissionDenied` in 9 of 24
queries, in two runs. It could not read the table that had taken that name in the lost history. A wrongly granted right was not seen, and is not ruled out.

**Cause.** From reading: `merge_inventories` keeps only the copy of the renames with the greatest version, so `keep_table_names` never sees the
fifth node's entries. `RenameList::apply_delta` only adds entries, so that node keeps them.

**Test.** `a_node_forgets_the_names_tokens_and_drops_of_a_lost_history`.
