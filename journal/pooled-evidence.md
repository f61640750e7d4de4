# Converging on many containers

## Problem

Each container had to waste its own rewrite's worth of scan time. On 4,000 containers and 120 machines, a region query
still scanned 215,000 rows for 3,000 after four minutes, and a lookup 730,000. On 100 million rows in 30 containers,
the coldest third had not repaid its rewrite after 220 s on loaded cores.

## Whose evidence counts

| Option | Outcome |
|---|---|
| A lower threshold for every container | Not built. It loses on any short workload, and the coldest container still needs its own queries. |
| Apply the learned layout to every container | Not built. It rewrites data that nobody reads, and a manifest does not show whether a block is in the layout already. |
| An account of the table's waste, which rewrites draw on | Not built. The waste ends once the busy containers are organized, so the last container waits as long as before. Crediting the savings needs a baseline, and the account would be a write to the table log. |
| **A container counts as having had the table's mean number of queries** | Chosen. Replaying those queries on the container itself gives the baseline. The changes cost at most what the table's queries would have wasted without any change. |

A node's containers are a sample of the table's, so each node computes the mean from its own pages, and nothing is
replicated. Queries are grouped by their tested columns, with exact sums and 32 examples each. One weighted sample would
not do: a lookup reaches 300 times as many containers as a region query, and would take every slot.

An example from another container usually misses this one, in time or in space. Dropping the tests that miss would turn
boxes into strips, so a numeric window is moved into the container's bounds with its width.

A wrong guess: I took "few bytes replaced lately" to mean "no organizer has been here". A leader's merges also replace
bytes, so a table loaded in small appends would not have pooled anything for 30 minutes. Nodes now count the rows that
organizers report.

## What else was in the way

`restow-bench scale` on 4 local nodes: 40 million rows in 358 containers, 4 streams, 8 concurrent queries, 8 cores.

| Step | Converged after | Rows per region query | Per lookup |
|---|---|---|---|
| Arrival order | | 1,150,000 | 39,000,000 |
| Pooled evidence | 25 s | 92,000 | 400,000 |
| Also cuts without the indexed lookups, space by age, and earlier merges | 30 s | 33,000 | 48,000 |

The second row was fast and wrong: 301 of 350 rewrites were cut by the key as well. A lookup was left out of the cuts only
if an index made it 32 times cheaper than a scan, which no index does in a container of 100,000 rows. The advisor now
simulates the cuts for each subset of the keys, and takes the best.

I suspected the cuts of overfitting, and measured them alone, on one day of 3.3 million rows:

| Queries, and rows matched | Trained on 8 queries | On 200 | On 200, and tested on other regions |
|---|---|---|---|
| The main job's regions, 1,915 | 11,726 | 8,549 | 10,295 |
| Boxes of 0.3°, 879 | 4,089 | 4,191 | 4,987 |
| Boxes of 2° and one hour, 1,146 | 6,939 | 6,598 | 7,356 |

Few queries cost at most 37%, and the table's examples now make up for them. The algorithm was left as it was.

## The order of changes

With pooled evidence, every container repays a rewrite at about the same time, and rewriting is the bottleneck. In the
first run, lookups scanned the last containers whole for 55 s, behind rewrites of ten times an index's cost. An index
that returns twice as much for its cost now goes first, and the container queues again.

On string keys that rule first failed. The best indexes for the arrival order included a covering one on the column of
the cuts, which cost as much as the rewrite that then discarded it: 8 such commits, and a container without any index after
74 s. Such an index is no longer considered.

## Round trips and rivals

A review made about 20 round trips per block, while it held its job's only permit. Selected blocks are now fetched whole,
once, for both the simulation and the rewrite, and the permit covers only computing. I did not measure that alone, or on a
network with latency.

A node used to offer a container again after one second, whatever its last reviewer was doing. A review is now a lease, and
all clients of a process share one limit, so that 600 of them cannot open more uploads than the cores can finish.

## Reviews that find nothing

At 9,500 queries a second, an organized container accumulates a rewrite's worth of scan time within a minute. It was then
read and simulated again, which took one to two of the client's cores. Scans within 3 times the matches and a zone now count
as no waste, on the node and in the replay.

## Index space

| Option | Outcome |
|---|---|
| First come, first served, a quarter of the free space each | The earlier rule. Containers that decide at once all see the same free space, and old containers never return any. |
| Rank containers by measured lookups | Not built. It needs every container's record in one place. |
| **By age, with an exemption for containers that lookups prefer** | Chosen. A container takes what would be left if every newer one took as much, which needs only the sizes in the table log. |

Two corrections came from runs. Every old container still needs a secondary index, which is 20% of a small one, so that is set
aside first. And cuts shrank the data of one schema by a fifth, and the budget with it, so that indexes ended at 51.6%. The newest
sealed container's bytes per row now predict that.

The covering index of the main job takes 8.6 bytes per row, against 16.6 of data. Its source columns are 0.6 of that, so
dropping them would not bring it under the budget's margin.

## The cost of a rewrite

Choosing the cuts takes 65 ns of about 800 per row, and a covering index 500 to 900 more. The profile is flat: fresh pages 19%,
copying 7%, the choice of float exponents 6%, and sorting the moves 5%. Only the last was removed. Each output block still
decodes its rows from every input zone. Several threads per container were not built: with pooled evidence there are always
more containers waiting than threads.

## What remains

- **The layout made by hand is still about a tenth faster** on the main job, although it scans twice the rows. A zone now costs
  about as much as a thousand values, so zones of 1,024 rows meet the bound on rows scanned and gain no time. Aggregates over a week, which
  read the most zones, take 16 to 27% more CPU time. I did not separate that from the cost of the runs of new rows.
- **A short flipping workload on string keys cost 1.56 times as much** as without organizing, and 0.75 times when it ran four times as long. Five
  changes added 41 CPU seconds, about 2,500 ns per row, where the model expects 600 to 1,300. Writes should be timed as scans are.
- **`survey` rewrites 3.79 times what it appends**, 3.12 of that in merges. Its random values gain nothing from order, and its covering
  index is half the data. The cuts already put each key in one zone, so a secondary index would do, but the model does not see that.
- A covering index on the column of the later cuts is still built on a few hot containers of that schema, when no rewrite is predicted
  to beat it by a quarter.
- The herd of 600 clients that once wasted 18.7% on starved cores wasted nothing in three starved runs with leases and the limit per process.
  I did not reproduce the old waste, so its cause is unconfirmed.
- The `steady` scenario ends its warm-up after one period without a commit, which is too short where a rewrite of strings takes longer. The run
  on `clicks` therefore counted the first rewrite of 9 containers, and gave 6.95 where merges alone gave 1.99.
