# A recovery repeats a drop that old disks had undone

**Open, after a partial fix.** Found by the model that fixed the [reuse of table ids](table-id-after-old-disks.md).

**Symptom.** A table is dropped, and four of five nodes return to disks from before that. The table is back and takes appends. The fifth node
returns, the directory stops, and `cluster recover` drops the table with the new rows.

**Cause.** The recovery applies every drop that a node knows, since the table's replicas may be deleted. Both the drop and the appends were
acknowledged, and the two histories cannot be merged.

**Changes.** The estimate now names the table and the nodes that know the drop. A recovery that names those as lost keeps the table. That
failed at first, because the other nodes had read the drop from the fifth node's stopped replica of the directory. A replica that does not vote
now serves no assignments.

**Not tried.** Keeping the table by default. A node cannot take back a drop: it has answered that the table is gone, and its replicas wait for
their deletion.

**Tests.** `the_estimate_names_a_table_whose_lost_drop_the_recovery_would_repeat`.
`a_recovery_keeps_a_table_that_has_taken_appends_since_its_drop_was_lost` is expected to fail.
