# The prompt ran a `DROP TABLE` inside a comment

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** A pasted comment with an inner `/* check */;` and then a `DROP TABLE` dropped the table.

**Cause.** The prompt had its own scanner, which ended a comment at the first `*/`. It also split inside `$$a;b$$` and after `E'\''`.

**Fix.** `split_statements` asks the parser's tokenizer whether the text up to each semicolon ends with that token. The tokenizer's positions
were not used, since they count lines and characters of a text that it may have corrected.

**Test.** `semicolons_in_quotes_and_comments_do_not_end_a_statement` in `commands/sql/prompt.rs`.

**Cost.** A statement is tokenized once for each semicolon in its strings and comments.
