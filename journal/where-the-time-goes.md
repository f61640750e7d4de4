# Where the time goes at full size

The main job is run at full size before a choice of what to speed up, and again after each big change. Each run gets one section here.

Full size is 120 servers with 2 cores and 8 GiB in 10 racks, and 24 load generators with 6 cores, over TLS with a round trip of 2 ms.
`restow-bench scale` runs with its defaults: a billion rows in 4,000 containers, 600 clients, 58 appends a second and no hints. The data fits in
memory. These are virtual machines on shared hosts, and a userspace tunnel carries their traffic on their own cores. Repeats differ by up to a
factor of two, and every figure is from one run.

## Commit f1f3d9e

All 6.1 million answers were checked, and none was wrong. The shares of time come from each machine's kernel counters, read every 5 s. The hosts
took 8 to 18% of the servers' CPU time, and up to 75% of one generator's. Such a generator misses its share of the queries whatever the servers do.

### The limit

A query needs at least one call. The limit is therefore the rate of plain TCP calls to random servers, with no TLS and no work, on the same machines.

| Response | Concurrent calls | Calls/s | p50; p99, ms | Server CPU per call, ms |
|---|---|---|---|---|
| 80 KB, the mix's mean result | 96 | 17,800 | 3.9; 26 | |
| 80 KB | 1,512 | **79,600** | 15; 89 | 0.60 |
| 28 KB, the same rows bit-packed | 1,512 | **125,000** | 6.4; 60 | 0.42 |
| 400 bytes | 1,512 | 208,000 | 5.4; 35 | 0.31 |

The percentiles are means over the generators. These calls used about a quarter of the servers' cores, so the servers alone could do more.

### Phases

| Phase | Measured | Limit | Half; 90%; last | Use of the 240 cores | Why the last were last |
|---|---|---|---|---|---|
| Loading | 1,354 s | 10 s, for three copies (66 GB) at the 6.3 GB/s of the plain calls | Not applicable: containers filled one at a time | Idle 91%, busy 4%, stolen 5% | They waited. There is one write stream, and the generators took turns at it. A container took 380 ms, of which its three blocks, sent in sequence, took 260. |
| First index builds, beside 600 concurrent queries | 140 s until queries were fast. Before that: 41 to 451 queries/s, 969 failures, and appends of up to 21 s. | 9 s, for the builds' 2,200 core-seconds on 240 cores | About 140; 150; 170 s, within 10 s | Scans without the index 41%, tunnel and kernel 15%, network threads 8%, builds 6%, stolen 11%, idle 16% | They waited. A build runs in rounds, and an index serves nothing until all of it exists. The machines that delayed a round were not identified. |
| 600 concurrent queries for 150 s, organized | 12,470 queries/s | 79,600 to 125,000 | A query: p50 42 ms, p99 163 ms | Tunnel and kernel 9%, scans 5%, network threads 4%, other threads 3%, disk wait 0.4%, stolen 11%, **idle 68%** | They waited for the table version. |
| Checking a trial | 55 to 90 s | Not counted | Not recorded | Not recorded | More work than needed: every generator regenerated the whole table. |

Loading and checking together took more than half of the machines' time.

A partition scan stayed 34 ms on its node:

| Stage | ms |
|---|---|
| The node's call to its relay | 27 |
| Within that call, the relay's read of the table log | 5 |
| Within that call, the relay's fetch of new rows | 11 |
| Waiting for a core | 0.7 |
| Scanning | 0.9 |

The remainder, inside and outside that call, is the pacing of the reads.

### Rates

| Load | Answered/s | p50; p99, ms | Failed | Append p50; p99, ms | Node CPU per query, ms |
|---|---|---|---|---|---|
| 2,000/s | 1,998 | 43; 163 | 0 | 45; 274 | 6.5 |
| 10,000/s, outside one generator's stall | 9,900 | 53; 363 to 502 | 0 | 75; 455 to 962 | 3.0 |
| 25,000/s, with some generators starved | 23,338 | 94; timeout | 1% | 391; 15,893 | 2.3 |
| 1,500 concurrent, from cold clients | 14,697 | 61; 644 | 0 | 134; 774 | 2.3 |
| 1,500 concurrent, no appends | 33,997, and 42,000 in the last 10 s | 36; 213, and 93 to 100 in the last 15 s | 0 | | 1.3 |
| 2,000/s, no appends | 2,000 | 44; 268 | 0 | | 3.7 |

Beside appends, no rate had a p99 within 100 ms. Their 23 MB/s became 160 MB/s between nodes at 2,000 queries a second. At 600 concurrent queries,
with the balancer's copies, nodes exchanged 330 MB/s and wrote 210 MB/s to disk.

### Past the main job

| Load or fault | Result |
|---|---|
| 1.3 million rows/s offered beside 5,000 queries/s, with a seal every 250,000 rows | 0.54 million rows/s committed, with the median server a quarter busy. Appends took 20 to 43 s; queries 183 ms, and 1,004 at p99. |
| 2.6 million rows/s offered to one container without indexes, with a lookup after each append | 1.2 million rows/s committed by three saturated servers. Appends took up to 68 s, and 272,027 attempts failed. |
| A rack of 12 cut off for 30 s, at 10,000 queries/s | 2,635 queries timed out, appends waited up to 23 s, and `node.probe_peer` reached 8,000 calls a second. One generator was starved throughout. |
| 100 ms of delay on one relay | The p99 of the worst 5 s rose from 235 to 1,375 ms. |
| Power loss of the table log's leader | No failure; p99 610 ms |
| `GROUP BY carrier` over 1.2 billion rows | 0.5 s |
| `count(DISTINCT shipment_id)` | 41 s, and 9.5 GB sent to the client |
| `lag` over one day | 48 s and 1.8 GB |
| The top 10 shipments; each device's latest row; the top 10 of device and hour; `lag` over the table | Each was stopped after 50 s. |
| 1,000 node processes on the 120 servers, 100 million rows, 240 concurrent queries | Ready in 14 s, but after 3.5 minutes only 153 of 5,196 index copies existed. About 200 queries/s, and appends of up to 88 s. Network threads used 41 cores, and the build 7. |

