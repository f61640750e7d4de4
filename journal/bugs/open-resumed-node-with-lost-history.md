# A node that resumes with a lost history can answer before its quarantine

**Open.** Found by `restow-bench faults --seed 2 --duration 90s --single-faults --faults lost-history`.

**Symptom.** One count through a global index was wrong, at the moment when a paused node resumed. That node quarantined its history within
the same second, and no stored row changed. It happened in 1 of about 15 returns of a paused node.

**Likely cause.** [Incarnations](../incarnations.md) separate nodes, and clients have no list. A request that waits in the socket of the paused node
is answered from partitions with lost rows, whose version numbers and row ids the newer history has used again. A node that starts delays its
clients until it has met a peer, and one that resumes does not. Containers are safe, since a query names their manifests by hash.

**A fix would need** a read view to name the table's latest incarnation, as it names the lineage, and a partition to reject another one.

**Test.** None is deterministic, since the request must win a race with the node's first handshake.
