# Geography functions

## Problem

A radius or a polygon written as a function or a filter program prunes nothing, and the advisor cannot see which
region it asks for. Users would have to add the bounding box by hand, which is easy to get wrong at the antimeridian
and near a pole.

## Options

| Option | Outcome |
|---|---|
| Teach zone bounds, the quad-tree and the advisor about regions | Rejected: three implementations, for tighter pruning only in the corners of the bounding box. |
| Ranges, and the exact test in the client | Rejected: a local filter keeps `count(*)` and `LIMIT` from being pushed down. |
| Ranges, and the exact test as SQL arithmetic | Rejected: the scan has no trigonometry, and its limit of 4,096 nodes would allow a few hundred vertices. |
| Ranges, and a generated filter program | Rejected: compiling costs milliseconds, and an `OR` with a program prunes nothing. |
| Ranges, and one infallible scan operation | Chosen. The client calls the same code when the test is not pushed down. |

Calls are expanded before constants are bound, so the ranges get the column's own type. Rounding a bound to a `REAL`
is monotonic and cannot exclude a match. The test uses `libm`, so replicas on different machines agree.

`cos(90°)` is not 0 in floats, which would put the points of a pole at different distances by their longitude. The
scale of a parallel is computed as `sin(90° - |lat|)` instead.

A ring from longitude 170 to -170 is 20 degrees wide to most people and 340 in GeoJSON. It is refused.
