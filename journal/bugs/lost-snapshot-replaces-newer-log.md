# A lost history wins a table log's election, and replaces the newer log

**Fixed** by [incarnations](../incarnations.md). Found by a model that had not written the code, while it tested
the fix of [a lost history that replaced newer rows](lost-history-replaces-newer-rows.md). The build before that fix has it too.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had 4,000 appends and five restarts, and the four nodes restarted as the fifth returned. The newer history's column became
`recovered_column_2` in 6 of 7 runs, and acknowledged rows were missing in 3 of 7. The command exited with 0. Without that restart, one run passed.

**Cause.** From reading, and the nodes' logs agree: the fifth node wins the election with its later term, and sends a snapshot.
`install_received_snapshot` passes only the snapshot's tail to `check_commit`. Those positions all have a greater index and term, so it finds no conflict.
The log stops about 5 s later, when every node already holds the lost history. It may serve that history until then; no query was sent.

**Test.** `a_long_lost_history_wins_no_election_although_the_other_nodes_restart_as_it_returns`.
