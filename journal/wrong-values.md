# Wrong values under default settings

| Symptom | Cause | Fix, and what lost |
|---|---|---|
| Local times an hour off in 15 zones | The latest chrono-tz, which Arrow used, has the rules of 2025. | Arrow's feature `jiff`, whose bundled database is 2026f. A patched chrono-tz was the first plan, and would have been ours to maintain. The host's zone files would differ between nodes. A test compares four years of every zone with the latest `tzdata` package. |
| Monthly `date_bin` in UTC; an origin in year 1 rejected | DataFusion's function, and an origin cast to nanoseconds | `BinTime` adds months in the column's zone. That alone did not give local months for a CSV file, because `--time-zone` created a column in UTC. It now creates one in that zone. |
| A missing text of a pandas row stored as `'NaN'` | pandas marks it with the float NaN, and a row is a plain tuple. | A bound NaN is null where it meets an insertion into, a cast to, or a concatenation as a type without NaN. Making every NaN null would have broken queries for stored NaN. Other text functions still get the float. |
| The retry of an append to a missing table lost rows | The first batch was read before the table was looked up. | Any input but a table in memory first checks the table and the options, for one more round trip. Rights and columns are still checked after the first read. |
| `AttributeError` while another thread imports pandas | `sys.modules` holds the module before it has its classes. | `getattr` with a default |
| `NOT within_radius` kept a row with a null longitude | The bounding box gave `NULL AND FALSE`. | Each range is true if the other coordinate is null. Conditions of filters and joins keep the plain ranges, which prune and which the advisor sees. |
| `verify` passed on cached pages | Only the scrubber evicted them. | Blocks of containers and partitions, and the segments of table logs, are evicted before they are read. |

Three quadratic cases went with these. The tests run each on a million rows; their times were not recorded.

- A row `NOT IN` a subquery searched all pairs for an unknown comparison. Two hash joins on "has a null" now find those pairs. It is still
  quadratic in the rows that have nulls.
- `> ALL` over text, and `= ALL` over any ordered type, now use the subquery's extremes. Text beside another type cannot, since it is converted.
- `lead(... IGNORE NULLS)` searched a partition's trailing nulls for each row. Its range now ends at the last value.

`(n % 500, n) IN (SELECT ...)` is still rejected, because the planner accepts only a tuple that starts with a name or a literal. Writing it as
`struct(...)` failed: the planner then requires a subquery of one column.