### What follows from it

The machines mostly waited, in every phase, and each time for one serial step: the single write stream, the complete index, or the paced version
reads. So coordination changes first, and CPU time per query second.

## After write streams, sliced builds and the new version reads

**The question.** Version confirmation, the row feed, write streams, index builds and the cost of a query had all been changed. Do 120 machines now
hold p99 within 100 ms beside appends, at what rate, and which stage limits it? What does a rack that is cut off cost? Processes on one machine cannot
answer that: they share 32 cores, and have neither the stolen CPU time nor the round trips that set the tail.

The build was c3132266 with the version reads of 005342a2 and a first form of scans on the network thread. No answer of 6.5 million was wrong. The
machines were better than in the first run: hosts took 4 to 6% of the servers' time, and **220,000** bare calls of 28 KB passed a second
(1,512 concurrent; p50 5.9 ms, p99 25 ms; servers 30% busy). So part of each gain below is the machines'.

| Phase | Measured | Limit | Half; 90%; last | Use of the 240 cores | Why the last were last |
|---|---|---|---|---|---|
| Loading | **28 s**, 35 million rows/s | 11 s, for 64 GB at the bare calls' 6.0 GB/s | Generators: 26.5; 27.4; 28.3 s | Nodes 12%, tunnel and kernel 18%, disk wait 2%, stolen 4%, idle 64% | The last generator had 10% of its time stolen. All waited for the 96 appends in flight: a block took 108 ms to verify and replicate. |
| First index builds, beside 600 concurrent queries | Created after 6 and 19 s, serving after **53 s**. Until then 1,022 queries failed, and appends took up to 3.5 s. | At least 5 s, for the builds' 1,100 core-seconds in the first 30 s | Copies built: 41; 45; 53 s | In the first 30 s: scans without the index 35%, builds 16%, network threads 10%, tunnel and kernel 22%, stolen 13%, idle 4% | Not traced. The generators paused from 30 to 36 s, to check answers. |
| 2,400 concurrent queries, after 15 s | **65,000 to 80,000 queries/s** in each 5 s | 220,000 | A query: p50 28 ms, p99 77 to 185 ms | Network threads with their scans 13%, scan threads 13%, tunnel and kernel 21%, stolen 5%, idle 45% | Waiting for the version, 18 ms of a scan's 27 on its node, and for a core, 7 ms. The scan took 0.56 ms. |
| Checking a trial | 13 to 17 s; 20 s for 4.2 million answers | | Not recorded | | Every generator computes the position of every row. |

**An open loop collapsed at every rate from 30,000 a second**, although the closed loop reached twice that: 6,600 of 30,000 were answered, 9,300 of
40,000, and 9,300 of 60,000. Each of those trials began after about 15 idle seconds.

1. The busiest region takes about 12% of all queries, and its partition had 27 copies at the peak. The space budget was full, so 332 of the 345 region
   partitions had one copy.
2. A copy's sustained load started at zero and had a time constant of 2 minutes. So the balancer took new copies for unused, and 15 idle seconds cut
   one hot partition from over 30 copies to 15, and another from 14 to 7.
3. The returning load saturated the remaining copies' nodes. They missed pings, so clients sent region queries to the containers, where each costs 70
   times the rows: those scans took up to 28% of all cores. Saturated nodes could not supply new copies either, and other nodes took 628 detours to
   them although no link was cut.

The sustained load now rises with the recent one, and only falls slowly. The third step is unchanged.

| Past the main job | Result | Before |
|---|---|---|
| A rack of 12 cut off for 30 s, at 10,000 queries/s | The longest append took 1.0 s. `node.probe_peer` averaged 530 calls a second. 545 queries failed, and p99 stayed at 2 to 6 s until the cut healed: the rack held the only copy of a tenth of the region partitions, and no replacement served in time. | 23 s; 8,000; 2,635 |
| `count(DISTINCT shipment_id)` of 1.09 billion rows | 4.3 s; the client received 4.4 MB | 41 s; 9.5 GB |
| The top 10 shipments; each device's latest row; the top 10 of device and hour; `lag` over the table | 3.3; 4.8; 5.2; 8.9 s | Each over 50 s |

## With hot copies kept through a pause

**The question.** Does an open loop now hold 60,000 queries a second for 5 minutes, and does a step of load still collapse it?

The build was 5de0c0d0 with the scans on the network thread, the batched calls to the table log, and the two changes that keep copies through a pause and a
trough. It lacked the later disk read scheduler, and the rule that sheds second copies first. No answer of 26.8 million was wrong.

These machines were worse than the previous ones: hosts took 10 to 17% of the servers' time, and over half of one server's in most trials. No server was left out. Bare calls of 28 KB
reached **172,600** a second (p50 6.1 ms, p99 42 ms). Four generators that had lost 40 to 60% of their time were left out after two trials, and the other 20 ran all 600 clients.

| Phase | Measured | Limit | Half; 90%; last | Use of the 240 cores | Why the last were last |
|---|---|---|---|---|---|
| Loading | **46 s** | 13 s, for 64 GB at the bare calls' 4.8 GB/s | Generators: 37; 41; 46 s | Nodes 8%, tunnel and kernel 13%, disk wait 2%, stolen 11%, idle 66% | A slower machine: 31% of its time was stolen, against 8% of all generators'. All waited for the 96 appends in flight. |
| First index builds, beside 1,500 concurrent queries | Created after 6 and 14 s, serving after **67 s**. Until then 5,326 queries failed, and appends took up to 10 s. | 9 s, for the builds' 2,100 core-seconds | Copies built: 55 to 58; 58 to 61; 67 s | Scans without the index 20%, builds 16%, network threads 12%, tunnel and kernel 29%, stolen 15%, idle 7% | Three copies, which is one node's share, were 6 s behind. Nodes received 153,000 requests for pages a second, and scanned 36,000. |
| 60,000 queries/s offered for 5 minutes, after a warm-up | **58,346 answered a second**; 64,684 failed | 172,600 | A query: p50 35 ms, p99 174 ms | Network threads with their scans 13%, scan threads 11%, tunnel and kernel 18%, disk wait 0.3%, stolen 14%, **idle 43%** | One generator fell behind after 130 s, had all the failures, and stopped sending at 180 s. The other 19 had p99s of 114 to 168 ms, waiting for the version. |
| Checking that trial | 30 s for 17.9 million answers | Goal: 15 s | Not recorded | | [Positions](benchmark-cost.md) |

