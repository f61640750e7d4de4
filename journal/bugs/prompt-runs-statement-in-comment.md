# The prompt ran a `DROP TABLE` inside a comment

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** A pasted comment with an inner `/* check */;` and then a `DROP TABLE` dropped the table.

**Cause.** The prompt had its own scanner, which ended a comment at the first `*/`. It also split inside `$$a;b$$` and after `E'\''`.

**Fix.** `split_statements` asks the parser's tokenizer which semicolons are tokens.

**Test.** `semicolons_in_quotes_and_comments_do_not_end_a_statement` in `commands/sql/prompt.rs`.

**Cost.** The first version [took quadratic time](prompt-splits-in-quadratic-time.md).
