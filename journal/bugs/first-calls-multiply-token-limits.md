# Concurrent first calls of a token multiplied its limits

**Found by.** `test_many_ingests_stay_within_the_memory_limit`, which failed once with `Overloaded` on a loaded machine.

**Symptom.** With the nodes paused for 1.5 s while 48 clients connect, a gateway of 512 MiB peaked at 398 and 478 MiB, and the second run
rejected ingests. Without the pause it peaked at about 240 MiB.

**Cause.** Each call that found no client for its token verified it, and then created one with its own threads and ingest permits, replacing the
previous one. The longer the verification took, the more ingests ran at once.

**Fix.** After the verification, a call takes the client that another has created.

**Wrong guess.** Freed pages that stay resident. Returning them at once lowers the usual peak by only 40 MiB.

**Test.** `test_concurrent_first_calls_of_a_token_share_its_threads_and_limits`, in which 16 calls had started 112 threads in place of 7.

**Cost.** None.
