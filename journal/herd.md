# The herd beside Delta Lake and Lance

## Problem

Forty clients that rewrite one table should waste nothing, never refuse disjoint work, and commit twice as often as
the best table format, with three synced replicas and verification included.

## Method

One orchestrator drives every system through the same five requests to client processes, so the schedule, the counts
and the final check are the same code. Parts are real 13-column telemetry. An earlier program with three integer
columns reached 333 to 582 commits a second on 32 cores, which said little about real rows.

The peers use their lowest-level commits: `create_write_transaction` with one added and one removed file, and
`LanceOperation.Rewrite`. Their higher-level calls were not timed. Commit retries are raised from 15 and 20 to 1,000,
so that only a real conflict refuses a commit; with the defaults, an earlier measurement saw 1 to 2% of disjoint
rewrites refused. Each process has one compute thread. Neither peer syncs, replicates or verifies. One rewrite alone
costs each about 85 ms of CPU: 20 to read, 25 to sort and 35 to write and commit.

The same-part phase runs in rounds from one base version. In a free-running loop, Restow's losers would return in a
millisecond and spin, and the peers' would not, which compares nothing.

## Results

docs/benchmarks.md has the table. Every system is bound by CPU, and the rate until the last rewrite ends flatters
Restow: Lance's retry backoff leaves a tail of 6 idle seconds after a 5-second phase. CPU time per commit is the
steadier figure, and by that Restow is 1.1 to 1.3 times as fast as Lance, not 2.

| Change | Effect |
|---|---|
| First version | 46 commits a second |
| Sort ties by the next 12 key bytes; encode with fewer divisions and string comparisons | 21 to 58 in three runs with different settings, so not measurable in that noise |
| Permute one column at a time, and the allocator's stacks (allocator.md) | 56 to 73; client CPU per commit from 88 or more to 64 to 80 ms |

The clients' profile was led by `memmove`, page faults and Arrow's `take`: forty processes each moved 24 MB through a
shared L3 cache. The sort now holds half of that. The rest is flat. Nodes take a third of the CPU time, to verify and
to write three copies, which the peers do not do at all.

Not tried: moving dictionary codes through the sort without decoding strings, and reusing a column's float exponents
from the previous zone (7% of encoding).

Appends never failed, but their p99 rose from 21 to 44 ms to 300 to 590 ms. The appenders are processes that compete
with 40 busy ones for 8 cores. With rewrites on threads of low priority, and 10-second phases, it rose from 23 ms to 123 to
130 ms, and the disjoint rate was 52 to 54 against 22 to 28 for Lance.
