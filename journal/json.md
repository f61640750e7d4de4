# JSON and array columns

## Problem

A sensor's JSON or a list of tags could only be searched as text, and a `JSON` column accepted anything. The aim is DuckDB's time for filters and
aggregates on their contents.

## Storage

| Option | Verdict |
|---|---|
| New column types, with offsets and child chunks in the block format | Not built. Every encoder, index, digest, sorter and tail would need them. An encoding of binary values gives the same child chunks; see below. |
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

## Speed

At first, 7 of 10 queries took 1.5 to 6.6 times DuckDB's CPU time. `bench/compare_nested.py` now has 24, with wide and deep documents, a rare field,
long arrays and each form of `unnest`.

| Change | Why this way |
|---|---|
| **A search without parsing** (`json_search.rs`) | A `JSON` value was validated when it was appended. Bit masks of quotes, backslashes and brackets give the depth of each candidate name, 64 bytes at a time. A substring search was rejected, since it still needs the depth, and a name can be spelled with escapes. The planner chooses it only where it has traced the type, and `TEXT` keeps the parser. |
| **Elements in chunks of their own** (`encoding/arrays.rs`) | It is an encoding of binary values, so nothing else in a block changed. The encoder finds the element type by trying seven on a sample, because rewrites and partitions write blocks without a schema. A wrong guess costs only speed. |
| **Lists and codes as the input of functions** (`function_input.rs`) | A column that is read only as an array never takes its stored form. Its strings stay codes into their dictionary, and `array_length` decodes no element. |
| **One evaluation for each dictionary entry** | It serves any function or pattern on one string column. If an entry fails, the rows are evaluated instead, since no selected row need have it. |
| **Kernels for an element, the length, extremes and searches** | DataFusion's branch or allocate for each row. A test compares both on every type. |
| **`unnest` in a scan's aggregation** | Groups are ordered by `_row_id` and the element's index, as they are in the client. |
| **`FROM t, unnest(tags)` without a join** | As any lateral subquery, it was joined with the distinct arrays of a second scan. |

CPU ms of the client and three nodes for 2 million rows, on a saturated machine, where a figure varies by a fifth. Step 1 has the search, the element
chunks, the kernels, the dictionary entries and `unnest` in scans. Step 2 adds the codes of elements, lengths without elements, batches of one zone, and
`unnest` in `FROM`. It also reads the last block of a document in place, and decompresses long strings without an offset for each code. The changes of a step
were not built separately, so the last column names those that a query uses.

| Query | Before | Step 1 | Step 2 | DuckDB | Changes |
|---|---|---|---|---|---|
| JSON filter | 729 | 455 | 326 | 382 | Search |
| JSON grouping | 1,399 | 617 | 450 | 719 | Search; documents are no longer interned as inputs of the key |
| Repeated JSON | 249 | 27 | 26 | 192 | Dictionary entries |
| Wide JSON | 722 | 402 | 226 | 296 | Search |
| Five fields | 2,071 | 795 | 518 | 1,695 | Search |
| Tag filter | 108 | 48 | 30 | 34 | Chunks, kernel; codes |
| Tag grouping | 25 | 80 | 29 | 59 | Step 1 lost the dictionary of whole arrays, and codes made up for it. |
| Label filter | 237 | 125 | 76 | 61 | Chunks, kernel; codes |
| Array length | 59 | 30 | 14 | 15 | Chunks, kernel; lengths only |
| Element | 198 | 76 | 43 | 34 | Chunks, kernel; no second check of the offsets |
| Array maximum | 263 | 65 | 45 | 77 | Chunks, kernel |
| `unnest` | 4.1 times DuckDB | 62 | 20 | 96 | In the scan; codes |
| Joined `unnest` | Not measured | 6,113 | 159 | 235 | No join |

