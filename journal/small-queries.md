# Bytes, hand-offs and tails of a small query

[query-cost.md](query-cost.md) has the earlier steps. Unless a figure says otherwise, it is from a 32-core AMD EPYC virtual machine
with AVX2 but no AVX-512, which ran nothing else. No answer of any run was wrong.

- **12 nodes:** `restow-bench scale --rows 50000000 --days 2 --clients 100 --concurrency 100,600 --rate 10000 --duration 5s` on 12 node
  processes, each time from the same organized data directory. Node CPU time includes the appends and the table scans.
- **3 nodes:** `restow-bench main-job --rows 30000000 --layout manual --duration 4s --concurrency 32 --rate 6000` on 8 cores, with four
  variants at once on the machine's four groups of cores.

## Problem

At `f1f3d9e` a region query of 3,000 rows cost 1,041 µs against an estimated floor of 80, and a lookup 669 against 35. No stage had over a fifth.
The mix's mean result was 77 KB, and on 120 machines bare calls reach 79,600 a second with 80 KB, but 125,000 with 28 KB.

## Outcome

`f1f3d9e` and these changes alternated, three times each. The new side also has the new version confirmation, the row feed and striped segments.
The 3-node runs searched for the highest rate, two at a time, while other jobs used the machine's other 16 cores.

| | `f1f3d9e` | With the changes | Ratio of medians | Target |
|---|---|---|---|---|
| The mix's mean result, KB | 77 | 27.6 | 0.36 | 30 KB: met |
| 12 nodes, 600 concurrent: queries/s | 15,455; 19,162; 18,566 | 21,015; 20,398; 21,338 | 1.13 | |
| Node CPU ms per query there | 1.38; 1.20; 1.24 | 1.18; 1.23; 1.18 | 0.95 | 0.4: missed |
| At 10,000 queries/s | 1.71; 1.67; 1.57 | 1.54; 1.60; 1.61 | 0.96 | |
| 3 nodes: queries/s at p99 ≤ 100 ms | 7,552; 6,671; 6,763 | 6,777; 6,762; 7,108 | 1.00 | 2: missed |
| Their queries alone: node CPU µs | 487; 501; 510 | 529; 557; 548 | 1.09 | |
| Client CPU µs | 173; 185; 179 | 203; 203; 190 | 1.13 | |

Before the confirmation, the feed and the stripes were merged, the 12 nodes took 0.78 of `f1f3d9e`'s CPU time (next section). So those three together
give back most of that gain. It was not traced to one of them: there are now 0.5 version reads for each query, and cache entries end at stripes.
The ratio to DuckDB from Python was not measured; its one run was stopped after 5 minutes, before its first figure.

## Each change's own gain

One binary switched the changes off by environment variables. Each row adds one to the row above.

| 12 nodes | Queries/s, 600 concurrent | Node CPU ms per query there | At 10,000 queries/s |
|---|---|---|---|
| `f1f3d9e` | 19,550; 18,745 | 1.18; 1.22 | 1.87; 1.70 |
| Tails as arrays, and two reads of the CPU clock a page instead of six | 23,910; 22,919 | 0.93; 0.97 | 1.53; 1.52 |
| Heartbeats that wake no thread | 23,295 | 0.95 | 1.54 |
| Packed pages | 23,600; 23,828 | 0.94; 0.93 | 1.54; 1.44 |
| Pages on the network thread, at any load | 22,215; 23,170 | 0.99; 0.94 | 1.46; 1.34 |

| 3 nodes, queries alone | Queries/s | CPU µs: client | Nodes | Region result, bytes |
|---|---|---|---|---|
| `f1f3d9e` | 8,793; 8,655 | 203; 207 | 550; 554 | 122,600 |
| CPU clock and heartbeats | 9,142; 8,907 | 195; 199 | 527; 528 | 122,600 |
| Packed pages, before their AVX2 kernels | 8,674; 8,390 | 205; 200 | 561; 563 | 44,000 |
| Pages on the network thread, at any load | 6,761; 6,498 | 227; 243 | 581; 598 | 44,000 |

The last two changes were measured on another machine of that kind, together with the new version confirmation and striped segments:

| | 12 nodes: CPU ms at 600 concurrent; at 10,000/s | 3 nodes, queries alone: queries/s; node CPU µs |
|---|---|---|
| Pools only, with scalar unpacking | | 6,487; 739 |
| Pools only, with the AVX2 kernels | 1.12, 1.21; 1.66, 1.69 | 8,116; 539 |
| Pages on the network thread of a lightly loaded node | 1.10; 1.50 | 7,407, 7,856; 616, 566 |

The scalar row overstates the kernels' gain, since it also lacks the one AVX2 loop that `f1f3d9e` had.

## Packed pages

The mix's mean result is 27.5 KB: 44,000 bytes for a region query, 2,330 for a lookup (from 12,800) and 12,700 for a program (from 35,000).

| Option | Outcome |
|---|---|
| The stored encodings | Rejected by reading. They search for deltas, dictionaries and ALP exponents, which is what made the encoding of tails slow. |
| Sending the selected codes of each chunk without decoding them | Not built. It needs a second output path for top-k, residual filters, patches and deltas, and a header for each zone of a few matching rows. |
| LZ4 or Zstandard | Not tried. Short decimal floats and scattered ids have no repeated bytes. |
| **A frame of reference for every 512 decoded values** | Chosen. It shares the stored format's frames and unpacking, and needs no bounds from the zones, so exchanges and row feeds use it too. |

