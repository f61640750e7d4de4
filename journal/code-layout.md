# The layout of the code, and the fixed cost of a query

## Problem

Two rounds of tuning ([query-cost](query-cost.md), [small-queries](small-queries.md)) left a flat profile. A small query from
Python cost 0.3 ms in the client and 0.2 ms on its node, and no function had more than a few percent of that.

## The floor

Counts for one key lookup from Python, by `callgrind` with a 128 KB cache, and by `strace`:

| | Client | Node |
|---|---|---|
| Instructions | 233,000 | 194,000 |
| Cache lines of code that missed | 7,700 | 5,000 |
| Functions that ran | 2,050 | 2,570 |
| Allocations | 280 | |
| Requests | 2 | |
| System calls | 9 `getpid`, 2 `writev`, 2 `recvfrom`, 6 `epoll_wait` | |

That is less than one instruction in a nanosecond. Nearly all of the code runs once, and the client's share lay on 3,800 pages
of 150 MB. So the CPU waits for instructions and for their page table entries. Of the client's instructions, planning and compiling took
20%, pyarrow and Python 15%, the scan driver 14%, the version read 11%, copies of futures 10% and decoding 5%.

The main job, on 30 million rows, scanned 20,457 rows to return 3,049 in a region query, and 2,680 to return 233 in a lookup.
Beside appends, a region query scanned 42,497. Its table scans took one of the eight cores, and the kernel a fifth or more.

## Options for the layout

These are CPU µs per query, for `parcel_scans` with 12 million rows. The variants ran side by side on a busy 32-core Xeon.

| Client, one template, two runs | First | Second | Why not |
|---|---|---|---|
| The linker's order | 313 | 349 | |
| All code in huge pages | 286 | 319 | It keeps 150 MB resident. |
| A list of exact symbols | 257 | 281 | A symbol has a hash, which changes with the compiler, the dependencies and the profile. |
| Patterns without the hashes | 281 | 304 | A generic function brings all of its instances, so the hot code takes 12 MB. |
| **Patterns, in huge pages** | 264 | 293 | |

Exact symbols took a node from 219 to 183 µs, from 225 to 196, and from 356 to 287. Huge pages for the constants gave nothing.
A checked-in profile for profile-guided optimization is keyed by the same hashes. Symbols of the `v0` mangling name their
instances, but need `RUSTFLAGS`, which `cargo install` and `pip` do not take from the repository.

## Design

`bench/order` profiles four workloads that are not held out, `main-job` and `scale`. It writes a `hot_functions.ld` for the
executable and one for the Python module. Their build script passes it to the linker in release builds for x86-64 Linux, unless another
linker is configured. A pattern that no longer matches costs only its gain, so the scripts need refreshing once a release.

A node with a memory limit of at least 1 GiB collapses that section into huge pages when it starts. A Python process does so at its
64th operation, so that a short script reads no code that it does not run. Where the kernel refuses, the order alone remains.
`restow-bench` is not ordered, as a user's Rust program is not.

## Stages removed

- Sorted keys are stored as deltas that are zero except at their patches. Filters and selections now take time for each run.
- A page orders its tests by the share of rows that they have passed, and reads later columns early only while most zones match.
- Comparisons of `DOUBLE` arithmetic, such as a cone search, skip the general planner. The functions of an expression are compiled once.
- A result of at most 32 rows is sent without packing.
- The Python package learns of a `fork` from `pthread_atfork`, without `getpid`. Large futures are no longer copied.

## Not built

- Sending stored codes to the wire: encoding a result is 4.5% of a node's time in the main job.
- Prepared scans by plan id: at most 5% of a node's time, for state that must survive restarts.
- Other layouts for the Python workloads. `medical_claims` scans 2,000 to 1,000,000 rows per query, because its six templates
  need more than the index budget. That is the largest remaining cost of the held-out workloads.

## Each change's own gain

Six Python processes ran one template at a time on three nodes, with the same 12 million rows. The builds ran in the order
start, stages, both, both, stages, start, on the busy machine. The figures are CPU µs per query, in both runs.

| Client and nodes | Before | Stages removed | And the layout |
|---|---|---|---|
| `tracking` | 558; 516 | 558; 610 | 484; 487 |
| `manifest` | 1,847; 1,601 | 1,965; 1,964 | 1,691; 1,605 |
| `depot_throughput` | 744; 723 | 852; 809 | 625; 693 |
| `area_exceptions` | 3,068; 2,505 | 2,597; 2,794 | 2,359; 2,599 |

The layout takes 8% to 21% off. The removed stages read from 3% better to 14% worse here, but their builds ran from a `tmpfs`
and the first from a disk. Three more runs with both on the `tmpfs` gave 591 against 533 for `tracking`, and 803 against 723 for
`depot_throughput`. That gain is no larger than the spread between runs. The stages were not measured one by one.

## Outcome

The targets are missed. These runs had a 32-core EPYC to themselves. The builds ran at once on separate cores, and changed cores between the two runs.

```sh
restow-bench main-job --rows 30000000 --layout manual --duration 4s --concurrency 32   # 8 cores
restow-bench scale --cluster FILE --rows 50000000 --days 2 --clients 100 \
    --concurrency 100,100,100,100,600 --rate 6000 --duration 8s                        # 12 nodes, 16 cores
python bench/compare_workloads.py held_out.NAME --rounds 2                             # 8 cores, four at once
```

[A later measurement](query-tail.md#outcome) replaces these figures.

- The rate of `main-job` was 0.92 and 1.30 times that of `f1f3d9e`, against a target of 2. Trials of 4 s spread more than the gain.
- Node CPU time on 12 nodes was 0.82 and 0.90 of that commit's, against 0.4. The last measurement, on 24 cores, gave 0.73.
  The generators took 0.27 and 0.28 ms per query against 0.20, and p99 at saturation rose. Neither was traced.
- Four held-out workloads took 0.24 of DuckDB's CPU time, against 0.15. The three that had a figure fell from 0.29, 0.34 and 0.33 to
  0.18, 0.25 and 0.28. Those figures are from another day and include every other change since.
- The layout did little for `main-job`: without the script, nodes took 524 and 461 µs per query, and with it 518 and 450. `FilePmdMapped`
  stayed 0 on that machine, so the code was not in huge pages there.
- The `lto` profile was not measured. Beside two other builds, and at a lower priority, it had not built after 690 s.
