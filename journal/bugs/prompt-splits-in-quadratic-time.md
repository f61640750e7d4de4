# The prompt split its input in quadratic time

**Found by** a model that had not written the code, testing the fix of nested comments.

**Symptom.** A statement of 2,000 rows with semicolons in their strings took 7.8 s, against 0.1 s before that fix.

**Cause.** `split_statements` tokenized the statement again from its start for each semicolon.

**Fix.** It tokenizes the input once. After an invalid token, the rest is one statement, whose run reports the error.

**Test.** `a_million_quoted_semicolons_are_read_in_one_pass` in `crates/restow-cli/src/commands/sql/prompt.rs`.

**Cost.** None. The prompt still examines the whole input at each Enter.
