"""The inputs of an append."""

import os
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence, Sized
from dataclasses import dataclass
from typing import Any, Literal, Protocol, TypeAlias

import pyarrow as pa

from restow._data_frames import convert_pandas_frame, convert_pandas_series, convert_polars_frame
from restow._result import QueryResult


class ArrowStream(Protocol):
    """A table with the Arrow C stream protocol, as in pyarrow, pandas, Polars and DuckDB."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


FilePath: TypeAlias = str | os.PathLike[str]
AppendData: TypeAlias = FilePath | ArrowStream | Iterable[ArrowStream]


@dataclass(frozen=True, kw_only=True)
class TextOptions:
    """Settles what a CSV, TSV or JSON Lines file leaves open. Each field is an option of `restow append`."""

    delimiter: str | None = None
    header_line: int | None = None
    decimal_mark: Literal["point", "comma"] | None = None
    date_order: Literal["dmy", "mdy", "ymd"] | None = None
    serial_dates: Literal["1900", "1904", "none"] | None = None
    time_zone: str | None = None
    null_values: Sequence[str] = ()
    text_columns: Sequence[str] = ()
    total_row: Literal["skip", "keep"] | None = None
    ignore_unknown_columns: bool = False
    flatten: bool = False
    allow_leading_zeros: bool = False


def export_streams(data: object, claim_input: Callable[[object], None]) -> Iterator[object]:
    """Yields the rows of `data` as Arrow C streams. `claim_input` gets each object before it is read."""
    claim_input(data)
    # The C interface would reduce an exception of these readers to its text, so Python iterates them.
    if isinstance(data, pa.RecordBatchReader | QueryResult):
        yield export_table(data.schema.empty_table())
        yield from map(export_table, data)
    elif (
        hasattr(data, "__arrow_c_stream__")
        or is_instance(data, "pandas", "DataFrame")
        or not isinstance(data, Iterable)
    ):
        yield export_table(data)
    else:
        tables = iter(data)
        # The iterator of a sequence is new each time. That of another iterable can be shared.
        if not isinstance(data, Sequence):
            claim_input(tables)
        for table in tables:
            claim_input(table)
            yield export_table(table)


def is_instance(data: object, module_name: str, class_name: str) -> bool:
    """Imports nothing. A module lacks its classes while another thread imports it."""
    return isinstance(data, getattr(sys.modules.get(module_name), class_name, ()))


def is_repeatable(data: object) -> bool:
    """Returns whether `data` is a table in memory, which a failed append leaves whole."""
    return isinstance(data, Sized) and hasattr(data, "__arrow_c_stream__")


def export_table(table: Any) -> object:
    if is_instance(table, "pandas", "DataFrame"):
        table = convert_pandas_frame(table)
    elif is_instance(table, "polars", "DataFrame"):
        table = convert_polars_frame(table)
    elif is_instance(table, "pandas", "Series"):
        table = convert_pandas_series(table)
    if not hasattr(table, "__arrow_c_stream__"):
        raise TypeError(
            f"data is or contains a {type(table).__name__}; pass one file path, a table with "
            "__arrow_c_stream__ such as pyarrow.table(columns), or an iterable of such tables"
        )
    return table.__arrow_c_stream__()
