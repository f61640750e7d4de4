# Queries failed after a node's death at 70% of the peak load

**Found by** the benchmark `node-failure`. **Reproduced, and not changed**: the failures are the documented rejections of an overloaded cluster.

`restow-bench node-failure --duration 3s --precision 15 --rows 10000000 --nodes 5 --node-cores 1 --layout manual`, with release nodes of 1777732 and a
client in a debug build. Other work used the nodes' cores too, at a lower weight in at least the second run. One run each:

| Repair delay | Peak, queries/s | Failed queries after each death | p99, s |
|---|---|---|---|
| 2 s, so the repair runs under load | 4,854 | 0; 6,612; 6,715 | 0.66 after the first |
| 11 s, so it does not. The default is 5 minutes. | 5,259 | 0; 0 | 0.30, 0.71 |

**Cause.** 70% of five nodes' peak is 88% of four nodes', and a repair takes more. The slowest query of each second grew to 2 s, and the client then
rejected queries; see [load controls](../load-controls.md#after-a-nodes-death).

The benchmark keeps the first error of each kind, and after both deaths it had only `Overloaded`. No append failed, the longest took
0.64 s, and none of 364,528 answers was wrong.

**Test.** `queries_that_keep_arriving_too_fast_are_rejected_until_they_stop` already checks that kind, and that the client is admitted again.