In the first 130 s, all 60,000 a second were answered, and the p99 of a 5 s window was 86 to 166 ms. A partition scan stayed 27 ms on its node:

| Stage, mean ms | 2,000/s | 30,000/s | 60,000/s | f1f3d9e at 12,470/s |
|---|---|---|---|---|
| Confirming the version | 18.8 | 18.0 | **23.5** | 32, with the rows |
| Within that, on the relay | 12.1 | 9.7 | 13.9 | 27, with the call |
| Waiting for new rows | Not printed | 1.0 | 0.5 | |
| Waiting for a core | Not printed | 1.0 | 2.5 | 0.7 |
| Scanning | 0.6 | 0.5 | 0.5 | 0.9 |

| Load | Answered/s | p50; p99, ms | Failed | Append p50; p99, ms | Node CPU per query, ms |
|---|---|---|---|---|---|
| Appends and table scans alone | | | | 57; 257 | |
| 2,000/s | 2,001 | 26; 81 | 0 | 62; 333 | 8.2 |
| 30,000/s | 29,831 | 26; 103 | 0 | 62; 750 | 1.5 |
| 40,000/s at once, from idle, with cold clients | 39,926 | 32; 673, and 91 to 99 after the first 5 s | 0 | 94; 1,515 | 1.3 |
| 60,000/s for 5 minutes | 58,346 | 35; 174 | 0.4% | 100; 2,467, and 200 to 1,400 outside the generator's stall | 1.1 |
| 60,000/s for 30 s, on all 24 generators, two of them starved | 58,089 | 41; 8,855, and 159 to 238 on the other 22 | 0.9% | 165; 21,757 | 1.3 |
| The same, with a hedge after 40 ms instead of 80 | 55,688 | 38; timeout, and 235 to 387 on the other 22 | 1.0% | 99; 20,389 | 1.3 |
| 1,500 concurrent, from cold clients | 37,460 | 35; 123 | 0 | 93; 604 | 1.4 |

The mean result was 26.4 KB. The step to 40,000 a second had answered 9,300 in the previous run, so the two changes to the balancer together ended that collapse; neither was run
alone. The earlier hedge was a wrong guess, and was not kept. A possible reason is that the version, not the copy's node, is what most late scans wait for.

### What stands in the way

1. **The version wait is seven eighths of a scan's time on its node, while 43% of the cores are idle.** It is as long at 2,000 queries a second as at 30,000, and was 9 ms on the previous
   run's quieter hosts. So it follows stolen time on a chain of three machines (node, relay, voter), not load. Choosing relays and voters by measured latency, or removing a hop, comes next.
2. **Copies of hot partitions compete with second copies** for a budget that cannot hold two copies of both indexes. A lost rack therefore still sends region queries to the containers, and so does a saturated single copy.
3. **A client process that falls behind does not recover by itself.** While a generator was behind, the nodes saw up to 5,000 `directory.find_table` calls a second, against about 50. That was not traced.
4. **Appends wait for their split into partitions**, which takes 11 ms alone and 16 to 24 ms beside queries.
5. **Scans without the index take more CPU time than the first build**, and nodes receive four requests for each page that they scan meanwhile.

Not run: 1,000 machines or processes, a slow node, a rack at 70% of the peak, a higher append rate, and 100,000 queries a second.

## Faults, ingest and 1,000 processes

**The question.** What do a slow node, a lost node, the loss of the log's leader and a lost rack cost at 70% of the peak? Do the indexes keep up with 1.1 and 5 million rows a
second? Where does the CPU time of 1,000 node processes go? None had been measured, and one machine has neither the cores for that load nor racks that can be cut off.

The build was 750bf278. No answer of 11.7 million was wrong. Hosts took 7 to 14% of the servers' time, and over half of some server's and of one or two generators' in each trial; which
ones changed within a minute. Bare calls reached 231,000 a second. Loading took 36 s, and both indexes served after 67 s: 90% of their copies were built after 52 s. At 60,000 queries a second,
p50 was 28 ms and p99 207 ms.

| At 42,000 queries/s, in one trial | p50; p99 of each 5 s, ms | Failed | Cause |
|---|---|---|---|
| Two generators with cold clients lose over half of their CPU time | The others: 24 to 30 | 36,000, and appends of up to 51 s | [Their clients took the nodes for dead](client-collapse.md), and never recovered. |
| 100 ms of delay on one node | Hidden by the above | | |
| 100 ms of delay on the table log's leader | 134 to 181 | | Every version read waited for it: 130 ms. |
| Power loss of that leader | 31 to 33; 135 to 144 | 0 | |
| One node cut off | 23 to 25; 97 to 183 | 0 | |
| A rack cut off for 25 s | 70 to 85; timeout | 27,000 | It held the only copy of a tenth of the region partitions. The nodes received 120,000 pages a second, rejected 88,000, and answered 30,000 pings. |
| The 5 s after that rack returned | Timeout | 131,000 | The clients' admission queues rejected them. Copies that were behind answered `Overloaded`, which lowers a client's limit for all nodes to as few as 4 scans. |

