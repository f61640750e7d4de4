# A directory that continued from old disks reused table ids and token versions

**Found by** a model that had not written the code, testing the fixes of forced recovery. The model that fixed it found the tokens.

**Symptom.** Five of six nodes return to old disks, and a new table is created. The sixth returns, and the new table then has rows of a lost
one. If that one had been dropped, `cluster recover` dropped the new table. A node that knew lost changes of the tokens ignored later ones,
revocations too, until the directory's version had passed its own.

**Cause.** The directory's counters return with its disks. Replicas are matched to a table by its id alone, and a node's copies of the
tokens and renames by their versions.

**Fix.** Nothing need show such a loss, so the directory assumes one after every restart of a majority. The recovery gate then moves its term
to at least 65,536, and a leader of such a term

- draws each table id at random from about 2^31 values, and
- moves the versions of the tokens and renames to its clock's milliseconds before its first other change. It first adopts the tokens that
  its own node has learned, which keeps a lost revocation in force.

Nodes copy the table names by their index in the directory's list. Each response now has a sum of the ids before that index, and a node whose
sum differs reads the list again.

**Rejected.** Random ids in a new cluster too: file names and messages would be harder to read, for no gain. Ids from the clock: 32 bits leave
about one a second, so a burst of tables would run ahead of it. Comparing lineages wherever an id is matched: groups, files, caches and Raft
messages are all keyed by the id.

**Other ids.**

| Id | After a log continues from old disks |
|---|---|
| Container | It was reused too; see [that entry](container-id-after-old-disks.md). |
| Column | From reading: it is reused, but only the blocks of lost commits store the lost column. |
| Global index, partition | From reading: they are reused until a node with a later entry stops the table. The recovery's new lineage then rebuilds every index. |
| Node | The operator chooses it. |
| Lineage | It is random. |

**Tests.** `a_directory_that_continues_from_old_disks_reuses_no_table_id_or_token_id`, which was an expected failure,
`a_node_that_knows_lost_entries_of_the_directory_learns_new_tables_and_tokens` and
`a_recovery_keeps_a_table_with_a_random_id_apart_from_lost_ones`.

**Cost.** Two new commands. After a restart of a majority, table ids have up to 10 digits and token ids 13. Each term can have one more entry,
after which the nodes read all tokens again. A new id equals a given lost one with a probability of 2^-31. The versions rely on a clock that
has not been set back.
