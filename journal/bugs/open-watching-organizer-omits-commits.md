# A watching organizer does not report every commit

**Open.** Found by a model that had not written the code, testing [the fix of exit codes](certain-failure-after-partial-change.md). No fix has been
tried, for lack of time, and no test shows it. The causes are from reading.

| Symptom | Cause |
|---|---|
| `organize --watch` creates a global index, and exits 8, not 7, when its token is then revoked. | `watch_global_indexes` discards its changes. |
| With `--max-write-rate 0.1`, it exits 8 or 2 after a commit, or prints "nothing to do" on SIGINT. | `run_round` sleeps before it returns its step, and is cancelled. |
| With such a rate and without `--watch`, a `--timeout` of 6 s ended after 22 s. | That sleep ignores the deadline. |
