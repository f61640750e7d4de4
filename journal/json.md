# JSON

## Problem

A sensor's JSON or a list of tags could only be searched as text.

## Decisions

| Question | Choice | Why |
|---|---|---|
| datafusion-functions-json | Not used | 0.55.6 needs DataFusion 55, and we have 56. |
| Parser | serde_json, which skips each value and reports its offset | It allocates no tree and does not recurse, so a node can bound the work by the length of the text. |
| Stop at the first matching field? | No | Text is not validated when it is stored, so a truncated document would give a value. PostgreSQL also takes the last of two equal names. |
| `@>` | Not built | Its work is the product of two lengths. `jsonb_exists` covers tags. |

## Cost

A filter on one field of a million documents of 130 bytes took 2.5 to 2.7 s of CPU time in a development build, and 0.25 to 0.3 s in DuckDB. A grouping
by one field with a sum of another took 4.6 to 4.9 s, and 0.4 to 0.6 s. A release build has not been measured. Each operator parses its document again, with
a new deserializer for each member.

## Next

There is no stored type for JSON or for arrays, so invalid JSON is found when it is read. A JSON type needs a flag on the column, which the table
log, partition layouts, backups and exports all store, and validation in the client's conversion. Arrays need offsets in the block format.
