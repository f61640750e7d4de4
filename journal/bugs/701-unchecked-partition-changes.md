# The checker accepted any conflict of partitions, and any timeout of three requests

**Found by** a model that had not written the code, reading the tests.

**Symptom.** The fault harness would have passed if two overlapping changes of a partition had both committed, if disjoint ones had
conflicted, or if no change of a partition had ever succeeded.

**Cause.** A split, merge or move was one operation without its base version or its partitions, and `Conflict` was a permitted error of it.

**Fix.** The history records each commit with its base version and partitions. After each one that succeeds, the harness sends a
conflicting change with the same base version. Two overlapping commits are a violation, and so is a `Conflict` for partitions that have not changed.
The final check requires one change of a partition and a verification of every replica to succeed.

**What stays exempt.** During a fault, `Verify` needs the faulty replica and a new partition needs its node, so they may time out then.
`Organize` may time out at any time, since it has one timeout for any amount of work. An attempt to require it within 15 s failed 6 of 52
runs at a load average of 100 to 300, and was undone. Its errors of other kinds are violations, and `organize::` requires its success without faults.

**Test.** `changes_of_partitions_conflict_exactly_if_they_overlap` gives the checker both violations. `history_is_clean_under_faults` requires
that partitions have changed. The new check found no violation in those 52 runs.

**Cost.** None in the product.
