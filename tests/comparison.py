"""Compares query results by value or by bits."""

import math
from decimal import Decimal

import pyarrow as pa

NANOSECONDS_PER_UNIT = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
# The other engine's float sums depend on the order of its rows.
TOLERANCE = 1e-9


def list_values(column: pa.ChunkedArray) -> list:
    if not pa.types.is_timestamp(column.type):
        return column.to_pylist()
    scale = NANOSECONDS_PER_UNIT[column.type.unit]
    return [None if count is None else count * scale for count in column.cast(pa.int64()).to_pylist()]


def get_sort_key(row: tuple) -> list:
    return [(2,) if value is None else (1,) if value != value else (0, value) for value in row]


def is_same_value(actual, expected) -> bool:
    if isinstance(actual, float) and isinstance(expected, float | int | Decimal):
        is_close = math.isclose(actual, expected, rel_tol=TOLERANCE, abs_tol=TOLERANCE)
        return is_close or (math.isnan(actual) and math.isnan(expected))
    if isinstance(actual, list) and isinstance(expected, list):
        return len(actual) == len(expected) and all(map(is_same_value, actual, expected))
    return actual == expected


def assert_same_values(actual: pa.Table, expected: pa.Table, context: str, is_ordered: bool = True):
    """Ignores names and types, which differ between engines."""
    assert actual.shape == expected.shape, context
    tables = [list(zip(*map(list_values, table.columns), strict=True)) for table in (actual, expected)]
    if not is_ordered:
        tables = [sorted(rows, key=get_sort_key) for rows in tables]
    for index, (actual_row, expected_row) in enumerate(zip(*tables, strict=True)):
        if actual_row != expected_row:
            message = f"{context}: row {index} is {actual_row}, expected {expected_row}"
            assert all(map(is_same_value, actual_row, expected_row)), message


def convert_to_bits(table: pa.Table) -> pa.Table:
    """Replaces floats by their bits, so that equality tells -0.0 from 0.0 and one NaN from another."""
    bit_types = {pa.float32(): pa.uint32(), pa.float64(): pa.uint64()}

    def convert_column(column):
        if pa.types.is_list(column.type):
            return pa.array(map(repr, column.to_pylist()), pa.string())
        return column.combine_chunks().view(bit_types[column.type]) if column.type in bit_types else column

    return pa.table(list(map(convert_column, table.columns)), table.column_names)


def assert_same_bits(actual: pa.Table, expected: pa.Table, context: str):
    assert actual.schema == expected.schema, context
    assert_same_values(convert_to_bits(actual), convert_to_bits(expected), context)
