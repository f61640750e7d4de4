# A recursive query that read itself in a subquery failed internally

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `k IN (SELECT k FROM r)` in the recursive term of `r` returned the first term's rows and then `Internal`, "Unexpected empty work table".

**Cause.** DataFusion does not look for the reference in the subqueries of expressions, so it planned a plain `UNION` whose work table nothing filled.

**Fix.** A work table without its recursive query is rejected during planning, with the advice to write a join. The manual lists the form.

**Second find.** Another model that had not written the code, testing that fix, still got `Internal` if the term also read `r` in `FROM`, or after a
valid recursive query of the same name. The check accepted any name that it had seen. It now tracks the enclosing queries, and runs again on the
optimized plan, where DataFusion runs each remaining subquery outside the recursion. A subquery that the optimizer removes is still accepted there.

**Failed attempt.** Running the second check on every plan rejected queries that worked: a statement is described without its subplans, whose
results can remove the subquery. Only a plan that will run is checked, so `EXPLAIN` accepts the form.

**Test.** Four cases of `test_a_bad_statement_is_rejected_with_a_reason` in `tests/test_statements.py`.

**Cost.** Two more passes over each general plan.
