# A scalar subquery in a shared `WITH` query can be read before it has run

**Open.** Found by the model that fixed [recursive references](recursive-reference-in-subquery.md), comparing builds. It is older than that fix.

**Symptom.** This failed in 5 of 30 runs with `Internal`, "ScalarSubqueryExpr evaluated before the subquery was executed", and was correct in the others:

```sql
WITH x AS (SELECT id FROM t WHERE id < (SELECT max(id) FROM t WHERE random() < 2))
SELECT (SELECT sum(id) FROM x), (SELECT max(id) FROM x)
```

**Cause.** Inferred, not traced: `random()` materializes `x` and keeps its subquery from running during planning. DataFusion then runs all three
subqueries concurrently, although two depend on the third.

**Why it is open.** It was found too late for an attempt.

**Test.** None. The failure is a race, so a test that is expected to fail would sometimes pass.
