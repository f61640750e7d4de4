# A search for all matches outlasted its cancellation

**Found by** a model that had not written the code, testing the fixes of 601 to 605.

**Symptom.** `regexp_count(repeat('a', 5000000), 'a.*b|a')` kept a thread busy after its token was revoked. So did `regexp_instr` with a large
`N`, and `regexp_replace` with the flag `g`.

**Cause.** For such a pattern each search reads the rest of the text, and the loop over the matches was inside DataFusion.

**Fix.** `general/bounded/matches.rs` has the three loops, which check for an interruption between matches.

**Test.** `test_a_search_for_all_matches_ends_with_its_token`.

**Cost.** Not measured. `regexp_replace` with flags copies its constant arguments to each row of a batch.
