# The prompt dropped lines that arrived at once

**Found by** a model that had not written the code, as a lead about the clients. The model that fixed it reproduced it.

**Symptom.** Of several statements that a terminal sent at once, without bracketed paste, the first ran and up to 1,024 bytes after it were lost.

**Cause.** rustyline reads ahead, and discarded its buffer after each accepted line.

**Fix.** Its feature `buffer-redux` keeps the buffer. Ctrl-C does not clear that as it clears the terminal's queue, so the prompt discards it after
a cancellation.

**Test.** `test_the_prompt_runs_each_of_the_lines_that_arrive_at_once` and `test_a_cancellation_discards_the_lines_after_its_statement` in
`tests/test_terminal.py`.

**Cost.** One more dependency.
