# A header with `#` and a quoted delimiter was skipped

**Found by** a model that had not written the code, testing the clients.

**Symptom.** `#code,"weight, kg"` above `HAM,unknown` and rows of numbers was skipped as a comment, and the first row became the header.

**Cause.** The line was split without regard to quotes, so it seemed wider than the rows.

**Fix.** The line may be the header if it has the rows' width with or without regard to quotes. A second such model found the same loss with a
quoted name of three words, and with one that has a line break. A quoted field now counts as a name, and a full row that spans lines needs `--header-line`.

**Test.** `test_a_header_with_a_hash_and_a_quoted_delimiter_is_not_skipped` in `tests/test_input_values.py`. Its first three cases fail without the fix.

**Cost.** A comment of that form needs `--header-line`, as it does without the quoted delimiter. So does a quoted comment above a single column.
