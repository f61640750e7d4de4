# A slow link made live nodes count as dead, or hid joined ones

**Found by.** A model that had not written the code, testing slow links.

**Symptom.** A leader of the directory with 350 ms to its peers declared them all dead, while `status` was healthy. Repairs stopped, and if
its rack had the slow link, new containers got all three replicas there. A client at 600 ms never learned of joined nodes.

**Cause.** A liveness probe was cancelled after 300 ms, and a refresh of the topology after 500 ms, so no answer ever arrived.

**Fix.** A late probe runs on for up to 2 s, and the next probes wait at least twice the median of the nodes' latest answers. A refresh that follows one
without a timely answer waits up to 2 s for its first.

**A first fix stalled appends.** It adapted the timeout to each node, so two of five nodes at 800 ms got new replicas, and an append took 22 s
in place of 0.5 s. Another model that had not written the code found that. `a_slow_minority_of_the_nodes_counts_as_dead` covers it.

**Not chosen.** Longer fixed timeouts would delay every seal beside a paused node. Handing over the leadership does not help if every link is slow.

**Test.** The first two tests of `repair/slow_links.rs`, which fail without the fix.

**Cost.** Under a leader with slow links, a seal waits for their round trip. It was not timed.
