# A slow link made live nodes count as dead, or hid joined ones

**Found by.** A model that had not written the code, testing slow links.

**Symptom.** A leader of the directory with 350 ms to its peers declared them all dead, while `status` was healthy. Repairs stopped, and if
its rack had the slow link, new containers got all three replicas there. A client at 600 ms never learned of joined nodes.

**Cause.** A liveness probe was cancelled after 300 ms, and a refresh of the topology after 500 ms, so no answer ever arrived.

**Fix.** A late probe runs on for up to 2 s, and the node's next probe waits twice as long as its latest answer took. A refresh that follows one
without a timely answer waits up to 2 s for its first.

**Not chosen.** Longer fixed timeouts would delay every seal beside a paused node. Handing over the leadership does not help if every link is slow.

**Test.** Both tests of `repair/slow_links.rs`, which fail without the fix.

**Cost.** A node that answers within 2 s stays alive and gets new replicas, and a seal waits for its answer. It was not timed.
