# A header that starts with `# ` was skipped as a comment

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** Under `# code, city`, as NumPy writes it, the first row of text became the header.

**Cause.** A line with a space after the `#` and after each delimiter counted as a sentence, without evidence of another header.

**Fix.** A sentence also needs a part of three words, and a next row that has delimiters without spaces. Any other such line with as many
fields as the next row is ambiguous, unless that row names columns of the table or stands above numbers or dates.

**Second fix.** `# code, name of city` was still skipped, like `# by billing, do not edit`. Above rows of only text, a sentence now also needs a
label, a number, a part of five words or with a word such as `by` or `not`, or a lowercase header above capitalized values.

**Open.** A header whose names are such prose, as in `# code, port of call on arrival`, has the form of a comment that must load. It is skipped with a note, and
`test_a_header_with_the_form_of_an_ordinary_comment_is_not_skipped` is expected to fail.

**Test.** `test_a_header_with_a_hash_is_not_skipped_as_a_comment`, `test_a_header_that_reads_as_a_sentence_is_not_skipped` and
`test_an_ordinary_comment_is_skipped` in `tests/test_input_values.py`.

**Cost.** A short comment above a file of only text needs `--header-line` for a new table.
