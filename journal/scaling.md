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

## Known, and not yet done

- Every node that leads a container keeps a whole table snapshot, only to learn the schema, the layout and one entry.
  At 40,000 containers and 1,000 nodes the leader would send about 14 GB of them. Nodes need a read of one entry.
- A one-shot client downloads the whole container list. The relay should prune for it.
- The table log keeps 24 bytes per publication in memory and in every checkpoint.
- Connections are never closed when idle.
