# A comma in a comment changed the delimiter

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** `# Source: Statistics Office, 2020` above `Artikel;Gewicht, kg` made the file split at commas.

**Cause.** A regression of [the fix for `#;name`](hash-header-changes-delimiter.md): the delimiter that fitted the line was kept even if the line was a comment.

**Fix.** That delimiter is used only if the line is the header, and is not tried for the punctuation of a sentence.

**Test.** `test_a_comment_does_not_decide_the_delimiter` in `tests/test_input_values.py`.

**Cost.** None.
