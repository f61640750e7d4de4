# Scaling to thousands of containers

## Problem

A table has 4,000 containers on 120 nodes, and may have 40,000 on 1,000. A query's cost then lies in the number of
containers that the client tests and the number of nodes that it asks, not in the rows that it reads.

The first three changes below came from reading the code against those counts, before any large run. Their gains have
not been measured one by one.

## 1. The container list in the client

A table version was a flat list of shared entries. Appends make a new version for almost every query, so each query
copied the list (two atomic operations per container) and tested every container's bounds.

Entries are now in shared chunks of 64 with merged bounds. A new version copies one pointer per chunk and the chunks
that changed, and a time window skips whole chunks. The chunks' change versions also replaced the table log's separate
index for deltas, so that a relay can compute deltas from a plain snapshot.

## 2. Lookups with no time bound

| Option | Nodes asked | Verdict |
|---|---|---|
| Bloom filters in the index blocks only | Nearly all, to cover every container | Cheap per container, but a request per node |
| Route appends by ranges of the key | Those of one stream | Region queries then read every stream. `--routing key` in the benchmark; not run yet. |
| Filters in the table log, or cached by clients | Those with a match | 4 bytes per key and container in every client, and in one Raft group |
| Summaries by ranges of containers | One per range, then those with a match | The first step still grows with the table |
| **Summaries by slices of the key hash** | One, then those with a match | Chosen |

A key's bits are in one word of a filter, at an index that rises with its hash. So a slice of the hashes is a byte range
of every filter, whatever its size, and a summary is built from bytes that the nodes have already verified. Only
sealed containers are summarized: their rows are final, so no version or invalidation is needed.

At 16 bits per key, 0.4% false positives would send each lookup to 16 needless containers of 4,000, and 160 of 40,000.
Filters now have 32 bits per key.

Open containers are always asked, so the number of write streams is a floor on a lookup's fan-out.

## 3. Version reads

Any node as a relay, chosen at random, batches nothing: at 50,000 queries a second and 1,000 relays, each relay has
one request at a time, and the leader's load is unchanged. Relays must be few and paced. Pacing everyone would limit a
lone, fast client to 250 queries a second, so the leader serves 32 connections itself and redirects only the rest.

## 4. Routing keys

Hashing 16 region names onto 16 streams leaves about six streams empty and puts distant regions together. A routing key
that is a stream's number now selects that stream.

## First run: 12 machines

Commit `63ab22f` (less the SQL and text-file changes just before it). Twelve one-core virtual machines with 4 GiB, two
eight-core load generators, 200 clients, TLS, a 2 ms round trip. A userspace tunnel carries all traffic and takes about
half of a busy node's core. `restow-bench scale` with its default data: 1.13 billion rows, 3,978 containers, 16 region
streams, about 6 GB per node. One run; all 26,408 answers were right.

| Step | Result |
|---|---|
| Load | 383 s |
| Arrival order, 48 concurrent queries, 264,000 rows appended a second | 6 to 9 queries/s. A lookup scans 1.1 billion rows in 16 s or more. |
| The same, after about 6 minutes of self-organization | 68 queries/s. A lookup scans 2.6 million rows; a region query still scans 2.2 million. |
| `restow organize --jobs 8` on both generators | 533 s, at about 1.5 of their 8 cores |
| Then 100 concurrent queries, 26,400 rows appended a second | 388 queries/s, p99 1.2 s, 12.6 ms of node CPU each. A region query scans 125,000 rows for 2,959, and a lookup 300,000 for 243. |

No node stood out: the table log's leader used 0.41 cores against a median of 0.40.

What this shows, in the order to fix it:

1. **Slow queries earn a layout slowly.** A container is indexed after about 275 lookups and cut after 500 region
   queries. At 7 queries a second, the newest containers are replaced before they earn a cut, so no layout is learned.
   Evidence should be pooled across containers with the same predicates.
2. **`restow organize` waits on the network.** Eight jobs kept under two cores busy, and the nodes were half idle.
3. **Rows scanned are 40 times rows matched** after organizing. The newest containers were cut by `shipment_id` first,
   and had seen only 16 to 104 queries. Why the others scan so much was not examined.
4. **Node CPU per query is nine times that of the 30-container benchmark.** It was not profiled.

## Known, and not yet done

- Every node that leads a container keeps a whole table snapshot, only to learn the schema, the layout and one entry.
  At 40,000 containers and 1,000 nodes the leader would send about 14 GB of them. Nodes need a read of one entry.
- A one-shot client downloads the whole container list. The relay should prune for it.
- The table log keeps 24 bytes per publication in memory and in every checkpoint.
- Connections are never closed when idle.
