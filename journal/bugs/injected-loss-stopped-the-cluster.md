# An injected loss could stop the cluster before the checker saw it

**Found by** a full test run, in which `checker_detects_an_acknowledgement_before_sync` failed.

**Cause.** The test was wrong. Its nodes skip their syncs on purpose. After the third power loss, two of them noticed that they had lost synced
records, and the directory refused to serve, as it must. The checker reported `UnhealthyCluster`, but no client could observe a lost row, which the test requires.

**Fix.** The test still requires the checker to report the loss. A run of an injected loss that ends with a stopped cluster is followed by one on a new
cluster, up to four in all. Any other run without the expected violation fails at once, as before. The product is unchanged.

**Rejected.** Accepting `UnhealthyCluster` as a detection, since the test would then pass with a checker that finds no lost row.
