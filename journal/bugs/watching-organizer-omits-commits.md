# A watching organizer did not report every commit

**Found by** a model that had not written the code, testing [the fix of exit codes](certain-failure-after-partial-change.md) (the first three
rows), and the model that fixed those (the others, from reading).

| Symptom | Cause | Test in `tests/test_organize_outcomes.py` |
|---|---|---|
| `organize --watch` created a global index, and exited 8, not 7, when its token was then revoked. | `watch_global_indexes` discarded its changes. | `test_a_watcher_reports_its_change_of_a_global_index` |
| With `--max-write-rate 0.1`, it exited 8 or 2 after a commit, or printed "nothing to do" on SIGINT. | A review returned its steps after its pause, in which it was cancelled. | `test_a_throttled_watcher_reports_its_commit` |
| With such a rate and without `--watch`, a `--timeout` of 6 s ended after 22 s. | That pause ignored the deadline. | `test_a_throttled_pass_ends_at_its_timeout_and_exits_7_if_it_is_partial` |
| A watcher that ended while a commit was in flight printed "nothing to do". | Nothing recorded the submission. | `test_a_watcher_reports_a_commit_that_is_in_flight_at_its_end` |
| Rust's `watch_and_organize` had the same omissions, and did not end at the client's deadline. | Only the command applied the deadline. | The command now shares that code. |
| A pass in Python or Rust could wait past its deadline for the threads of the process's other organizers. | That wait ignored the deadline. | None |

**Fix.** `OrganizeChangeLog` records each submission and each outcome when it happens, and outlives the organizer. Any error after a submission that has not
certainly failed is `OutcomeUnknown`. A signal or the timeout is the normal end of `--watch`, so it still exits 0, and states a commit that was in flight.
The background organizer has no log, and is unchanged.

The four tests fail without the fix.

**Cost.** A pass that its timeout cuts short has a mean upload rate above `--max-write-rate`.
