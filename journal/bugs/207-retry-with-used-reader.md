# A retry with a partly read reader lost its first batches

**Found by.** A model that had not written the code, testing the clients and connectors.

**Symptom.** After `UnavailableError`, the retry with the same `RecordBatchReader` was acknowledged with 98,000 of
100,000 rows.

**Cause.** Nothing remembered that the failed append had consumed batches. After `OutcomeUnknownError` the retry could
even commit zero rows under the id.

**Fix.** `_used_inputs.py` remembers each iterator that a failed append has touched, also inside a list or behind an
iterable, and rejects it with `InvalidInputError`.

It also finds the readers and generators behind a generator, `map` or an `itertools` object, from the frame or the object's referents.
Appends can take consecutive parts of one source, so those count only for the same table and `id`. That is the
given id or the stated one; a review found that the first version missed the latter.

The attributes of the caller's own class count as sources too.

An Arrow reader does not expose its source, so a retry by id is checked by its rows. A failed append that has read an iterator leaves the hashes
of its first 256 rows, and the retry must have half of them before it commits. Comparing the first batches was rejected, because a query
without an order gives other rows each time; requiring all rows would reject a corrected value. Columns with
[another name or type](used-source-with-other-types.md) came later. The check passes if later rows of the source equal the first ones.

**No fix without an id.** The reader keeps its source in C++, where neither `gc` nor a frame shows it. Without an id, the remainder of a source
then has the same objects and rows as a new append of those rows, which must be stored.
`test_a_new_reader_around_a_used_source_is_rejected` is expected to fail.

**Test.** `test_an_input_that_a_failed_append_has_read_is_rejected`, `test_a_new_iterator_around_a_used_source_is_rejected` and
`test_a_retry_by_id_needs_the_first_rows_in_any_order` in
`tests/test_python_appends.py`.

**Cost.** An iterator without weak references, such as `iter(list)`, stays in memory from its failure until the next
append after its last use. The hashes of the latest 1,024 failures take up to 2 KiB for each column. A retry that computes a column anew,
such as the time of the load, is rejected in the same process until it has a new id.
