# JSON and array columns

## Problem

A sensor's JSON or a list of tags could only be searched as text, and a `JSON` column accepted anything. The aim is DuckDB's time for filters and
aggregates on their contents.

## Storage

| Option | Verdict |
|---|---|
| New column types, with offsets and child chunks in the block format | Not built. It is the fastest for numbers, but every encoder, index, digest, sorter and tail would need them. |
| Arrays as JSON text | Not built. A forced recovery would keep them readable, but every element would be parsed. |
| **A logical type over a string or binary column** | Chosen. Blocks, scans, indexes and rewrites did not change. Appends encode, and SQL decodes where a scan returns the column or a function on a node reads it. |

Stored bytes do not compare as arrays do, so no scan may group, sort or compare them. The converter of expressions refuses a bare array column, and
only a projection, `count` and a function's argument take its stored value.

Inside a plan, JSON is plain text. `json_outputs.rs` traces which outputs are JSON before optimization, since that removes the cast of JSON to `TEXT`.

The new field of `Column` broke two stored forms that are no Raft records, which the upgrade tests found. The checksum of `backup.json` is that of its postcard
bytes, so it is now computed in the format that wrote the file. An export's checkpoint is read in its own format too.

## Parser

Finding one field of a document of 130 bytes and validating the rest, in a release build, twice each:

| Parser | CPU ns |
|---|---|
| serde_json, with one visitor and raw values | 338, 347 |
| sonic-rs, built for any x86-64 | 490, 480 |
| **jiter** | 220, 220 |

Its limit of 200 levels became the stated one. A search does not stop at the first match: `TEXT` is not validated, and PostgreSQL takes the last of two equal
names. datafusion-functions-json 0.55 needs DataFusion 55. `@>` on JSON is not built, since its work is the product of two lengths.

## Cost

`bench/compare_nested.py --rows 3000000`: CPU ms of the client and three nodes, against DuckDB 2.0.1. Each is the median of five queries with different constants, in
one run of a release build, on a saturated machine. All answers were equal.

| Query | Restow | DuckDB | Ratio |
|---|---|---|---|
| Filter on a field | 1,287 | 593 | 2.2 |
| Filter on a nested field | 1,216 | 817 | 1.5 |
| Group by one field, and aggregate another | 1,898 | 975 | 1.9 |
| `array_has` of 9 tags | 148 | 44 | 3.3 |
| `array_has_any` | 187 | 331 | 0.6 |
| Group by `tags[1]` | 29 | 71 | 0.4 |
| `array_has` of a million keys | 146 | 182 | 0.8 |
| `max(readings[n])` of 8 doubles | 267 | 40 | 6.6 |
| `list_max(readings)` in a filter | 364 | 103 | 3.5 |
| Group by `unnest(tags)` | 501 | 124 | 4.1 |

Seven of ten miss the aim. None has been profiled.

## Next

- Evaluate a filter once for each entry of a chunk's dictionary, as a group key already is. That is probably why `tags[1]` is five times as fast as `array_has`.
- A JSON filter takes 430 ns a row, of which the parser explains about half. A validated `JSON` column needs no validation when it is read, and several
  fields of one document could share a pass.
- Arrays of numbers go through the string compressor. They need child chunks with the encodings of numbers.
- `unnest` receives decoded rows, in the client or in an exchange.
