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

[Another entry](earlier-figures.md#release-010) has the wasted bytes. Every system is bound by CPU, and the rate until the last rewrite ends flatters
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

## Results of release 0.1.0: the full table

`restow-bench herd --duration 10s --repetitions 1`: 40 client processes rewrite parts of 100,000 telemetry rows beside
appends, on 8 cores of a shared 32-core AMD EPYC virtual machine, at commit `b920135`. Restow's version retention is 3 s,
because with 30 minutes its limit on retained garbage would refuse the herd after 4 GiB. The peers do not sync, replicate
or verify. No row changed.

| One run | Restow | Without reservations | Delta Lake | Lance |
|---|---|---|---|---|
| Same part: bytes wasted | 0 | 97% | 98% | 97% |
| Same part: commits a second | 7.2 | 1.8 | 1.2 | 2.7 |
| Same part: append p99, ms | 27 | 105 | 714 | 104 |
| Disjoint: refusals | 0 | 0 | 0 | 0 |
| Disjoint: commits a second, until the last one ends | 89 | 81 | 29 | 44 |
| Disjoint: CPU ms per commit | 88 | 95 | 231 | 127 |
| Disjoint: append p99, ms | 51 | 66 | 7,287 | 9,810 |
| Quiet append p99, ms | 12 | 16 | 45 | 13 |

No wasted bytes and no disjoint refusal are met. Twice the best peer's disjoint rate is **missed**: the rates give 2.0
times, but Lance's includes 5.7 s of retry backoff after the phase, and by CPU time the ratio is 1.44. Every system is bound
by CPU, and Restow's nodes spend 39% of it to verify and to write three copies. Its append p99 is 2.3 and 4.3 times the
quiet value, which [misses](overload.md) the target of 2.
