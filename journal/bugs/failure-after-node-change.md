# `cluster remove` and `global-index` reported a failure after their commit

**Found by** a model that had not written the code, as a lead about `cluster remove`. The model that fixed it found the others.

**Symptom.** `cluster remove`, `drain` and `undrain` exited 6, which means that nothing was submitted, if a later step failed. They, `cluster join`
and `global-index` also failed if only their output did.

**Cause.** The error of a later step became the exit code.

**Fix.** After the node has its final state, a failed step is `OutcomeUnknown` and says to run the command again. A failed output is a warning.
A timeout during the drain still exits 6: the removal has not been submitted, and the message says that the node is still draining.

**Test.** `test_a_failure_after_the_change_of_a_node_is_no_certain_failure` and `test_other_commands_whose_output_fails_report_their_effect` in
`tests/test_commit_outcomes.py`. Its matrix of faults now has every reorganization, the drop of a global index and `token revoke`, and
`write_path/commit_outcomes.rs` has one for Rust calls. Neither showed a wrong outcome.

**Cost.** None.
