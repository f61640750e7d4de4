# `ANY` of a long list took a gateway past its memory limit

**Found by** a model that had not written the code, testing the fixes of 601 to 605.

**Symptom.** `n = ANY(range(0, 7000000))` took a gateway of 512 MiB past 1.2 GB during planning.

**Cause.** DataFusion's `array_has` turns a constant list into `IN`, with one expression for each element.

**Fix.** A statement gets one such expression for each KiB of its memory limit. Any further list is sorted once and searched. That query now
peaks at 357 MiB.

**Tests.** `test_any_of_a_long_range_stays_within_the_memory_limit`, and `test_a_list_that_is_too_long_for_in_is_searched` for the answers.

**Cost.** Such a list is searched in the client, and prunes nothing.
