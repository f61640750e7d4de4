# The cost of the fixes on the main job

The command of [the benchmarks](../docs/benchmarks.md#the-main-job) alternated between 2c471db and a fixed version, on 8 cores of an idle
32-core virtual machine, without a warm-up run. That page has the figures of the latest comparison. No answer was wrong.

| Fixed version | Median rate at p99 ≤ 100 ms: 2c471db; fixed | Median with 32 concurrent queries: 2c471db; fixed | Answers checked |
|---|---|---|---|
| 1777732 | 7,395; 5,006 | 5,253; 6,499 | 2,255,168 |
| d781a5d | 7,402; 6,988 | 7,255; 6,104 | 3,562,237 |

The first comparison started at 5,000 queries a second. Each version had a run in which no rate met the limit, although the CPUs waited at most
1.2 s for the host. Many trials past the limit answered only about 1,000 queries a second; the cause was not sought.

With 32 concurrent queries, the fixed version was 24% faster in the first comparison and 16% slower in the second. So the runs neither show a cost
nor rule one out. No median reached the 8,400 of [the earlier runs](learned-layout.md#against-the-release).
