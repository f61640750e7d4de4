# Groupings that do not reduce their rows

## Problem

`arg_max` of 20 million groups in 20 million rows took 4.8 times DuckDB's time. Each row was hashed twice, and its state, 23 bytes that do not
pack, crossed the network in place of columns of about 6. The same deduplication by `row_number()`, which exchanges rows, took a quarter of the CPU time.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Who decides? | Each thread, after each page | There are no statistics of distinct values, and data change along a table. Rows and states of one key have one hash, so they merge in any mix. |
| What is sent? | The evaluated keys, and the columns that the arguments read | The receiver encodes a row of `arg_max` once. |
| When? | A page has over 0.75 groups for each row, and its sampled keys were not in earlier pages | A first page of 28,000 devices in turn does not reduce either, but its keys repeat. |
| A frequent key | Pages are grouped again, for good, once a partition has twice the mean of a thread's rows | The sample is by hash, so it misses 255 of 256 frequent keys. A key with a tenth of a billion rows would all reach one thread. |
| `count(DISTINCT x)` | Its values are sent as they are, if the scan has no other key or aggregate | With keys, the rows of the few groups would be skewed. |

## Results

CPU seconds of 6 nodes and the client, 20 million rows, on 8 cores of a machine with two to five times as many busy threads as cores. That load inflates whatever misses
the CPU's caches, and wall times under it mean nothing. The median of three runs, with one build in which the change could be turned off:

| Query | Always grouped | With ungrouped rows | The same, in a later minute | DuckDB |
|---|---|---|---|---|
| `arg_max` of 20 million groups | 20.6 | 17.2 | 13.2 | 4.5 to 5.0 |
| Top 10 of 20 million groups | 3.2 | 2.7 | 2.1 | 2.0 to 2.5 |
| 20 million distinct values | 3.4 | 2.6 | 2.6 | 1.3 to 1.5 |
| Top 10 of 4 million groups, which reduce | 4.4 | 4.3 | 3.6 | 1.7 to 1.9 |

So the change gains 15 to 23%, and the last row shows the drift between minutes.

Smaller partitions, whose tables would fit the L2 cache, lost. Each cell is the lesser of two alternating runs:

| Rows of a partition; bytes of a slice | `arg_max` | Top 10 | Distinct values | `row_number()` | A self-join | A moving average |
|---|---|---|---|---|---|---|
| 131,072; 4 MiB (kept) | 12.9 | 2.1 | 2.6 | 5.7 | 6.2 | 5.6 |
| 32,768; 1 MiB | 14.7 | 1.9 | 2.0 | 6.6 | 8.2 | 5.7 |
| 16,384; 512 KiB | 18.2 | 2.0 | 2.1 | 8.0 | 8.4 | 6.2 |

## What stands in the way

The aim was 2.5 times DuckDB's wall time. `arg_max` takes [2.25 times on cores of its own](exchanges.md#on-cores-of-their-own), and 2.7 to 3.5 times its CPU time under the load above. No function has over a tenth of it:

| Share of the samples | Before (21.8 s) | After (14.0 s) |
|---|---|---|
| Copying and clearing memory | 14% | 13% |
| The kernel zeroes new pages | 13% | 8% |
| The hash table of groups | 8% | 7% |
| Gathering, encoding and interning the string key | 12% | 13% |

The receivers have about 70% of it. They build the keys, the states and the results of a slice in separate arrays, of which none fits the L2 cache, and the string key is
decoded, gathered and hashed again at each of four steps. Removing that needs dictionary codes through the exchange, and a typed state for `arg_max`.
