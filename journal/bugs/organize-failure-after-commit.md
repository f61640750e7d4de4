# `organize` reported a failure after its commit

**Found by** the model that added `organize` to the matrix of lost replies, timeouts and cancellations.

**Symptom.** `organize` exited 6 after it had changed a global index, and `organize --forget` after it had discarded the layout. On an unknown
outcome, the command asked for `--id`, which it does not have.

**Cause.** The error of a later read became the result. The hint was that of the other reorganizations.

**Fix.** Those errors are `OutcomeUnknown` once a change may have committed, and the hint is to run the command again. For a container's
failure, see [the partial changes](certain-failure-after-partial-change.md).

**Test.** In `tests/test_commit_outcomes.py`: `test_organize_reports_no_certain_failure_after_a_change_of_a_global_index`, and the matrix. That now
also has `organize`, `organize --forget`, `global-index split`, `cluster drain --no-wait` and `cluster undrain`, and faults at the requests for
workloads and indexes.

**Cost.** None.
