# Joins, `unnest` and groupings copied a wide value to a whole batch

**Found by** a model that had not written the code, testing the fixes of 601 to 605. The model that fixed it found the other inputs below.

**Symptom.** A join of one value of 200 KB with 8,000 rows took a gateway of 512 MiB past its limit in one call.

**Cause.** DataFusion's operators fill batches of 8,192 rows whatever their width, and reserve nothing for them.

**Fix.** `general/bounded/batches` wraps those operators.

| Operator | Now |
|---|---|
| Join | Each partition runs as six, with batches of 8,192 rows down to one, on one shared build side. A probe batch goes to the one that suits its widest row and the build side's. |
| `unnest` | Its input is sliced by the size of its output, and one row's lists are split. A nested `unnest` of one row is charged. |
| Grouping sets, many aggregates | The input is sliced by the bytes that the groups will store. One row is charged. |
| Filter, repartition, projection | Batches are coalesced or sliced by bytes. |
| A window that collects its input | It fails before a copy that the gateway has no room for. |

The same mistake was in six more places. A join became a lookup in the scan, and a scan copied a large constant; neither is pushed down above
4 KiB now. A subquery's value, a result row of many equal columns, and a pattern for each row of `SIMILAR TO` are charged.
`arrow_cast` to a huge `FixedSizeBinary` is rejected before planning. The merge of pushed-down groups spilled only at 1 GiB, and now does at a
quarter of the query's limit.

**Designs not built.** Charging 8,192 copies of the widest row would reject a join of a table with one long value. Choosing the batch size from
the first rows misses a later wide one, and an outer join cannot be restarted.

**Tests.** tests/test_wide_rows.py, and the tests of `unnest` and of patterns in tests/test_gateway_limits.py.

**Cost.** Not measured. One very wide row on the build side makes the whole join use short batches.
