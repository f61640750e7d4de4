# The harness ignored copies that it could not verify

**Found by** a model that had not written the code, reading the tests.

**Symptom.** A run passed although a partition's copy was never built, or its verification failed.

**Cause.** `verify_global_indexes` recorded only `Corruption`, and discarded every other result.

**Fix.** A copy that is not built, or whose verification fails, fails the call. The final check repeats it for 120 s, and then records a
violation. `Corruption` is still a violation at once.

**Test.** Every run of `faults::history` ends with that check, and `history_is_clean_under_faults` requires that copies were verified. No
test gives the harness a copy that is never built.

**Cost.** None in the product.
