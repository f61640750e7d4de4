# A row with a word above numbers replaced a header with `#`

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** `# code, zip` above `HAM,unknown` and `BER,10115` was skipped, and `HAM,unknown` became the header.

**Cause.** A word above numbers counted as proof of a header, whatever the comment above it was.

**Fix.** One such word is no proof below a comment of as many short names, all different from the row's. The file is rejected as ambiguous.

**Second fix.** `# zip` above `unknown` and numbers, and `# zip, n` above `unknown,few`, were still skipped. Below a comment of names, also of a single
one, a header is now certain only with three distinct words above numbers. `unknown` and markers such as `N/A` count under no comment.
A title with a word such as `export` or `report` is no name.

**Failed attempt.** Rejecting every row below a comment of names failed the existing test of comments, whose header has more such words.

**Open.** `# total annual revenue` above `low` and numbers has the form of `# Daily temperature readings` above `celsius`, which must load. The line is
skipped with a note, and `test_a_header_with_the_form_of_an_ordinary_comment_is_not_skipped` is expected to fail.

**Test.** `test_a_word_above_numbers_does_not_replace_a_header_with_a_hash` and `test_a_header_with_a_hash_above_words_and_numbers_is_not_skipped` in
`tests/test_input_values.py`.

**Cost.** For a new table, `--header-line` is needed below a comment such as `# postal codes` above one column, or `# km, kg` above two.