| Load | Result | What limits it |
|---|---|---|
| 1.1 million rows/s beside 30,000 queries/s | All committed. After the first 10 s: query p99 124 to 168 ms, append p99 216 to 872 ms | |
| 5 million rows/s beside 10,000 queries/s | 3.7 million committed; append p50 872 ms, query p50 209 ms | The table log's leader, the busiest node: a publication took 53 ms and a version 135 ms, with 49% of all cores idle |
| Large queries beside 30,000 queries/s | 4.3 to 6.1 s, against 3.6 to 6.2 s alone. The main job's p99 was 148 to 218 ms. | |
| 1,000 processes, 100 million rows, 240 concurrent | The indexes served after 42 and 52 s. Then 700 to 5,200 queries/s, and appends of up to 12 s | Network threads took 15% of the cores and waited for one during 52%. Each append made about 290 calls to push its rows. Nodes took 692 detours with no link cut. |

## With two copies of each partition, and budgets for faults

**The question.** The version reads, the copies of partitions, appends, the cost of a scan and the clients' reactions to late nodes had all been changed. Do 60,000 queries a second now hold
p99 within 100 ms for 5 minutes? What is the peak, and what do faults cost at 70% of it?

The build merged 664e8bf5, 780ae235, 2e03be35, 4c072b48, 64d92bb9, de034645 and 116c0062, with switches for the version reads and the patch that adds deletions to the benchmark. It lacks JSON columns, purges and everything later.
**No answer of 56 million was wrong.** Hosts took 5 to 10% of the servers' time, less than in the previous run, and bare calls reached **273,000** a second (p50 4.2 ms, p99 25 ms), so part of each gain is the machines'.
No server was left out. Of 26 generator machines, the two with the most stolen time were spares; one was exchanged before the 5-minute trial. That predicted little, since the stolen time moves within a minute.

| Phase | Measured | Limit | Half; 90%; last | Use of the 240 cores | Why the last were last |
|---|---|---|---|---|---|
| Loading | **26 s** | 8.4 s, for 64 GB at the bare calls' 7.6 GB/s | Generators: 23.7; 24.3; 25.5 s | Nodes 11%, tunnel and kernel 18%, disk wait 2%, stolen 7%, idle 62% | All waited for the 96 appends in flight: a block took 90 ms to replicate. |
| First index builds, beside 600 concurrent queries | Created within 6 and 9 s, serving after **34 s**. Until then 73 queries failed, and appends took up to 4.2 s. | 4.5 s, for the 1,075 core-seconds of building and extracting, second copies included | Copies built: 28; 31; over 34 s | Over the whole 70 s: scans 9%, builds 6%, network threads 11%, tunnel and kernel 23%, stolen 7%, idle 42% | Six copies of the region index were still missing when it began to serve; their nodes were not identified. |
| 60,000 queries/s for 5 minutes | **59,916 answered a second**; 204 failed | 273,000 | A query: p50 16.6 ms, **p99 83 ms** | Network threads with their scans 15%, scan threads 8%, tunnel and kernel 17%, disk wait 0.3%, stolen 7%, **idle 51%** | Two generators stalled for 10 to 15 s each, had all the failures, and recovered. The median generator's p99 was 55 ms. |
| Checking that trial | 20 s for 19.1 million answers; 7 to 16 s for the others | Goal: 15 s | Not recorded | | [The evaluation](benchmark-cost.md) |

The 5-minute trial came after the ingest and deletion trials, so the table had 1.3 billion rows, 5,100 containers and 20 deleted shipments.

| Stage on the node, mean ms | 2,000/s | 60,000/s | 100,000/s | 60,000/s at 750bf278 |
|---|---|---|---|---|
| Confirming the version | 3.9 | **11.9** | 14.3 | 16.7 |
| Within that, on the relay | 2.5, for the few reads that use one | 5.7 | 7.7 | 9.0 |
| Waiting for new rows | 0.5 | 0.2 | 0.04 | 1.7 |
| Waiting for a core | Not printed | 0.8 | 1.4 | 3.4 |
| Scanning | 0.56 | 0.45; 0.34 before the deletions | 0.30 | 0.48 |

| Load | Answered/s | p50; p99, ms | Failed | Append p50; p99, ms | Node CPU per query, ms |
|---|---|---|---|---|---|
| Appends and table scans alone | | | | 41; 168 | |
| 2,000/s | 1,998 | **12.5**; 76 | 0 | 37; 983, and 93 to 166 after the first 5 s | 7.0 |
| 60,000/s for 2 minutes, while the switches changed | 59,968 | 17; 68 | 0 | 38; 259 | 0.88 |
| 60,000/s for 5 minutes | 59,916 | 17; 83 | 204 | 42; 750, and 65 to 375 in 48 of 60 windows | 1.0 |
| 60,000/s with a `DELETE` a second, which took 96 ms | 59,890 | 19; 98 | 0 | 57; 476 | 1.0 |
| 90,000/s | 89,323 | 19; 1,234, and 69 to 156 on 23 generators | 101, on the other | 53; 4,828 | 0.82 |
| 100,000/s | 94,947 | 20; 8,855, and 44 to 101 on 20 generators | 19,046, on two | 52; 21,523 | 0.72 |
| 1,500 concurrent, from cold clients | 69,368 | 19; 72 | 0 | 65; 379 | |
| 30,000/s, and 1.1 million rows/s | 29,944 | 18; 166 | 0 | 46; 1,234 | 1.7 |
| 10,000/s, and 5 million rows/s | 9,926 | 25; 165 | 0 | 99; 872 | 5.7 |
| 30,000/s, and large queries in turn | 29,976 | 17; 97 | 0 | 53; 251 | 1.8 |

The distinct count, the top 10 shipments, each device's latest row and the top 10 of device and hour took 4.3, 3.6, 2.0 and 3.8 s there. Alone they took 2.7, 2.4, 1.6 and 2.9 s, and `lag` 4.7 s.

The servers were 55% idle at 100,000 a second, so the peak is unknown; the generators set it. Two trials at 70,000 a second had these faults:

