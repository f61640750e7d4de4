# The query path

This entry was written after the code, from the code and its commit messages. Where an option has no figure, it was
decided by reasoning and not built.

## Problem

A scan must continue on another replica when its node dies, with no duplicate and no gap. A client that stops reading
must hold nothing that others need. A long scan must not keep a short one waiting. The usual query returns 3,000 rows
and should cost one round trip.

## Pages, not streams

| | A stream per node | Stateless pages (chosen) |
|---|---|---|
| Failover | Resume positions sent with the rows, an end marker, and a second code path that only failures use | The next request goes to another replica. Every long scan already does that. |
| Flow control | Credits per stream, and a suspended scan on the node | The client does not ask |
| Time slices | The node must suspend a scan and keep its state | A page is a slice, and queues like any request |
| Cancellation | A message, and a timeout for clients that vanish | Only a queued page needs it |
| Cost | One plan per scan | Each page compiles the plan and prunes its container again, and costs a round trip |

The cost is paid only by scans of more than 10 ms or 4 MiB. The driver hides the round trips by dividing such a scan
into up to 16 requests, and by sending the next requests before it hands a batch to its caller.

A cursor is a position in a list of blocks and a list of zones that every replica derives from the plan and the
manifest alone. So nothing that differs between replicas or pages, such as a cache or the top-k bound, may change those
lists. Local filtering and read caches came almost free from this: they are two more places that can scan the next page.

## Pings, not hedges

The transport gives up on a silent node after 2 s, and a query that had chosen a paused replica took 2.05 s.

| Option | Verdict |
|---|---|
| Send the page to a second replica after a fixed delay | A paused node and a full queue look the same, so under overload every query would run twice. |
| Shorten the transport's timeout | It also closes the connections of uploads, and a loaded machine would trip it. |
| Ping the node when a page has taken 150 ms, and leave it if the ping takes 250 ms | Chosen. A busy node answers a ping at once. The same query took 0.44 s (see [transport](transport.md)). |

Wrong guess: that pings add no load. Each waiting page pinged every 150 ms, so 3,000 queued pages meant 20,000 pings a
second, handled at the priority of appends. Now the reads of one client share a ping, any response from the node
replaces it, and the interval grows with the node's reported queue delay and with the time already waited.

A ping does not notice a node that answers but scans slowly, for example from a slow disk. Each page's response carries
the node's queue delay, which steers the following pages away, so only the pages that were already there are late.
Those pages are now hedged, and the ping has moved to the connection pool: see [admission](admission.md).

## One request per node

A task joins a request to any node that holds its container before it starts a new one. On three nodes a query over 30
containers is thus one request. That minimizes the cost of the common query, and leaves a large one on one thread for
its first 10 ms.
