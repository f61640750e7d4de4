# Query speed: what each change gained

All figures are from a 32-core AMD EPYC virtual machine with a load average of 50 to 270. Repeats of one binary
differed by up to 1.6 times, so they show direction more than size. docs/benchmarks.md has the rooflines.

## Problem

The baseline's whole-table scans ran at about 45 million rows a second and core under load, and took half of the main
job's CPU time. Their profile had Arrow's SSE2 casts and arithmetic at 13%, the scalar unpacking of each chunk's last
partial group at 5% (a chunk with nulls always has one), `fastlanes` at 4%, `memset` at 3%, and reads at 11%.

## Kernels

One thread, one day of telemetry in Morton order in memory; the least of nine runs, in microseconds.

| | Before | After |
|---|---|---|
| Table scan, per zone | 14.6, 16.3 | 9.6, 10.7, 15.3 |
| Region query | 185, 186 | 141, 146, 190 |
| Region aggregate | 143, 148 | 119, 121, 205 |

The last figure of each "after" is one run in which unchanged code was slower too. Four changes were built together,
and were not timed separately:

- Unpacking with run-time SIMD from unaligned bytes, and the partial group with AVX-512.
- Casts and arithmetic with run-time SIMD.
- Expanding nulls without zeroing the output first.
- Widening only the selected codes, and searching the selection for each patch. Only selective queries use this.

The allocator was the largest single gain of the whole path; see allocator.md.

## Not adopted

- `twox-hash` would run the checksum with AVX2. Arrow's LZ4 already depends on it, so enabling its `xxh3` feature
  changes a dependency of DataFusion, and the chunk cache now skips the checksum for hot chunks. It remains 12% of a
  scan that misses that cache.
- Evaluating arithmetic in place would save about 1 µs of a zone's 10, by estimate. It was not built.

## What remains

With a hand-made layout and the baseline's code, the main job's profile was 54% scan threads (a third of that in the
kernel), 20% client, and 26% transport and consensus. No function of the scan engine is above 1%: the cost is in the number of chunks touched, each with its
own parse, buffers and cache misses. The next steps are fewer chunks per query (zones of the newest rows are wide),
and writing selected values straight into the response, which is now copied three times.

## The self-organized table

The first comparison on a self-organized table of 100 million rows was worse than these figures suggest, for two reasons.

- The layout had not converged. With 70 s of queries and the default policy, the client had rewritten 27 million rows,
  and a region query still scanned 365,000. After 170 s of starved queries and `restow organize`, it scanned 111,000.
  The layouts were designed from few queries, and the write budget then refused to refine one of the newest days.
- A table scan fell to 54 to 81 million rows a second and core, below both peers. Zones of 1,024 rows make four times as
  many chunks, and each is a separate entry of the chunk cache. Its profile: cache lookups 12%, `share_values` and its
  clock 3%, and 17% in the first functions to touch a chunk's bytes (`read_unsigned`, `parse_validity` and the
  unpacking of a partial group, which is the whole of such a chunk if it has a null).

The next experiments are to let long scans bypass the chunk cache and read each column's contiguous chunks at once, to
prefetch the cached chunks of a group, and to charge small zones for table scans in the advisor. None is built.
