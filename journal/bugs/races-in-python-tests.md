# Three Python tests could fail by chance

**Found by.** A model that had not written the tests, by reading them. None of the three failed in a run.

| Test | Cause | Fix |
|---|---|---|
| Each test that counts a gateway's threads | A thread could exit between the listing of `/proc` and the read of its state | `count_caller_threads` skips such a thread |
| `test_a_retry_keeps_the_names_from_before_a_swap_during_its_upload` | A client with a cached schema reads batches while it confirms that schema. A confirmation after the swap would make this strict expected failure pass | A new client appends |
| `test_an_error_discards_the_lines_after_its_statement` | The kernel splits a write of over 2,048 bytes to a terminal, so its end could follow the error | The process is stopped during the write. A first attempt shortened the input, and was undone |

The differential comparison also counted any number of DuckDB's internal errors as undecided. Those above 1% of a seed's queries are now
differences, which `test_frequent_internal_errors_of_duckdb_are_differences` shows. The two seeds of the suite have 0 and 1 in 500.

**Cost.** None.
