# A Python retry committed without the rows that the failed append had read

**Found by** a model that had not written the code, testing the clients.

| Trigger | Stored, of 5,000 | Cause | Fix | Test in `tests/test_python_appends.py` |
|---|---|---|---|---|
| The first chunk of `pandas.read_csv` was rejected, and the retry wrapped the same reader. | 4,500 | The chunk was not sampled, and only Arrow readers and generators counted as sources. | The readers of pandas count too. | `test_a_new_iterator_around_a_used_reader_of_pandas_is_rejected` |
| A new generator read the used one from its closure or a global. | 4,000 | Such a variable could be a shared counter, so it was ignored. | It counts if it is in the iterable of a `for` or a `yield from`. | `test_a_new_generator_that_names_a_used_generator_is_rejected` |
| The same one-shot object with `__arrow_c_stream__` and no `__next__` was retried by id. | 4,500 | Only the sample of an iterator was kept. | That of any stream without a length is kept. | `test_a_retry_by_id_rejects_a_used_stream_that_is_no_iterator` |

Each test fails without the fix.

**Failed attempt.** A second model that had not written the code tested the first version, which counted every use of a generator but `next(name)`. That rejected
valid retries with a counter in a comprehension or in a call. It also took an attribute's name for a global, and missed the JSON and Stata readers, whose module is
`pandas.api.typing`. Those are fixed, with tests.

**Open.** That model also lost rows with a source behind a list, `*sources` or `self.source`. A list is now searched if a nested iterator reads it, as in
`chain.from_iterable`, although that also rejects its unread sources. An argument or an object can hold unrelated iterators, so it is not searched: two cases of
`test_a_new_iterator_that_reaches_a_used_source_indirectly_is_rejected` are expected to fail. A generator that is only passed to `next` cannot be told from a counter, whose sharing is correct. Without an id, its retry still lacks rows:
`test_a_new_generator_that_calls_next_on_a_used_generator_is_rejected` is expected to fail. Nor is a one-shot stream noticed without an id, as
[with a new reader](open-used-source-with-repeated-rows.md).

A third model lost rows with loops over an alias, over `source or []`, and over calls with other expressions among their arguments. No further rule was tried:
`test_a_new_generator_that_loops_over_an_alias_of_a_used_generator_is_rejected` is expected to fail. So is `test_a_retry_accepts_the_unread_sources_of_a_chain`;
that regression stays, since the loss that it replaced was worse. The rejection of a shared generator in a `zip` stays for the same reason.

**Cost.** A retry is also rejected if it shares a generator of other values in a `for` loop or a `zip`, or if a lazy table gives other rows under the same id.
