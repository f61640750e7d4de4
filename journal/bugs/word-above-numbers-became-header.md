# A row with a word above numbers replaced a header with `#`

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** `# code, zip` above `HAM,unknown` and `BER,10115` was skipped, and `HAM,unknown` became the header.

**Cause.** A word above numbers counted as proof of a header, whatever the comment above it was.

**Fix.** One such word is no proof below a comment of as many short names, all different from the row's. The file is rejected as ambiguous.

**Open.** With one column, `# zip` above `unknown` and numbers has the form of `# export` above `zip` and numbers, a usual file that must load.
So has a row with several words above numbers; a first attempt rejected that too, and failed the existing test of comments. The line is
skipped with a note, and `test_a_header_with_a_hash_above_words_and_numbers_is_not_skipped` is expected to fail.

**Test.** `test_a_word_above_numbers_does_not_replace_a_header_with_a_hash` in `tests/test_input_values.py`.

**Cost.** A comment such as `# text, kg` above a header of two columns, one of them numeric, needs `--header-line` for a new table.
