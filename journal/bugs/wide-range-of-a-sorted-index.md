# The manual applied the limit on wide ranges to every global index

**Found by** a model that had not written the code (SQL).

**Symptom.** After `global-index create t --key x`, a range over all 12 cells read the index, where the manual said the containers. The answer was right.

**Cause.** Since global indexes were added, `list_partitions` has explicitly exempted an index whose rows are sorted by its keys. Only an organizer's
index for ranges has another order. The manual left that condition out.

**Fix.** The manual states it. The product is unchanged, so there is no new test. The limits of 16 MiB and 0.5 s apply to every index.
