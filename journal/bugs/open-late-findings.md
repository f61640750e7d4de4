# A finding of long checks

**Open.** No cause has been sought, and it has no test yet.

| Symptom | Found by |
|---|---|
| With every node restarting each second, replaced blocks were not freed within twice the version retention, in 4 of 4 runs. The case had passed after [its fix](514-garbage-with-short-terms.md). | The case of bug 514 |