After step 2, the label filter still compared strings for two fifths of its time: a short last chunk of elements has no dictionary, and its whole zone
lost the codes. Such a chunk now adds its values to the entries, which took the ratio from 1.25 to 0.55, though on another machine.
[The ratios after step 2](earlier-figures.md#json-and-arrays-before-the-decoding-of-parts) are below 1 in every run, except that of one element of short arrays, which is a tie.

Where the time went after step 1:

| Query | Search or kernel | Decoding | Page faults | Copies and offsets |
|---|---|---|---|---|
| JSON filter | 25% | 16% | 11% | 14% |
| Wide JSON | 13% | 20% | 38% | 1% |
| Tag filter | 42% | 11% | | 11% |

## Parts of arrays

`max(readings[n])` decoded all 8 elements of each row to read one. A function now tells the scan which constant subscripts and lengths it reads. If a column is read in no other way, and in at most
8 parts, the scan decodes only those, into a struct with a column for each. That replaced the lists of `Null` elements that served `array_length`. Strings with a dictionary still decode all their
codes, since a function then runs once for each entry. Keeping a prefix of each array would have left the functions unchanged, but gains nothing for `samples[100]`.

The lengths were at first read without a check of the chunk's element type, which the encoder infers from the bytes. Arrays of booleans or small integers also parse as strings or as wider
numbers, so `array_length` in a scan gave 1 for an empty `BOOLEAN[]`, or half of an even length. A model that had not written the code found that by comparing random queries with DuckDB; the
existing tests' elements fit only their own type. Such a chunk is now decoded whole. `test_lengths_are_exact_if_the_stored_bytes_fit_another_type` failed in four of its six cases before.

Eleven new queries were then written without a look at the code that they use. The table has the ratio of CPU time to DuckDB's with parts alone, for 1.5 to 2 million rows on a saturated machine, one figure for each run.

| Query | Ratio | Later change |
|---|---|---|
| `readings[n]`, the old query | 0.96, 1.26; 0.51, 0.56 with the column cached | Codes at indexes are read by vector gathers; the scalar loop was the largest function, with 12 to 19% |
| From the end; two elements; out of range | 0.46; 0.73; 0.72 | |
| Elements of strings, without and with a dictionary | 0.36; 0.44 | |
| `list_position` | 0.79 | |
| Element 100 of 128 | 0.98, 1.87 | The gathers |
| An element under `CASE` | 1.20, 1.35 | A part is returned for all rows, without selecting the branch's |
| A subscript for each row | 1.10 | Its kernel has no branch |
| `ORDER BY readings[n] LIMIT 10` | 2.05 | A top-k scan evaluates a computed first key by itself, and decodes only the rows within its bound |
| `list_max(readings[n:8])` | 2.18 | Slices run on the nodes, with a kernel for constant bounds; the client used to evaluate them |

The next section times the later changes together. The first queries of a column also pay for what DuckDB's do not: a node reads and verifies
a chunk three times before it caches it, and three replicas share the six rounds. Reading, checksums and page faults took over 30% of the nodes' time in the run with 1.26 and 1.87. A checksum covers a whole chunk, so that
part does not shrink with the number of decoded elements.

## All queries on cores of their own

`bench/compare_nested.py --rows 3000000` ran three times at commit `23305401`, on 8 cores of a 32-core AMD EPYC. Other benchmarks used 18 of its other cores for part of that time. CPU times are the script's,
with 4 threads for DuckDB. For wall times, a timer was added around each query, and a second DuckDB with 8 threads ran it too.

| Query | CPU time over DuckDB's | Wall time over DuckDB's | Restow's median ms: CPU; wall |
|---|---|---|---|
| JSON filter | 0.78, 0.81, 0.84 | 0.75, 0.68, 0.77 | 499; 80 |
| JSON path | 0.53, 0.53, 0.59 | 0.56, 0.52, 0.51 | 613; 94 |
| JSON grouping | 0.52, 0.61, 0.64 | 0.52, 0.58, 0.50 | 826; 133 |
| repeated JSON | 0.08, 0.08, 0.08 | 0.12, 0.10, 0.10 | 25; 6 |
| wide JSON | 0.49, 0.60, 0.60 | 0.37, 0.42, 0.58 | 334; 96 |
| five fields | 0.34, 0.38, 0.36 | 0.19, 0.24, 0.27 | 865; 194 |
| rare field | 0.54, 0.53, 0.50 | 0.36, 0.38, 0.57 | 266; 87 |
| deep JSON | 0.46, 0.60, 0.48 | 0.46, 0.67, 0.45 | 191; 75 |
| JSON element | 0.41, 0.55, 0.61 | 0.41, 0.59, 0.74 | 199; 80 |
| tag filter | 0.49, 0.67, 0.62 | 0.82, 0.89, 0.71 | 32; 10 |
| tag list | 0.09, 0.08, 0.07 | 0.17, 0.16, 0.14 | 30; 10 |
| tag grouping | 0.40, 0.44, 0.40 | 0.70, 0.65, 0.60 | 41; 12 |
| label filter | 0.52, 0.45, 0.47 | 0.65, 0.64, 0.66 | 42; 11 |
| key in array | 0.59, 0.60, 0.59 | 0.68, 0.73, 0.73 | 117; 27 |
| code filter | 0.65, 0.61, 0.66 | 0.87, 0.82, 0.80 | 44; 12 |
| array length | 0.65, 0.63, 0.59 | 0.92, 0.78, 0.80 | 16; 5 |
| element | 0.61, 0.59, 0.67 | 0.74, 0.83, 0.83 | 30; 10 |
| last element | 0.40, 0.41, 0.47 | 0.60, 0.61, 0.72 | 29; 10 |
| two elements | 0.48, 0.55, 0.49 | 0.58, 0.71, 0.61 | 38; 12 |
| guarded element | 0.82, 0.85, 0.81 | **1.04**, **1.19**, **1.10** | 33; 11 |
| absent element | 0.23, 0.25, 0.26 | 0.43, 0.50, 0.50 | 20; 8 |
| far element | **1.05**, 0.62, 0.70 | **1.55**, **1.05**, **1.37** | 53; 34 |
| element by row | 0.74, 0.70, 0.80 | 0.92, 0.96, **1.03** | 45; 13 |
| key element | 0.30, 0.31, 0.39 | 0.38, 0.44, 0.50 | 65; 16 |
| label element | 0.37, 0.41, 0.40 | 0.60, 0.51, 0.60 | 70; 18 |
| top elements | 0.39, 0.51, 0.49 | 0.78, 0.68, 0.67 | 32; 9 |
| slice | 0.41, 0.47, 0.43 | 0.61, 0.51, 0.56 | 96; 23 |
| array position | **1.02**, **1.22**, 0.93 | **1.05**, **1.10**, **1.04** | 85; 18 |
| array maximum | 0.52, 0.55, 0.50 | 0.62, 0.59, 0.63 | 70; 16 |
| long arrays | 0.36, 0.25, 0.22 | 0.48, 0.38, 0.39 | 77; 47 |
| unnest | 0.16, 0.17, 0.17 | 0.78, 0.55, 0.77 | 26; 19 |
| joined unnest | 0.37, 0.37, 0.34 | 0.52, 0.46, 0.47 | 139; 30 |
| array sum | 0.53, 0.55, 0.53 | 0.67, 0.66, 0.66 | 80; 18 |
| any element | 0.08, 0.07, 0.07 | 0.11, 0.11, 0.13 | 326; 78 |
| unnest numbers | 0.35, 0.43, 0.38 | 0.52, 0.59, 0.64 | 68; 18 |

The aim of at most DuckDB's time holds in every run for 33 queries by CPU time, and for 31 by wall time. It **is missed** for the others. Against DuckDB with 4 threads, only `far element` has a median wall time above 1, at 1.05.
These runs were not profiled, so the figures show only this much of what stands in the way:

| Query | Obstacle |
|---|---|
| `array position` | It takes twice the CPU time of `code filter`, which searches the same column, and is a tie with DuckDB. |
| `far element` | It keeps 1.6 of the 8 cores busy, as does `long arrays` on the same 375,000 rows. Each chunk is also read and verified whole for one element of 128. |
| `guarded element`, `element by row` | They take less CPU time than DuckDB, but keep only 3.0 and 3.5 cores busy during their 11 and 13 ms. |

## Next

- A zone of wide documents decodes to several megabytes of fresh memory. Slices of a zone would stay in the cache.
- One pass for several fields was not built, since five searches already take a third of DuckDB's time.
