"""Converts the objects of pandas and Polars to Arrow, unless that would change a value."""

from collections.abc import Mapping
from datetime import date, time, timedelta
from typing import Any

import pyarrow as pa

from restow.errors import InvalidInputError


def convert_pandas_frame(frame: Any) -> pa.Table:
    has_named_index = any(name is not None for name in frame.index.names)
    if not has_named_index:
        check_unnamed_index(frame)
    try:
        table = pa.Table.from_pandas(frame, preserve_index=has_named_index)
    except (pa.ArrowException, ValueError) as error:
        raise InvalidInputError(f"cannot convert the DataFrame to Arrow: {error}") from error
    sources = [column for _, column in frame.items()]
    if has_named_index:
        sources += map(frame.index.get_level_values, range(frame.index.nlevels))
    for name, source, column in zip(table.column_names, sources, table.columns, strict=True):
        check_pandas_column(name, source, column)
    return table


def check_unnamed_index(frame: Any) -> None:
    """Only row numbers, as left by a filter, and a copy of a column may be left out."""
    for level in map(frame.index.get_level_values, range(frame.index.nlevels)):
        # An outer merge leaves its row numbers as floats, with NaN for the rows of the other side.
        values = level.dropna()
        if len(values) == 0 or values.inferred_type == "integer":
            continue
        if values.inferred_type == "floating" and (values.to_numpy("float64") % 1 == 0).all():
            continue
        if not any(level.array.equals(column.array) for _, column in frame.items()):
            raise InvalidInputError(
                f"the DataFrame has an unnamed index of the type {level.dtype}, which would be lost; "
                "store it with rename_axis('name'), or discard it with reset_index(drop=True)"
            )


def convert_pandas_series(series: Any) -> pa.ChunkedArray:
    try:
        column = pa.chunked_array(series)
    except (pa.ArrowException, ValueError) as error:
        raise InvalidInputError(f"cannot convert the Series to Arrow: {error}") from error
    check_pandas_column(str(series.name), series, column)
    return column


def convert_polars_frame(frame: Any) -> pa.RecordBatchReader:
    for name, dtype in frame.schema.items():
        if dtype.is_object():
            raise InvalidInputError(
                f"column {name!r} has the Polars type Object, which exports memory addresses; "
                "convert it before appending"
            )
    # Polars exports a column of nulls with a buffer, which pyarrow accepts and arrow-rs rejects.
    return pa.RecordBatchReader.from_stream(frame)


def check_pandas_column(name: str, source: Any, column: pa.ChunkedArray) -> None:
    """pyarrow takes the type of Python objects from the first, and truncates later times to fit it."""
    if pa.types.is_dictionary(column.type) and is_integer_code(column.type.value_type):
        raise InvalidInputError(
            f"column {name!r} has categories of the type {column.type.value_type.extension_name}; "
            "convert it before appending, such as with astype(str)"
        )
    if pa.types.is_dictionary(column.type) and source.dtype == "category":
        for chunk in column.chunks:
            check_pandas_column(name, source.dtype.categories, pa.chunked_array([chunk.dictionary]))
    if source.dtype != object or not contains_temporal_type(column.type):
        return
    for given, converted in zip(source, column.to_pylist(), strict=True):
        if changed := find_changed_time(given, converted):
            raise InvalidInputError(
                f"column {name!r}: {changed[0]!r} would become {changed[1]!r}; give all its values one type, "
                "such as with pandas.to_datetime"
            )


def is_integer_code(data_type: pa.DataType) -> bool:
    return isinstance(data_type, pa.BaseExtensionType) and pa.types.is_integer(data_type.storage_type)


def contains_temporal_type(data_type: pa.DataType) -> bool:
    children = (data_type.field(index).type for index in range(data_type.num_fields))
    return bool(pa.types.is_temporal(data_type)) or any(map(contains_temporal_type, children))


def find_changed_time(given: Any, converted: Any) -> tuple[object, object] | None:
    """Returns the first time in `given` that differs from its counterpart in `converted`, with that one."""
    if isinstance(converted, date | time | timedelta):
        return None if given == converted else (given, converted)
    if isinstance(converted, dict) and isinstance(given, Mapping):
        pairs = [(given.get(key), value) for key, value in converted.items()]
    elif isinstance(converted, list):
        pairs = list(zip(given, converted, strict=True))
    else:
        return None
    return next(filter(None, (find_changed_time(*pair) for pair in pairs)), None)
