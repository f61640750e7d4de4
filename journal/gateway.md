# The gateway

Analysts' tools speak Flight SQL, and the cluster's protocol needs the Rust client. A gateway between them must not
become a second place where rights are decided.

## Whose token

| Option | Result |
|---|---|
| One token for the gateway, and its own list of users | Rights, quotas, fairness, revocation and the authors in `history` would all need a second implementation. |
| One client per caller's token (chosen) | The nodes decide everything. It costs connections and caches per token, so the cache holds 64 clients. |

A token is verified with a ping to any node, and again once a second while it is in use. Asking the directory would have
made the console useless during the outage that it should show. The check runs in the HTTP/2 layer, so no Flight method
can lack it, and no body is decoded before it.

The gateway takes a certificate and a key. Signing its own with `ca_key` would need no options, but that key can
impersonate every node.

## Parameters

| Option | Result |
|---|---|
| Quoted literals in the text | Rests on the quoting being right for every type. |
| DataFusion's placeholders | The direct planner, and the binding of constants to column types, would not see the values. |
| Replace nodes of the syntax tree (chosen) | Both planners see an ordinary literal, and no value passes through the tokenizer. |

A handle holds the statement and its values. Handles stored in the gateway would need a limit, an expiry, an owner and
a load balancer with sessions.

## Two library behaviours

- tonic ends a request stream without an error when the caller cancels it. An interrupted ingest would then be committed
  as if it were complete. The gateway maps body errors to another status before tonic sees them.
- arrow-flight splits a batch by the capacity of its buffers. The columns of a page share one buffer, which is then
  counted once per column, so the gateway slices batches itself.

## The map

The default policy writes no quad-tree: it orders the rows of a block into zones. So the map draws zone bounds, which
exist under every policy, and block bounds, which are the cells of a quad-tree where there is one. It shows one
container, since a table's containers cover the same area at different times, and since reading 4,000 manifests for one
page would load the cluster.

## Speed

ADBC took 8.6 against 1.0 ms for a tiny result, and 1.64 against 0.56 s for 10 million rows, and nobody knew whose time
that was. `examples/replay_server.rs` answers with bytes that it encoded in advance, so it shows the driver's share.
The figures are from 8 cores of a busy 32-core AMD EPYC virtual machine.

The first result was that the replay server was as slow as the gateway, 571 against 631 ms, and I nearly took that for the
driver's floor. But the replay server used 400 ms of CPU, almost all in the kernel. The driver allows HTTP/2 frames of
16 KiB, and h2 writes and flushes each by itself: 30,000 system calls, each of which wakes the reader.

| Change | 10 million rows |
|---|---|
| Messages of 1,024, 4,096, 16,384 and 65,536 rows (replay) | 578, 437, 431 and 562 ms, so the scan's batches stay as they are |
| A 256 KiB write buffer that ignores h2's flushes, and is flushed when the connection has nothing more | Replay 571 to 260 ms; gateway 631 to 409 ms |

The rest is CPU time on shared cores: about 900 ms in the driver and 850 ms in the gateway, besides the nodes'.

Two flaws of the benchmark moved its baseline. The first client of each round paid for memory that the idle nodes had
released, so the order is now random. And more than 16 one-shot commands a second moved the other clients to relays, which
took Rust's tiny query from 0.8 to 3.7 ms and made ADBC seem to meet its target, so the command now reads its own table.

| Not built | Why |
|---|---|
| Writing gRPC frames straight from Arrow's buffers | All the gateway's copies in user space are 19% of its CPU time, and 6% of the total. |
| Several endpoints | The driver opens all at once but buffers only a few batches of each, so they overlap only if each is small. Their number would grow with the result, past the limit of calls per connection. |
| Starting the query in `GetFlightInfo` | It could hide one call, but makes a ticket valid on one gateway only. |
| Preparing from a cached schema | It would save a table read for each new text, and could describe a stale `*`. |

For a tiny result the driver's two calls, or four for a new text, exceed the 1 ms target against the replay server alone.
`TCP_NODELAY` was already set. The gateway now waits for the first batch, and sends a result that is then complete with
its headers and without a second task. That gain was within the noise.
