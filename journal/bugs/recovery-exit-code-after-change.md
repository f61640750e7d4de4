# A recovery that failed after a change exited with 6

**Found by** a model that worked on the [same mistake](certain-failure-after-partial-change.md) in other commands.

**Symptom.** `cluster recover` recovered the directory, could not recover a table, and exited with 6, which says that nothing was submitted.

**Cause.** The command reported every remaining failure as `Unavailable`.

**Fix.** The coordinator records that it has submitted a change, and the report's `has_changes` says so. The command then exits with 7. A report
that cannot be written after a change is only a warning, as for the other commands.

**Test.** `a_recovery_that_fails_after_a_change_has_an_unknown_outcome`.

**Cost.** A script that repeats the command after 6 must also do so after 7.
