# One function call took the gateway past its memory limit

**Found by** a model that had not written the code, testing stress, limits and rights.

**Symptom.** `repeat`, `generate_series`, or `array_agg` over a window took a gateway of 512 MiB past 2.5 GB.

**Cause.** Kernels reserve no memory and never saw a cancellation, and constants were folded outside any query.

**Fix.** `general/bounded` estimates the result of each operation on strings and lists before it runs, and reserves it in the query's memory. A batch
whose estimate is large runs in slices, so only the actual result or one row's estimate can fail it. Windows are charged for the copies of their results.

Joins and `unnest` needed [a fix of their own](604-operators-copy-wide-values.md).

**Test.** `test_one_call_of_a_function_stays_within_the_memory_limit` in tests/test_gateway_limits.py.

**Cost.** One pass over the offsets of each string argument in the client. Not measured.
