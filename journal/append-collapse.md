# Why appends collapsed at 5 million rows a second

## Problem

On 120 two-core machines, 275 appends of 18,240 rows a second, with two global indexes, had a p99 that grew from 0.5 s to 45 s in five minutes, while a third of the cores
were idle. Beside 60,000 queries a second, the default appends had a p99 of 872 ms, against 161 ms idle.

My first guess was the table log alone: an id check took 367 ms, and the log got 966 checks of seals a second. That is a level, and explains no growth.

## What the report showed

| Evidence | Cause | Change |
|---|---|---|
| 0.5% of the blocks took over 10 s to replicate, although no follower took over about 1 s. The slowest appends came in groups of up to 50 on one leader. | **This grows.** Placement gives a slow node no containers, so it falls behind by about 0.5 a second. Once its probes recover, it has the least load and the fewest leaderships. It then gets and leads every new container, and so all streams, for longer the later that happens. A new node does the same. | From 20 nodes on, a container avoids the nodes of the table's last N/6. Its leader is the replica that has led least recently, and no replica of the table's log. |
| 114 pushes for each append, against 61 for as many parts at 1.1 million rows a second | **This grows too.** A link polled every 50 ms while its forwarder reported a congested node, also after its node had stopped leading. In time all 120 nodes polled. | Links poll only while appends wait, which a flag tells the forwarders. |
| 1,985 fetches of rows a second, and 3.6 cores on the threads for new rows | The end of each fill started the next, for whichever parts were in flight. | A built copy fetches only rows whose grace period has ended. That period is at least as long as the last fetch. |
| The id check took 367 ms, of which about 50 in its handler. | The log's leader was saturated. After 1 s, every request of a batch was also sent alone. | Any replica answers after a term's first check. A batch has 4 s. The log's replicas forward no rows. |
| 966 checks of seals a second | Each client checked each waiting container twice a second. | A client makes at most 4 a second, after a burst of 32. |
| 731 reads of routes a second, for 246 appends | A rejected attempt read its route first, and a seal was reported before its publication, so clients polled for the successor. | The rejection comes first. The leader waits up to 0.5 s for that publication. A client has two reads in flight, not four. |
| A third of the appends fell back from one call to three. | They waited over 100 ms for the append that fills the container. | They wait 300 ms. |
| A leader admitted 12.6 MB at once, which makes it send 68 MB. | The window followed only the memory. | At most 1 MiB for each core |
| On 460 machines, 8 splits at under 30 commits a second | The wait for the log counted as a stream's load. | It no longer does, nor does a queue that is mostly due to it. |
| Beside 60,000 queries a second, every stage on the container's leader took 4 to 5 times as long, and a read of the log only 1.1 times. | No priority was wrong. A small append costs its leader an estimated 30 ms with its calls and the tunnel, and about two leaders took all 58 a second. | A stream of an indexed table splits at 0.6 MB/s a core, not 2, and up to 8 streams for each append in progress. Pending containers follow the table's rate. |

The report has no count of leaderships over time, so the first cause is inferred from the code and reproduced below. It was not observed at full size.

## Id checks on followers

A check says that an id is not among the appends of one state of the log, in which the container is open. That state has every id of the container's predecessors, and the container's
own state machine checks the later ones. So a stale state equals a check that was delayed, provided that it has the lineage and at least the version of a linearizable check since
the last fence. A deposed leader could already answer under that rule. A found id, or any other state, still goes to the leader's read barrier.

| Option | Verdict |
|---|---|
| No check for an id that the client has just generated | Not built. A delayed first attempt could arrive after its retry's id was archived, so the claim needs a version. It would not help producers with ids of their own. |
| Look up the id in the client's read of its route | Not built. Concurrent appends share that read, and nodes would trust a client's check. |
| Drop the read of the route, and confirm the schema in the id check | Not built. With small containers a cached route is nearly always stale, and each miss wastes a block. |
| Check seals without a read barrier | Not built. An idle, deposed leader could answer that a container is open for ever. |
| Report a steady stream's load once a second | Not built. Two reports in one review would make a sequential writer look concurrent. |

## Measurements

`restow-bench scale` ran on 20 node processes on 8 cores, with CPU quotas from cgroups. Other jobs kept 3 to 10 threads runnable for each core, so counts are more
reliable than times. Each cell has two runs, and no answer was wrong.

