# A sorted `LIMIT` above a join sorted the whole join

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `ORDER BY ... LIMIT 10` above a join of 24 million rows with 14 exceeded the spill limit of a gateway of 512 MiB.

**Cause.** Ties keep the order of the input, so the join's rows were first sorted by the ordinals of its inputs.

**Fix.** `ordinal_sorts.rs` appends those ordinals to the keys of the top-k and removes their sort, which gives the same order. It does so only
through projections without a volatile function. With a filter or another operator between the two, the join is still sorted, within the spill limit.

**Test.** `test_a_top_k_of_a_join_does_not_spill_its_input`.

**Cost.** Each row of the top-k also holds the ordinals.
