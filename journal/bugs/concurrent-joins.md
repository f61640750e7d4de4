# Concurrent joins lost nodes

**Found by.** A model that had not written the code, testing the operator's tools.

**Symptom.** Eight `cluster join` commands at once all succeeded, gave one id to several nodes, and left three to five of them in `nodes.json`.

**Cause.** Each read and replaced the file without a lock.

**Fix.** The command locks the file's directory.

**Test.** `concurrent_joins_add_every_node`, which kept 5 of 16 nodes without the fix.

**Cost.** Joins in one directory run in turn.
