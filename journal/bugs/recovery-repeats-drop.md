# A recovery repeated a drop that old disks had undone

**Found by** the model that fixed the [reuse of table ids](table-id-after-old-disks.md).

**Symptom.** A table is dropped, and four of five nodes return to disks from before that. The table is back and takes appends. The fifth node
returns, the directory stops, and `cluster recover` dropped the table with the new rows.

**Cause.** The recovery applies every drop that a node knows, since the table's replicas may be deleted. Both the drop and the appends were
acknowledged, and the two histories cannot be merged.

**Fix.** The recovery is rejected before it changes anything, and names the two choices. Naming the nodes that know the drop as lost keeps the
table, and the new option `--drop-table` repeats the drop. `DROP TABLE` could not serve for that, since the directory has stopped.

A stale survivor also has a table that others know to be dropped, and must not be rejected. Either of two facts excludes that case:

- The directory has stopped for lost commits, and its best survivor does not know the drop.
- A quorum of the table's log votes, and has not dropped the table. A drop commits in that log first.

An earlier change made the estimate name the table. Keeping it with `--lost` failed at first, because the other nodes had read the drop from
the fifth node's stopped replica of the directory. A replica that does not vote now serves no assignments.

**Rejected.** Keeping the table by default. A node cannot take back a drop: it has answered that the table is gone, and its replicas wait for
their deletion.

**Limit.** From reading: if the directory never noticed its loss, and the table's log later loses its quorum too, the survivors equal stale ones.

**Tests.** `a_recovery_keeps_a_table_that_has_taken_appends_since_its_drop_was_lost` was an expected failure that required a recovery to keep
the table. It now requires the rejection, and every row after a recovery with `--lost`. Also `a_recovery_repeats_a_lost_drop_that_the_operator_confirms`
and `the_estimate_names_a_table_whose_lost_drop_the_recovery_would_repeat`.

**Cost.** The directory, and with it the recovery of every other table, waits for the operator's choice.
