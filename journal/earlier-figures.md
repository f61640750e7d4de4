# Figures of earlier builds

The manual dropped these figures when the code that they measure had changed. Unless a row says otherwise, three nodes and their clients shared 8 cores of a
32-core AMD EPYC virtual machine, whose other cores ran other jobs.

## Release 0.1.0

| Measurement | Command | Result |
|---|---|---|
| [The main job](peer-tuning.md) on 100 million rows in memory, from Rust | `bench/run compare` | 5,609 to 8,096 queries/s. Tuned by hand and in one process, ClickHouse answers 215 to 265 and DuckDB 464 to 593. Eight read-only DuckDB processes answer about a third of Restow's rate. |
| A table scan with arithmetic | The same | 1.5 to 2 times as fast as ClickHouse, the better peer |
| [A billion rows](query-cost.md), in a layout made by hand | `bench/run billion` | 3,937 queries/s, against 8,379 on 100 million |
| [Data five times as large as memory](cold-data.md) | `bench/run cold` | 5.4 to 6.2 times the better peer's rate for the mix, 2 times for lookups, and 0.7 times for concurrent table scans |
| Appends, synced on three replicas | `bench/run appends` | 457 to 562 MB/s of Arrow. 10,000 rows take 9 ms, and 12 to 19 ms at p99. |
| [40 clients rewrite the same rows](herd.md) | `bench/run herd` | No uploaded byte is wasted. Delta Lake and Lance waste 97% or more. |
| [Stored bytes](block-format.md), without indexes | `cargo run --release -p restow-format --example block_benchmark -- FILE.parquet` | 0.60 to 0.86 times zstd Parquet for telemetry, and 0.98 times for a request log |
| [Latency by client](gateway.md), for 10 rows and for 10 million | `python bench/client_overhead.py` | Rust 1.2 and 137 ms; Python 1.3 and 149; `restow sql` 22 and 256; ADBC 4.5 and 417 |
| [TLS](security.md) | `cargo run --release -p restow-protocol --example call_cost -- 2 --tls` | Adds 3 µs of CPU time to a small call, and doubles that of a large response |
| [An idle node](repair.md) with 121 replicas | `restow-bench sizing idle-node --nodes 40` | 0.14% of a core and 34 MB of heap; a restart takes 0.1 s |
| A container of 22 GB | `restow-bench sizing full-container` | 17 MB of heap, and 40 ms of CPU time at a restart |
| 1,000 simulated nodes with 40,000 containers | `restow-bench sizing simulate --lose-rack` | The directory takes 17 MB and the table log 81 MB. A rack of 40 is rebuilt in 660 s. |

## Analytical queries, before exchanges

```sh
python bench/compare_analytics.py orders
python bench/compare_analytics.py hits --queries FILE --rows 10000000 --rounds 5
```

Python sends one query at a time to rows in arrival order, alternating with DuckDB 2.0.1. `hits` is generated data with
ClickBench's schema, and `FILE` has its queries, with `length` for `strlen`. Other jobs used the same cores, so CPU times are
the steadier figure.

| Restow over DuckDB, geometric mean | Wall time | CPU time |
|---|---|---|
| `orders`: 31 queries, 20 million rows | 1.36 | 0.96 |
| `hits`: 43 queries, 10 million rows, two runs | 0.94, 0.95 | 0.75, 0.78 |

Restow was slowest where millions of groups or rows crossed the network, which led to [exchanges](exchanges.md).

## JSON and arrays, before the decoding of parts

Three nodes, the client and DuckDB 2.0.1 shared 8 cores of an idle AMD EPYC machine, and every answer was compared. Each range covers three runs.

| Queries | CPU time over DuckDB's |
|---|---|
| 8 on fields of short, wide and deep documents | 0.38 to 0.96 |
| A field of documents that repeat | 0.09 to 0.11 |
| 11 searches, lengths, extremes, sums and groupings of arrays | 0.07 to 0.87 |
| The maximum of one element of 8 doubles | 0.92 to 1.13 |
| 3 aggregates over `unnest` | 0.15 to 0.45 |

## Appends to a table with global indexes, on a busy machine

`python bench/measure_ingest.py` ran 12 nodes with two indexes, on a machine whose other jobs kept three threads runnable for each core, so its times are upper bounds. A miss is bold.

| Options | Figure | Target | Measured |
|---|---|---|---|
| `--node-cores 5 --memory-limit 1GiB --seconds 20`, `--row-rate` 600,000 or 800,000; three runs | Node CPU time that the indexes add to a row's 1.1 µs | 1 µs | **2.5 to 3.2 µs** |
| | Bytes written for each byte appended; 5.8 without indexes | 8 | 7.6 to 7.9 |
| `--node-cores 4 --memory-limit 768MiB --overload-seconds 14`; one run | Rows committed at three times the peak, relative to the peak | 90% | 110% |
| | Time until no append fails or takes 1 s, once the load is half of the peak | 5 s | **5.7 s** |
| | Query p99 meanwhile, of which none failed; 5 ms alone | 10 ms | **176 ms** |