A float travels as `round(value * 10^digits)` and is decoded by a division. Unlike ALP's products, that rounds as a parser does, so there is one
number to find and nearly no patch. A frame starts from the previous frame's step, which spares it a greatest common divisor.

On loopback without TLS, packing is a tie with the copies that it saves on 12 nodes, and cost 5% on 3; the gain is on a network. A payload no longer bounds its decoded size,
so each batch states that, and memory limits use it.

Wrong guess: I wrote only an AVX-512 kernel, because the development machine has that. On the benchmark's machine, scalar packing took 2.2% of all
CPU time, and scalar unpacking of selections, which `f1f3d9e` had too, 5.2%.

## Tails

A query selected rows of the tail, encoded them as a block and scanned that. The scan engine now takes arrays as zones, so top-k bounds, slow
programs and pages work on them unchanged. The batches of a tail halve in size toward its end, so there are few.

Testing a number in a tail costs far less than opening a segment, so a tail is now flushed early only past 4,096 rows. Lookups thus report about
16,000 rows scanned instead of 5,000, and are cheaper. The tests of tails are about 3% of the machine's CPU time at 20,000 queries a second.

## Pages on the network thread

[query-cost.md](query-cost.md#a-lone-querys-page-on-its-connections-thread) rejected this, because a read can hang and one step can take long. Now such a
page reads through a store whose reads all fail, so it uses only cached chunks, and the pool repeats it after any error. It has only cheap
operations, ends after 1 ms, and runs only while no page waits.

| Budget | Outcome |
|---|---|
| 70% of a core, for these pages alone | Rejected: a quarter fewer queries on 3 nodes. While a worker scans, no thread polls the sockets, so version reads and the connection's other requests wait. |
| **The same, but short pages of the pools use it up too** | Chosen. A tenth less CPU time at 830 queries a second and node, and a tie at saturation beside appends. Queries alone on 3 saturated nodes still lose 3 to 9%. |

A node of the full-size job gets about 500 queries a second, which is the side that gains. On 120 machines, an early build of this change let five hot
nodes saturate their network threads in a step of load, so that version replies and pings waited. The budget still does not count TLS and the
writes of responses, which those threads also do. If that recurs, lower `inline_time_percent`; scans of containers gain the least, and could go first.

## Heartbeats

A request after a pause made its connection's task wake itself, which in tokio wakes another worker, and started a timer that woke one again.
The task now polls its heartbeats after its reader, and the ticks of all connections share a grid of 25 ms. With 100 clients on 12 nodes no
connection pauses, and the change is a tie. With 600 clients on 120 nodes nearly every request follows a pause; that was not measured alone.

## Long statements

Each poll of a statement over 512 bytes mapped and unmapped a stack of 256 MiB, and a list of 20 keys is that long. A template's depth is
bounded by its tokens, which do not include its lists. Found by reading, and not timed.

## Filters that did not prune

| Filter | Now |
|---|---|
| `ts::DATE`, `date_trunc` or `date_bin`, compared with a constant | A range of `ts`, if its zone is UTC or absent. Another zone's clock can go back across midnight, so its days are not always ranges. `extract` is not converted. |
| An `OR` whose alternatives all limit one column | Also a test of that column against the union, which chooses and earns an index. Two distant boxes thus ask the partitions of four. |

60 million rows on 12 node processes and 8 cores, one query at a time from Python, in one run:

| Query | Node CPU ms | Its nearest good case |
|---|---|---|
| One day by `ts::DATE`; 3,300 to 4,300 at `f1f3d9e` | 54 | 66 for a range |
| One hour by `date_trunc` | 13.5 | 12.6 for a range |
| An `OR` of two regions | 5.1 | 2.0 for one |
| An `OR` of three keys with periods | 2.3 | 1.4 for one key |
| 1,000 keys, with the segments' key filters | 40, and 1,500 rows scanned for each key | 1.2 and 6,200 rows for one key |

## What remains

With 20,000 queries a second on 12 nodes, a scan takes 690 of a query's 1,200 µs on the nodes, and reads 39,000 rows for 3,000.

| Share of the machine's CPU time | % |
|---|---|
| Unpacking, filtering, selecting and packing codes; bitmasks | 19 |
| Allocation, vectors and copies on scan threads | 9 |
| Finding blocks, zones and chunks in the caches | 10 |
| The kernel, on scan threads and on the network threads of nodes and clients | 12 |
| The nodes' network threads, outside the kernel | 6 |
| Flushes, merges and builds of partitions | 7 |
| The load generator, outside the kernel | 12 |

A region query touches about 30 zones of 8 chunks, and each chunk misses the CPU's caches several times. So the cost follows the chunks and the
segments, not the rows, and smaller zones would raise it; that is an estimate, not a measurement.

Not built:

- **Prepared scans.** Decoding and compiling the plan were about 4% of a node's time in a profile of `f1f3d9e`, and the filter, which varies, is
  most of that.
- **One cache entry for all columns of a stripe.** It would replace 8 lookups, reference counts and cache misses by one. This is the next step.
- **Bitmasks and codes in buffers of the scan,** instead of one allocation for each chunk.
- **A cheaper client.** Its profile is flat: allocation has 18% of its time outside the kernel, and no function of Restow over 3%.
