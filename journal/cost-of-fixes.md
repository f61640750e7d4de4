# The cost of the fixes on the main job

The command of [the benchmarks](../docs/benchmarks.md#the-main-job) alternated between 2c471db and 1777732 on 2027-01-09, on 8 cores of an idle
32-core virtual machine, without a warm-up run. That page has the figures. No answer of 2,255,168 was wrong.

The fixed version had the lower median at p99 ≤ 100 ms (5,006 against 7,395), and the higher rate with 32 concurrent queries (6,499 against 5,253).
Each version had a run in which no rate met the limit, although the CPUs waited at most 1.2 s for the host. So the runs neither show a cost nor
rule one out. Neither version reached the 8,400 of [the earlier runs](learned-layout.md#against-the-release).

In both versions, many trials past the limit answered only about 1,000 queries a second. The cause was not sought.
