# A certain failure after a partial change

**Found by** a model that had not written the code (the first row), and the model that extended the matrix of outcomes (the others).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `organize` failed with a certain kind after other changes had committed | A container's error became the result | `OutcomeUnknown`, in the command and Python | `tests/test_organize_outcomes.py`, for the command |
| `organize` exited 1 after its commits if stdout was full | The output's error became the result | A warning | `test_organize_whose_output_fails_reports_its_effect` |
| `cluster drain` and `remove` exited 6 on a timeout, with the node drained | The wait's error became the result | Exit code 7, unless the node was draining before | `tests/test_node_outcomes.py` |
| A `split` that committed in one of two containers exited 6 and stated no id on stderr | The report took the random id for the caller's | The message states the id | `test_further_operation[split containers-timeout]` |

The tests of the last three rows fail without the fix.

**Failed attempts.** A test of the console's cancellation at each request was not reliable. Neither was the first row's, until it used `--max-write-rate`.
The console verifies its token through the connection whose replies the proxy withholds.

**Remaining.** A command with several files or containers reports a kind per item, as its interface requires. A failed append that creates its
table can [leave that table empty](open-failed-append-leaves-table.md).

**Cost.** `cluster drain` and `remove` send one more request.