| Fault | p99 of each 5 s, ms | Append p99 of each 5 s, ms | Failed |
|---|---|---|---|
| 100 ms of delay on one node | 52 to 66 | 114 to 548 | 0 |
| 100 ms of delay on the table log's leader, for 15 s | **218, 204**, 68 | 1,345, 766, 209 | 0 |
| Power loss of that leader | 64, 59 | 508, 207 | 0 |
| 36 busy processes on one generator for 6 s | 81, 66 | 176, 216 | 0 |
| The busiest node cut off, in each trial | Hidden by a generator that collapsed | | None on the other generators |
| A rack cut off for 20 s | After that generator had stopped: 54 to 58; and 97, 71 on its return | 289 and 921, after one window with that generator's appends | None on the other generators |
| Another rack, in the second trial | After that generator had stopped: 151, 61, 98 | 387, 144, 235 | 57, on a second generator, which stalled within 10 s of the rack's return |

**So neither trial was free of failures**: 32,005 and 11,440, nearly all on one generator each. The first collapse began 5 s before its node was cut off, and the second within 5 s after, so the cut may have contributed to that one.

On 1,000 processes, both indexes served after 38 s. Then 240 concurrent queries reached 8,300 to 9,400 a second, at a p99 of 75 to 131 ms. No query failed, the longest append took 5.5 s, and no node took a detour.

### What stands in the way

