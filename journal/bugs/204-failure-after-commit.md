# Steps after a commit turned it into a failure

**Found by.** Models that had not written the code, testing the clients and the operator's tools. The model that fixed
it found the cases of stdout and `global-index`.

**Symptom.** An `INSERT` committed and exited 2 because `--stats` could not be written. A restore that timed out exited
6 and left its table, so the retry was rejected.

**Cause.** The error of a later step became the exit code. The restore dropped its table under the deadline that had
just expired, and ignored the failure.

**Fix.** An output that fails after a commit is a warning. A restore [fills a staged table](restore-exceeds-timeout.md).
`global-index` exits 7 if it fails after its commit. A command
that fails after some of its files have committed names its random id.

**Test.** `test_an_output_that_fails_after_the_commit_is_a_warning` and the `restore` cases of
`tests/test_commit_outcomes.py`.

**Cost.** None.
