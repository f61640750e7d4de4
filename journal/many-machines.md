# What grows with the number of machines

## Problem

On [460 one-core machines](where-the-time-goes.md#460-machines) the main job answered 1,000 queries a second, against 60,000 on 120 two-core ones, with three quarters of the cores idle.
Node processes on one machine had shown none of this: there a call costs a tenth as much, and a hot node borrows the cores of idle ones.

## Causes

| Cause | How it showed | Change |
|---|---|---|
| Each change of a global index sent all 2,000 partitions to every reader. Both grow with the cluster, and the balancer makes a change every 1.5 s. | Servers sent 1,613 MB/s for 880 MB/s of results. Serializing partitions and copying them led the profile of a relay root. | A delta has the changed partitions, and the ids of the others as ranges. Clients get the same delta with their scans. |
| A root of the relay tree was meant to take 2,500 calls a second, which is all of one core. | The roots were 70 to 98% busy, and a version took 96 to 131 ms although the voters answered in 0.1 ms. | A tree of three levels has an even fan-out, and half the calls for each relay: 8, 64 and 383 nodes in place of 8, 160 and 287. That raises the sum of the levels' read intervals from 13 to 18 ms, and on 1,000 nodes to 24. |
| A saturated node shared its core among all handshakes. Callers give up after 2 s and connect again, so none ended. | A voter of the directory accepted 87,000 connections, had 7,800 that their callers had closed, and ran out of descriptors. It recovered only when the clients stopped. | 32 handshakes a core run at once, the newest first. |
| The count of open descriptors paused for 1,000 times its own duration. | Two voters still reported 6 and 44 free descriptors minutes after that storm, with 739 open. | The pause is at most 10 s. |
| Each waiting append asked the table log twice a second whether its container was sealed, and both followers five times a second for a new leader. | 2,200 and 3,800 calls a second, which kept the log slow and so the appends waiting | A client's appends share one loop for each. |
| All senders of the row feed chose the same forwarder in each group. | 250 to 430 calls for each append, and more rerouted parts than used ones | See [the row feed](row-feed.md). |
| Placement avoids the slowest quarter of the nodes, and balancing then moves containers to them. | 2,449 moves during the load, to the nodes that had none | None. Sealed containers do belong there, but each is written twice. |

## Results

[The second run](where-the-time-goes.md#again-with-those-changes) had all these changes at once, so their gains are known only by the counts that each affects.

| Count | Before | After |
|---|---|---|
| Bytes that servers sent per byte of results, without appends | 1.8 | 1.3 |
| The version wait without appends, at 4,800 concurrent queries | 131 ms | 46 ms |
| Queries a second then, in the last 10 s | 35,000 | 92,000 |
| The descriptors of a voter in a storm of connections | 20,000 | 2,900 |
| Checks of the seal; of the leader, a second, while appends took about 30 s | 2,200; 3,800 | 920; 1,030 |
| Rerouted parts of the feed, a second | 13,800 | 660 |
| Loading | 111 s | 166 s, on other machines |

## What stands in the way

A one-core machine behind the tunnel handles about 2,000 calls a second. Once the leader of the table log or a voter of the directory is past that, four loops keep it there. [Later changes](#slow-voters) follow the steps below. The interval of the checks of routes also doubles, up to 700 ms for every 32 nodes, and a node no longer checks its route to itself; that was not measured.

| Loop | Evidence | Next step |
|---|---|---|
| Appends wait for the log, so their streams split. Each new container needs more calls to that log. | 8 splits in 22 s, at under 30 commits a second | Leave the log's time out of a stream's load. [That is done](append-collapse.md), and not measured at this size. |
| While the leader is suspected, each call asks the followers round after round. | 19 redirects for each lookup of append ids | One poll for the leader in each process, which all its calls share |
| Every process reconnects 50 ms after a failure, and checks a suspected route with a new handshake every 700 ms. | 635 connections a second on one voter, with the node's own work at 12% of its core | Back off with the age of the failure, and in proportion to the cluster's size. |
| Nodes with few queries read versions from the voters directly, and hedge to all five. | 800 of the leader's 1,100 calls a second were version reads. | Stop direct reads while the voters are slow. |

Voters also hold partitions and containers like any other node. Giving them no other work, or larger machines, would raise the threshold without removing the loops.

## Slow voters

Three of those loops were then cut, and measured on 80 node processes with 500 lookups and 60 appends a second. Each of the table log's five voters was capped at 3% of a core for 25 s. The
32 shared cores had a load of 70 to 200, so equal runs differ by up to five times. One build had a switch for each change. Each row is one run.

| Change | How it works |
|---|---|
| Shared poll | While a group's calls get redirects, one of each method asks the followers, and the others reuse its answers for up to 1 s. Once any call finds a new leader, all go there at once. |
| Reconnect delay | After a timeout, a connection waits for half of the outage so far, and at most 25 ms for each node past 32. A rejected connection keeps the short delay, so a restart is found as soon as before. |
| One call to a late voter | A reader leaves out a late voter that owes it an answer, while the others are a majority. |
| No direct reads | After a call of 50 ms or more to the leader, a node uses its relays for 30 times as long. |

| On | Redirects | Connections to the voters | Version reads that they served | Relayed reads | Longest append, s | Failed appends; queries |
|---|---|---|---|---|---|---|
| Nothing | 4,566 | 455 | 70,353 | 9,048 | 15.1 | 0; 0 |
| Nothing | 22,780 | 1,027 | 66,458 | 5,231 | 24.2 | 0; 0 |
| Shared poll | 5,291 | 994 | 62,187 | 6,287 | 26.2 | 0; 725 |
| Reconnect delay | 13,781 | 1,257 | 63,073 | 6,813 | 20.2 | 82; 0 |
| One call to a late voter | 2,668 | 1,037 | 54,812 | 4,947 | 11.1 | 12; 0 |
| No direct reads | 3,589 | 191 | 55,702 | 17,904 | 7.9 | 0; 0 |
| **All** | **233** | **18** | 66,451 | 18,846 | **2.0** | 0; 0 |
| **All** | **430** | **44** | 55,543 | 17,824 | **3.2** | 0; 0 |

No change ends the loops alone, and the direct reads matter most. The shared poll's own gain is within the spread here; in its test, 100 waiting calls cause no more redirects than one. The voters stay saturated in
every row, since the roots read as fast as they are answered. The reconnect delay acts only once handshakes time out. With the voters at 0.1% of a core, it cut their connections from 3,770 and 3,751 to 3,067 and 2,978. Its limit is
1.2 s on 80 nodes, and 10.7 s on 460.

Failover is no slower. The longest append around each of six pauses of the leader averaged 811 ms without the changes and 844 with them, and around six kills 800 and 532 ms.

None of this has run on 460 machines.

## Options that were not built

| Option | Why not |
|---|---|
| Drop only the connections whose callers have closed them | In arrival order, the first live connection has waited almost 2 s, so its handshake fails too. |
| A limit on handshakes without a time limit for each | Callers that connect and send nothing would hold every turn. |
| A longer timeout for handshakes | It also delays the detection of a paused node, and only moves the threshold. |
| Growing intervals for the polls of an append | An append that has waited 2 s for an election would find the new leader a second late. |
| A hash of the partitions in each delta, with a full read on a mismatch | Conflict detection already needs each change to set the partition's version. The random test of index changes now checks the deltas too. |
| One poll for all methods of a group | A follower serves some requests that it would not redirect, such as a client's request for relays. |
