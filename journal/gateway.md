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
