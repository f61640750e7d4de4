# A recursive query that read itself in a subquery failed internally

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `k IN (SELECT k FROM r)` in the recursive term of `r` returned the first term's rows and then `Internal`, "Unexpected empty work table".

**Cause.** DataFusion does not look for the reference in the subqueries of expressions, so it planned a plain `UNION` whose work table nothing filled.

**Fix.** A work table without its recursive query is rejected during planning, with the advice to write a join. The manual lists the form.

**Test.** A case of `test_a_bad_statement_is_rejected_with_a_reason` in `tests/test_statements.py`.

**Cost.** One more pass over each general plan.
