# Exact sums

## Problem

Layout must never show in an answer (I7). A plain float sum depends on the order of its terms, and so on
blocks, pages and stripes. An integer sum must not overflow midway in one order and succeed in another. The
exact versions should cost little beside decoding, which takes about 0.45 ns per value (`max` in the benchmark
of journal/scan-engine.md).

## Floats

Every finite `f64` is an integer multiple of 2^-1074, so the sum is an integer that is rounded once.

| Option | Outcome |
|---|---|
| Compensated (Kahan) summation | Not built: still depends on order |
| A list of non-overlapping partials | Exact unless a partial overflows, with a loop per term. The tests' model uses it, as an independent check |
| One 2,240-bit integer per group | Exact, but 280 bytes per group. Kept only as the overflow of the next option |
| A 128-bit window over 64 exponents, with that overflow | 2.5 ns per row. I had guessed 1 ns; each term pays a variable 128-bit shift and a checked add |
| Splitting a batch before the window | 0.55 ns per row, decoding included. Chosen |

The split finds the batch's greatest exponent, then rounds each value to a high and a low part of 40 bits by
adding and subtracting a constant. Up to 8,192 such parts add without rounding, so plain vector additions are
exact, and only two terms per group reach the window. If any value has bits below both parts, or is not finite,
the batch takes the window path. Both paths are exact, so the choice cannot show.

| 4,194,304 rows, run side by side | Window only | With the split |
|---|---|---|
| One sum | 10.5 to 10.7 ms | 2.3 ms |
| Count and sum in 4 groups | 18.3 to 18.8 ms | 15.1 to 15.4 ms |

Grouped sums gain little, because the scatter into groups is scalar, and assigning and counting groups cost more
than the sum.

The low part lies about 40 exponents under the high part, outside the window, so each batch would have moved the
window twice and allocated the overflow. A term whose bits under the window are zero is now shifted into it.

## Integers and decimals

Each group has a 256-bit sum, which 2^64 values of 128 bits cannot overflow. Only the final result is checked
against its type, and the query fails if it does not fit. DataFusion's own `sum` wraps instead.

## Consequences

- `avg` is the rounded sum divided by the count. It is the same under every layout, but rounded twice, and it is
  infinite if the sum overflows `f64`.
- A sum of zeros is 0.0 whatever their signs, and every NaN result is one NaN. Group keys, `min` and `max` are
  canonical too, because otherwise the first row scanned would choose the bits.
