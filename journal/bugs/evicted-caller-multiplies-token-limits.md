# With over 64 tokens in use, a token's ingests passed their limit

**Found by** a model that had not written the code, testing the operator's tools.

**Symptom.** While 200 other tokens ran queries, 20 ingests of one token ran at once on a gateway whose limit was 4. With more, the gateway
rejected ingests with `Overloaded` in place of queueing them.

**Cause.** The cache evicted a caller that was in use, and the token's next call created another, with its own permits and threads.
[The fix for first calls](first-calls-multiply-token-limits.md) had not covered that.

**Fix.** The cache keeps a weak reference to each caller, and takes an evicted one back while any call still uses it.

**Test.** `test_a_token_keeps_its_ingest_limit_while_other_tokens_fill_the_cache` in `tests/test_gateway_limits.py`, which fails without the fix.

**Cost.** One pass over the live callers for each miss of the cache.
