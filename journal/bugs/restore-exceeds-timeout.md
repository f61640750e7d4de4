# A failed restore exceeded `--timeout` by 10 s

**Found by** the model that fixed bug 204, as the cost of that fix.

**Symptom.** A restore that timed out took up to 10 s more, and exited 7 with a table left behind if an outage lasted that long.

**Cause.** The table had its name from the start, so only the client could remove it, and the usual cause of the timeout also delays the drop.

**Fix.** The restore fills a staged table, as `CREATE TABLE ... AS` does, publishes it, and then ends the restoring state. A failure before the
publication needs no request, since the directory discards the table. The client's own discard, also that of a statement, ends at its deadline.
This was rejected at first, because a forced recovery could discard a published table; every node now records a publication.

**Rejected.** Taking the drop's time out of `--timeout` would fail restores that fit, and leave the table whenever the outage outlasts it.

**Test.** `test_a_restore_that_times_out_leaves_no_table_without_another_request` in `tests/test_commit_outcomes.py`.

**Cost.** The space of a restore that timed out is held for `staged_table_timeout_seconds`, and a client that is paused for longer must start
again. Of two restores under one name, the second fails only at its end.