1. **A generator that loses half of its CPU time cannot receive its 70 to 110 MB/s**, and its clients then [waste what remains](client-collapse.md#results). Every failure after the first build was on a generator that stalled, and the three that were examined had lost that much. Its producer's appends take
   10 to 37 s, in `Upload`, `VersionRead` and `Seal`, which sets the append p99. A higher rate needs more generators: at 100,000 a second, 36 would give each the load that 67,000 a second does now.
2. **The version is still nine tenths of a scan's time on its node**, with half of the cores idle.
3. **A slow leader of the table log gives a p99 of over 200 ms for 10 s**, although its leadership moves.
4. **The first 5 s of most trials have appends of 0.5 to 1.5 s.** Cold producers and write streams that merged while idle are the candidates; that was not traced.
5. **On 1,000 processes an append makes about 370 calls to push its rows**, and network threads wait for a core for twice as long as they run.

Not run: 1,000 machines; a day of 30 minutes; a rack that is powered off or destroyed; lossy and one-way links; a slow disk; growth to 160 nodes.

## 460 machines

**The question.** Does the main job scale from 120 machines to 1,000, and what grows with the node count? 1,000 processes on 120 machines cannot answer that: eight of them share two cores, so
their network threads mostly wait for each other.

No more than 500 machines were available, so this ran on 460 servers with **one** core and 4 GiB in 10 racks, and 40 generators with 6 cores. At that size the tunnel also delays the first
packet to a peer that a machine has not used for half a minute. The build was 51027bcd. Hosts took 5 to 10% of the servers' time. Bare calls reached **319,000** a second (p50 7 ms, p99 44 ms). No answer of 1.6 million was wrong.

| Phase | Measured | Limit | Half; 90%; last | Use of the 460 cores | Why the last were last |
|---|---|---|---|---|---|
| Loading | **111 s** | 7 s, for 64 GB at the bare calls' 8.9 GB/s | Generators: 107; 109; 111 s | Nodes 3%, tunnel and kernel 11%, stolen 7%, idle 78% | All waited for the table log: an id check took 443 ms. Its leader was the busiest server. The directory also moved 2,449 of the 4,000 containers. |
| First index builds, beside 600 concurrent queries | **No progress for 2 minutes.** Appends failed, which ended the trial. | | | The median server was 31% busy, and the voters 100% | The five voters of the directory and three of the table log ran only handshakes. |
| 1,200 concurrent queries, organized | **997 queries/s** | 319,000 | A query: p50 726 ms, p99 5.6 s. An append: p50 26 s | Nodes 4%, tunnel and kernel 12%, stolen 7%, idle 76% | Waiting for the version, 831 ms of a scan's 847 on its node |
| 4,800 concurrent queries, no appends | **31,556 queries/s** | 319,000 | p50 98 ms, p99 591 ms | Nodes 10%, tunnel and kernel 15%, stolen 7%, idle 68% | Waiting for the version, 131 ms. The eight roots of the relay tree were saturated. |
| Appends alone | **20 of 58 a second** | | p50 13 s | Idle 83% | The one write stream's leader used 0.86 cores. A block waited 684 ms for its split into 460 parts. |

So the machines waited, each time for one of about 30 that were saturated. [Many machines](many-machines.md) has the causes and the changes.

### Again, with those changes

**The question.** Do index deltas, the relay tree's even fan-out, the handshake queue, shared polls and a feed with bounded calls end the collapse? The build was ff97d5e0, on other machines of the same size. No answer of 2.9 million was wrong.

| Phase | Measured | Before | Use of the 460 cores | What they waited for |
|---|---|---|---|---|
| Loading | **166 s**; generators: 164; 166; 166 s | 111 s | Nodes 2%, tunnel and kernel 10%, stolen 3%, idle 84% | The table log: an id check took 731 ms. |
| First index builds, beside 600 concurrent queries | Little progress for 50 s; 88% of the copies after 146 s. An append failed for 2 minutes, which ended the trial. | No progress | A voter of the directory: tunnel and kernel 48%, stolen 37%, the node 12% | That voter got 635 new connections a second, and 92% of all were reset. It kept 2,900 descriptors, not 20,000. |
| 2,400 concurrent queries | **5,969 queries/s**; p50 262 ms, p99 2.3 s. An append: p50 32 s | 997, at 1,200 | Nodes 5%, tunnel and kernel 17%, stolen 3%, idle 74% | The table log's leader, which had no idle time: the node 20%, tunnel and kernel 50%, stolen 29%. An id check took 2.8 s. |
| 4,800 concurrent queries, no appends | **66,531 queries/s**, and 92,000 in the last 10 s at a p99 of 127 to 144 ms. 457 timed out. | 31,556 | Nodes 22%, tunnel and kernel 29%, stolen 5%, idle 44% | The version, 46 ms of a scan's 53 on its node. Copies were still being built, and the timeouts were not traced. |

**So the main job does not run on 460 one-core machines.** Without appends they answer 200 queries a second per core, which is under half of what 120 two-core machines do with appends, and miss the p99.
[What stands in the way](many-machines.md#what-stands-in-the-way) is the load on the leader of the table log and on the directory's voters.

## The whole day

**The question.** Do 120 machines get through 30 minutes at 70,000 queries a second, with a fault every minute, deletions, a slow scan under rewrites, herds and a hot block, with no wrong answer and no failed request?
What is their peak, with enough generators? One machine has neither the cores nor racks to lose.

The build was c6bcfc1f, on 120 servers and 40 generators, with a version retention of 21 minutes. Hosts took 5% of the servers' time at first, and 8% over the day. No generator was replaced, which was a mistake.

| Phase | Measured | Limit | Half; 90%; last | Use of the 240 cores | Why the last were last |
|---|---|---|---|---|---|
| Loading | 33 s | About 10 s, by earlier runs' bare calls | Generators: 30.5; 31.6; 32.7 s | Nodes 10%, tunnel and kernel 17%, disk wait 2%, stolen 5%, idle 67% | All waited for the 96 appends in flight: a block took 107 ms to replicate. |
| First index builds, beside 600 concurrent queries | Serving after 43 s. 195 queries timed out, 124 of them after 30 s. The longest append took 741 ms. | 7 s, for 1,650 core-seconds | Copies built: about 35; 37; 43 s | Builds 13%, scans 8%, network threads 8%, tunnel and kernel 19%, stolen 5%, idle 46% | Scans of partitions waited for a core, 171 ms on average and seconds at p99. Hot partitions have one copy until their index is activated. |
| 2,400 concurrent queries | **97,000 to 100,000 queries/s** after the first 10 s | | A query: p50 22 ms, **p99 57 to 63 ms** | Scans 18%, network threads 13%, tunnel and kernel 22%, stolen 5%, idle 41% | The version, 17 ms of a scan's 22 on its node |
| The day | **69,738 of 70,000 a second**; 332,817 failed | | A query: p50 27 ms, p99 983 ms; in the first 1,000 s, 23 and 156 ms | Scans 12%, network threads 12%, tunnel and kernel 27%, stolen 8%, idle 40% | See below. |
| Checking the day | 129 s for 127 million answers, and 14 s for all rows | Goal: 15 s for a trial | Not recorded | | One generator was last by several seconds or more. |

| The day | Result |
|---|---|
| Answers | **None wrong of 127.4 million.** All rows were then read and checked, with a rack destroyed. |
| Appends; deletions | 104,400, none failed; p50 58 ms, p99 513 ms, the longest 3.13 s. 1,800 deletions; p50 108 ms. |
| The scan | 1.16 billion rows in 1,197 s, exact. Of 4,686 sealed containers, 4,027 were rewritten meanwhile, and 2,008 freed at least 10.2 GB per copy. |
| Herds of 40 | 78 rounds, 78 commits, 3,042 conflicts and no wasted byte |
| 300 filters on one block | 443,807 queries in a minute, none failed; p50 32 ms, p99 176 ms |
| Memory | At most 2.8 GB, 67% of the limit |

Each fault lasted 20 to 60 s. The first 16 met no stalled generator:

| Fault | p99 in the first 5 s; the rest; the 5 s after, ms | Longest append, ms | Failed |
|---|---|---|---|
| A node loses power | 110; 81; 168 | 502 | 0 |
| A node is cut off | 97; 99; 104 | 882 | 0 |
| A node is paused | 95; 82; 73 | 400 | 0 |
| A node is destroyed, and replaced empty | 76; 81; 71 | 336 | 0 |
| The table log's leader is paused | 97; 107; 106 | 658 | 0 |
| That leader is killed | 132; 132; 109 | 476 | 0 |
| 100 ms of delay on a node | 81; 79; 103 | 1,194 | 0 |
| 10% loss on a node | 70; 70; 59 | 302 | 0 |
| 3% loss on a rack | 101; 101; 76 | 367 | 0 |
| 20 Mbit/s on a node | 77; 72; 63 | 326 | 0 |
| A disk with 20 operations a second | 68; 74; 88 | 251 | 0 |
| A node can only receive | 90; 84; 97 | 326 | 0 |
| A node receives nothing from clients | 107; 107; 202 | 578 | 0 |
| A rack is cut off | 750; 126; 283 | 1,095 | 0 |
| Another, with a voter of the directory | 383; **329**; 863 | 1,707 | **42**, nearly all on its return |
| A rack loses power | 146; **340**; **2,633** | 891 | **4,402**, on all generators, in the 20 s from its return |

From the 17th minute on, 328,000 queries failed, whatever the fault and also between faults. Three generators, whose hosts took 24 to 34% of their time over the day, had 94% of all failures, and three more
had nearly all the others. The other 34 had about 15 in all, through these faults: a rack paused, without power, cut off and destroyed; 30% loss on a node; 100 ms on the log's leader, which gave the longest append;
and all 600 clients replaced at once. The stalled generators hide those faults' p99. Without the destroyed rack, p50 was 96 ms, so 108 servers were near their limit.

### A later build, on busier hosts

The same machines then ran eaf08a79 on a new table. Hosts now took **12 to 17%** of the servers' time, and bare calls reached only **183,000** a second (p50 5 ms, p99 55 ms). So this run cannot tell whether that build is slower.
After the first build of the indexes, four generators that had lost the most time were left out. No answer was wrong.

| Phase | Measured | Half; 90%; last | Use of the 240 cores | Why the last were last |
|---|---|---|---|---|
| Loading | 42 s, against a limit of 13 s | Generators: 34.6; 35.5; 42.0 s | Nodes 9%, tunnel and kernel 16%, stolen 13%, idle 61% | A slower machine: 35% of its time was stolen. |
| First index builds | Serving after 40 s. Of the region queries, 25% used the index at 10 to 15 s, and 73% at 15 to 20 s. p99 was 85 ms from 45 s. 7 timed out, and the longest append took 863 ms. | Copies built: about 33; 34; 40 s | Builds 12%, scans 8%, network threads 10%, tunnel and kernel 24%, stolen 12%, idle 33% | Six copies were 3 s behind. |

| Load | Answered/s | p50; p99, ms | Failed | Append p50; p99, ms | Version; core; scan, mean ms | Idle |
|---|---|---|---|---|---|---|
| Appends and table scans alone | | | | 44; 161 | | 79% |
| 2,000/s, and two deletions of about 1,000 rows a second, which took 88 ms | 2,008 | 25; 138 | 0 | 58; 283 | 7; 1.1; 0.8 | 68% |
| 60,000/s | 59,685 | 31; 168 | 0 | 163; 872 | 21; 3.2; 0.4 | 42% |
| 100,000/s | 99,080 | 42; 409 | 0 | 148; 3,489 | 28; 9.3; 0.4 | 34% |
| 120,000/s | 118,727 | 47; 726, and 204 on the median generator | 0 | 92; 572 | 29; 13; 0.4 | 27% |
| 80,000/s, and 1.1 million rows/s | 77,936 | 74; rejected | 26,156; four generators fell behind | 138; 1,726 | 49; 18; 0.5 | 27% |
| 10,000/s, and 5 million rows/s for 5 minutes | 9,515 | 82; rejected | 53,236, nearly all in the last 30 s | 993; 27,912 | 109; 8; not printed | 33% |

**5 million rows a second were not sustained.** All were committed, but in 335 s, which is 4.5 million a second. The append p99 of a 5 s window grew from 0.5 s to 45 s, and 479,000 attempts were repeated. No window had a query p99
under 120 ms. An id check took 367 ms and a version 109 ms, and the log got 966 checks of seals a second. That resembles [the loops on 460 machines](many-machines.md#what-stands-in-the-way), but was not traced.
The run with two copies of each partition had held that rate, for under half a minute.

The checks of the trials without a higher append rate took 2 to 15 s, and that of this one 68 s.

### What stands in the way

1. **A rack that returns fails queries**, although losing it fails next to none. After a power loss that lasted for 20 s, on every client. [Its copies were being replaced](rack-failures.md) at that moment.
2. **A generator that loses a third of its time rejects its excess.** It no longer collapses, but its rejections set the p99 of the whole run.
3. **Appends follow their leaders' hosts.** At 60,000 queries a second, staging took 78 ms against 15 ms on idle servers, and nodes fetched rows 315 times a second because the feed was late.
4. **The version is still three quarters of a scan's time on its node**, and grows with stolen time.

Not run: growth to 160 nodes, large queries, and a 5-minute trial without faults.

## The final build

**The question.** Since the whole day, placement spreads new containers, followers check append ids, busy nodes redirect scans, and a rack's copies share their rebuilds. None of that has run on 120 machines.
Do they now hold 60,000 queries a second for 5 minutes, lose and regain a rack at 70,000 without a failure, and sustain 5 million rows a second? What does an update cost at a billion rows?
One machine has neither the cores nor racks to lose.

The build was cd542238, on 120 servers and at first 32 generators. Between trials, the generators that had lost the most time to their hosts were removed, down to 24. No server was. Hosts took 2 to 6% of the servers' time, and about
half of one's. The last run lost 12 to 17%, so **differences from that run are not the code's alone**. Bare calls of 28 KB reached **330,000** a second (p50 3.6 ms, p99 20 ms), which is the limit of the query rates.
Every figure is one trial. None of 42 million checked answers was wrong, and no append failed.

| Phase | Measured | Limit | Half; 90%; last | Use of the 240 cores | Why the last were last |
|---|---|---|---|---|---|
| Loading | 40 s, or 25 million rows/s | 7 s, for 58 GB at the rate of bare calls | Generators: 22.5; 24.0; 39.7 s | Nodes 6%, tunnel and kernel 15%, disk wait 2%, stolen 4%, idle 74% | A slower machine, with 17% of its time stolen. The batches are divided in advance. |
| First index builds, beside 600 concurrent queries | Over 90% of the newest day's regions used the index **from 9 s**, and p99 was under 100 ms **from 35 s**. 44 queries of the first 5 s timed out, and the longest append took **2.1 s**. | 5 s, for 1,230 core-seconds | Copies built: about 31; 34; 37 s | Builds 9%, scans 11%, network threads 10%, tunnel and kernel 23%, stolen 5%, idle 41% | Not traced. The index of keys ended 3 s before that of regions. |
| 2,400 concurrent queries | **102,000 to 108,000 queries/s** after the first 5 s | 330,000 | A query: p50 22 ms, p99 53 ms | Scans 17%, network threads 13%, tunnel and kernel 21%, stolen 4%, idle 43% | The version, 16 ms of a scan's 20 on its node |
| 60,000 queries/s for 5 minutes | **59,901 a second, none failed** | The same | A query: p50 16 ms, **p99 45 ms**; 63 ms in the worst 5 s | Scans 5%, network threads 15%, tunnel and kernel 19%, stolen 5%, idle 56% | Generators with 19 to 30% stolen had 48 to 78 ms, and the median one 36. |
| 5 million rows/s for 5 minutes, beside 10,000 queries/s | **5.01 million a second**, until the table had 2.7 billion rows | 25 million, the rate of loading without indexes | An append: p50 74 ms, p99 254 ms. Generators: 300.1; 300.2; 300.3 s | Network threads 15%, indexes 5%, tunnel and kernel 21%, disk wait 1%, stolen 4%, idle 51% | The slowest 1% waited for staging (94 ms), publication (79) and seals (53), on many leaders. |

| Load | Seconds | Answered/s | p50; p99, ms | Failed | Append p50; p99, ms | Version; core; scan, mean ms | Idle |
|---|---|---|---|---|---|---|---|
| Appends and table scans alone | 12 | | | | 28; 64 | | 88% |
| 2,000/s | 12 | 1,977 | **7.4**; 24 | 0 | 29; 76 | 4.0; not printed; 0.5 | 86% |
| 60,000/s | 300 | 59,901 | 16; 45 | 0 | 37; **120** | 11.7; 0.6; 0.4 | 56% |
| 100,000/s | 12 | 99,661 | 20; 396, and 51 on the median generator | 0 | 40; 240 | 14.9; 1.9; 0.4 | 45% |
| 1,500 concurrent, from cold clients | 10 | 79,725 | 16; **62** | 0 | 55; 383 | 12.4; 0.9; 0.3 | 52% |
| 70,000/s, with the three faults below | 160 | 69,875 | 19; 80 | 0 | 46; 200 | 14.9; 1.3; 0.4 | 49% |
| 50,000/s, with the five statements below | 25 | 49,867 | 19; **159** | 0 | 56; 308 | 23.3; 3.2; 0.4 | 43% |
| 80,000/s, and 1.1 million rows/s | 20 | 79,883 | 30; 126, and 75 to 92 after 5 s | 0 | 70; **383**, and 153 to 178 after 5 s | 23.5; 3.3; 0.4 | 42% |
| 10,000/s, and 5 million rows/s | 300 | 9,999 | 22; **103** | 0 | 74; 254 | 17.6; 1.0; 0.6 | 51% |

The trials of 2,000 and 100,000 a second had the connections of an earlier trial. The other open loops had new clients, and 6 to 10 s of warm-up. The mean result was 28 KB. Nodes redirected 4 scans a second at 60,000 queries a second,
90 at 100,000, and 670 in the closed loop of 2,400, which directly followed the first builds. At 60,000 they fetched rows twice a second, against 315 times in the last run.

| Fault, at 70,000 queries a second | p99 in the first 5 s; the rest; the 5 s after, ms | Longest append, ms | Failed |
|---|---|---|---|
| A rack loses power for 15 s | 123; 146; 76 | 524 | 0 |
| A rack is cut off for 25 s | 119; 55; 91 | 941 | 0 |
| A rack loses power for 55 s, so that its copies are replaced | 97; 63; 33 | 741 | 0 |

The worst window of 5 s had 183 ms, at the first rack's return. Over the trial, nodes extracted 70 pages a second for their own copies, against 51 without faults, and 14 for shared shuffles, against none. Restarts reset 24 nodes' counters, so those are lower bounds.

| Statement on 1.15 billion rows, from a new `restow sql` process | Alone, s | Beside 50,000 queries/s, s | Bytes received, alone |
|---|---|---|---|
| `count(DISTINCT shipment_id)` | 2.6 | 3.7 | 328 KB |
| The top 10 shipments by count | 2.1 | 3.5 | 180 KB |
| Each device's latest row, 154,320 in all | 2.99 | 3.3 | 5.1 MB |
| The top 10 of device and hour | 2.5 | 4.2 | 94 KB |
| `lag` over the whole table | 5.1 | 6.6 | 23 KB |

The benchmark's oracle does not cover these five, so their answers are unchecked.

| Change of about 1,200 rows, 24 times, beside 2,000 queries/s from new clients | p50; longest, ms | A lookup plus an append in that trial, ms | Ratio | Ratio to the 36 ms of warm clients |
|---|---|---|---|---|
| `DELETE` of four recent shipments | 78; 158 | 60 | 1.3 | 2.2 |
| `UPDATE` of four shipments of any age | 93; 329 | 55 | 1.7 | 2.6 |

**5 million rows a second [no longer collapse](append-collapse.md).** Append p99 was 180 to 530 ms in every window of 5 s, with no trend, and the longest append took 1.2 s. No node used over 62% of its memory limit.

| At that rate | The last run | This one |
|---|---|---|
| Pushes for each append | 114 | 78 |
| Checks of seals, a second | 966 | 0.1 |
| Reads of routes, a second | 731 | 282 |
| Blocks uploaded in three calls, a second | 81 | Under 0.1 |
| Fetches of rows, a second | 1,985 | 142 |
| An id check; a version, mean ms | 367; 109 | 10; 18 |

### What stands in the way

| Target | Measured | Obstacle |
|---|---|---|
| Queries at p99 ≤ 100 ms beside 5 million rows a second | 103 ms; 100 after the first 5 s, and at most 100 in 41 of 60 windows | The version takes 18 ms on average, against 4 on idle servers, and new rows 3 ms. Network threads waited for a core as long as they ran, although half of the cores were idle. |
| No append over 1 s during the first builds | 2.1 s | Append p99 was 1.5 s in the first 5 s, when no index served and 600 queries scanned the containers, and at most 0.3 s afterwards. The slowest 1% spent 620 ms of their 1,160 in retries and uploads in three calls. |
| 1.1 million rows a second at 80% of the peak, with append p99 ≤ 250 ms | 383 ms, at 74 to 78% of the peak | Only the first 5 s, in which the append rate stepped up on new producers, exceeded it. The trial was too short to dilute them. A version read took 16 ms of a mean append's 85, and its publication 26. |
| Queries at p99 ≤ 100 ms beside large statements | 159 ms, against 27 ms before them | The version rose from 12 to 23 ms, and the wait for a core only to 3 ms. Exchanges had 4% of the cores, so the likely cause is their traffic, which shares the network threads and the tunnel with the version reads. |
| 100,000 queries a second at p99 ≤ 100 ms | 396 ms | One generator lost 36% of its time, and had 758 ms. The other 28 had 49 to 60 ms. |
| Twice the limit, or 165,000 queries a second | 108,000 in a closed loop; no higher rate was offered | The servers were 43% idle. Four fifths of a scan's time on its node is the version, whose reads stay at about 21,000 a second from 50,000 queries a second on. |
| Checking a trial in 15 s | 2 to 12 s for trials of up to 55 s; 18, 24 and 82 s for the longer ones | The time follows the answers and the new rows. |

Nodes also read 37 to 450 MB/s from their disks, more as the run went on, even at 2,000 queries a second. That was not traced.
Nodes logged no error, but 2,581 warnings that a build asked a node without a replica of the container.
Not run: one slow node, growth to 160 nodes, and the whole day on this build.