| Setup | Figure | Before | After |
|---|---|---|---|
| A 21st node with a quarter of a core is undrained, under 80 appends a second and 14,000 rows a container | Appends that it leads in about the 10 s after; an even share is 38 | 245, 56 | 14, 7 |
| | Append p99, ms | 1,015, 351 | 218, 194 |
| The log's five replicas have 13% of a core each, and three other nodes almost no time for flushes; 80 appends a second | Append p50; p99, ms | 130; 758 and 513; 7,861 | 45; 400 and 170; 1,220 |
| | Id check, mean ms | 35, 153 | 8, 37 |
| | Pushes for each append | 24.7, 21.8 | 17.0, 13.2 |
| | Fetches; openings of uploads, for each append | 0.10; 0.14 and 0.17; 1.07 | 0.02; 0.00 and 0.04; 0.06 |
| | Failed queries of 4,500 | 8, 10 | 4, 9 |
| Every node has a fifth of a core; the default appends beside 400 queries a second | Append p50; p99, ms | 172; 1,549 and 165; 1,316 | 63; 396 and 109; 931 |
| | Fetches for each append | 1.03, 0.75 | 0.37, 0.34 |
| | Node CPU time for each append, with the queries, ms | 43, 43 | 45, 49 |

The last setup has the stages of the full-size trial. More streams batch fewer pushes and publications, which is the extra CPU time.

| Mean ms | 120 machines, 60,000 queries a second | Before, two runs | After, two runs |
|---|---|---|---|
| Version read | 7 | 24, 15 | 10, 14 |
| Network | 40 | 33, 35 | 8, 12 |
| Staging | 78 | 84, 87 | 31, 44 |
| Commit | 31 | 31, 30 | 15, 20 |
| Publication | 54 | 64, 62 | 21, 31 |
| Seals, retries and uploads in three calls | 20 | 80, 35 | 1, 21 |

**Each change's own gain** is known only by the count that it alone affects, with one exception. A build with everything but the placement, the window and the phases ran the second setup once.
It had 13.6 pushes for each append and a p99 of **5,323 ms**, no better than before: starved replicas of the log still led containers, and a stream below 2 MB/s never splits.
That failure led to the placement. Run on the directory's state machine for 120 nodes, a node that was slow for 2,400 containers got at least 55 of the next 64, and now gets 3 or 4.

## Flushes at the same moment

In two runs of 20 small nodes under steady appends, latencies rose on all nodes from about the 15th second, and appends waited for the upkeep. The partitions of an index fill at about one rate, so they
all flush and spill together. The first flush and spill after a pause now come early, by a phase that follows from the partition's id. Later ones keep their full size, since smaller
files would slow cold queries for ever. Its gain was not isolated.

`bench/measure_ingest.py --nodes 6 --node-cores 3 --memory-limit 640MiB --append-rows 22800 --overload-seconds 12`, alternately, on the same busy machine:

| At three times the peak | Before | After |
|---|---|---|
| Share of the peak that is committed | 35%, 80% | 78%, 96% |
| Time to recover, s | 9.9, 1.3 | 1.0, 2.3 |
| Query p99, ms; 5 or 6 alone | 396, 291 | 308, 294 |

## On cores of their own

One run of each at commit `23305401`, with 12 nodes on a 32-core AMD EPYC. The second and third ran at the same time, on separate cores and one disk.

| Load | Result |
|---|---|
| `bench/measure_ingest.py --seconds 20`, nodes on 8 cores | A row takes 0.99 µs without indexes and 3.35 with them, and a byte is written 5.8 and 7.6 times. |
| `bench/measure_ingest.py --seconds 0`, nodes on 8 cores | The peak is 2.66 million rows a second. At three times that, **64%** of it is committed, 2,603 of 3,496 appends are rejected, and the others take 3.8 s in the median. Recovery takes 2.6 s. Query p99 is 2 ms alone, 146 at the peak, 264 in the overload and 123 after it. |
| 1, 3 and 10 times 23 MB/s beside 200 queries a second, all on 12 cores | Query p99 is 15, 19 and **184 ms**, with the nodes on 2.3, 3.8 and 10.2 cores. Append p99 is 382, 47 and 1,068 ms. Nothing fails. |

## What stands in the way

| Target | Obstacle |
|---|---|
| 5 million rows a second at a query p99 of 100 ms | The slowest of the 120 machines were idle 5 to 15% of the time. Network threads took 40 cores and the tunnel and kernel 65, against about 15 for the indexes. A local profile of those threads is flat: the kernel has 25% of it, the runtime 17%, and no function of Restow's 1%. Each append costs every node a part and a delta. |
| Append p99 within twice its idle value | A leader that becomes slow after its placement keeps its container, and its stream has no other. It should hand over. |
| 90% of the peak in an overload | Runs have given 64 to 110% on different machines and sizes. The 64% is not traced: that run recorded neither the nodes' CPU time nor the disk's load, so it does not show whether the nodes were idle after the clients' rejections, or waited for the shared disk. |
| Queries unharmed past the capacity | Admission follows the indexes' backlog, so the cores stay saturated, as the tables above show. |
| 1 µs of upkeep for each row | Unchanged. Flushes and spills alone took 1.4 µs in that profile, and 2.2 µs at full size, because [each row is encoded twice](index-upkeep.md#what-stands-in-the-way). |
| 460 machines | Every append still reads its route from the log's leader and publishes there, and a new container costs that leader about ten calls. Not run again. |
