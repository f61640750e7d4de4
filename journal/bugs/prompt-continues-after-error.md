# The prompt ran pasted lines after an error

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** Without bracketed paste, a `DROP TABLE` ran although the line before it had failed to copy the table.

**Cause.** A regression of [keeping lines that arrive at once](prompt-drops-lines.md): only a cancellation discarded them.

**Fix.** An error also discards the editor's buffer, and the terminal's pending lines until they pause for 100 ms.

**Test.** `test_an_error_discards_the_lines_after_its_statement` in `tests/test_terminal.py`.

**Cost.** Lines that were typed ahead of an error are discarded too. Lines that arrive after a longer pause still run.
