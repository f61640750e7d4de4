# Storing a result without the client

## Problem

The rows of `INSERT ... SELECT` and `CREATE TABLE ... AS` were downloaded, encoded and uploaded by one client.

## Options

| Option | Outcome |
|---|---|
| Each node appends to a container of its own, and one entry of the table log publishes all | Not built. It would scale further, but needs a new kind of commit, with its own ids and recovery. |
| The last stage encodes blocks, and the container's leader copies them from the nodes | Chosen. The commit, its id and its digest are those of any append, so a retry commits at most once (I6). |

The leader validates a copied block like an uploaded one (I5). A block exists only on the node that encoded it, so the statement runs again if that node is lost, and
after two losses through the client.

## Result

`CREATE TABLE ... AS` of 20 million rows, on 6 nodes that share 8 cores:

| Path | Wall time | CPU time | The client received |
|---|---|---|---|
| Through the client | 1.43 s | 9.5 s | 339 MB |
| On the nodes | 1.05 s | 6.9 s | No rows |

A cluster test kills a node while its blocks are copied, and the fault harness runs such inserts with `--changing-rows`.

## Limits

One container's replicas write all blocks, so the rate does not grow with the cluster. In a transaction, or with a `LIMIT`, the rows pass through the client.
