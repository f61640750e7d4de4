# A header whose first name is `#` was skipped above irregular rows

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** Row 1 became the header if the rows had a trailing delimiter, if one was short, or if the first had a word such as `DNF` above numbers.

**Cause.** Every row needed the line's exact width, and `#` did not count as a name.

**Fix.** One row of that width suffices, with or without a trailing delimiter. A line of `#` and other names above a row of words needs `--header-line`.

**Test.** `test_a_header_with_a_hash_is_found_above_trailing_delimiters` and `test_a_header_with_a_hash_above_irregular_rows_is_not_skipped` in
`tests/test_input_values.py`.

**Cost.** A comment of that form is rejected too. A model that had not written the code found three: `#,Report,` and `#<TAB>created<TAB>2020-01-01`
above `id`, `name` and typed rows, and `# Source: Eurostat, 2020` above text with trailing commas. Each can also be a header, such as one with a date
or a year as a column's name, so they stay rejected. The changelog has the upgrade step.
