"""The result of a statement."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa

from restow import _native

if TYPE_CHECKING:
    import pandas
    import polars


@dataclass(frozen=True)
class QueryStatistics:
    """The fields of `restow sql --stats`, as attributes or by name. `rows_scanned` counts whole zones."""

    version: int | None
    rows_scanned: int
    rows_returned: int
    bytes_received: int

    def __getitem__(self, name: str) -> int | None:
        value: int | None = vars(self)[name]
        return value


class QueryResult:
    """The rows of a running statement, which are complete only if reading them raises no exception.

    `to_arrow`, `to_pandas` and `to_polars` keep the rows, so any read may follow them. Iteration and
    `__arrow_c_stream__` keep none, so a second read raises `InvalidInputError`. Closing or dropping the
    result cancels the query.
    """

    def __init__(self, query: _native.Query) -> None:
        self._query = query
        self._table: pa.Table | None = None

    @property
    def schema(self) -> pa.Schema:
        return pa.schema(self)

    @property
    def version(self) -> int | None:
        """The version of the first table that the statement names, or None without a table."""
        return self.stats.version

    @property
    def stats(self) -> QueryStatistics:
        """The work done so far. It is final once every row has been read."""
        return QueryStatistics(*self._query.get_statistics())

    def to_arrow(self) -> pa.Table:
        if self._table is None:
            self._table = self._query.read_table()
        return self._table

    def to_pandas(self, **options: Any) -> "pandas.DataFrame":
        """Passes `options` to `pyarrow.Table.to_pandas`, such as `types_mapper=pandas.ArrowDtype`.

        Without `types_mapper`, an integer column with nulls gets a nullable dtype, as floats would round.
        With `self_destruct=True`, the result keeps no rows.
        """
        import pandas

        # `self_destruct` destroys the table that it converts, so that one is a copy without other users.
        table = self.to_arrow().slice(0)
        if options.get("self_destruct"):
            self._table = None
        needs_dtypes = options.get("types_mapper") is None and not options.get("integer_object_nulls")
        nullable_integers = {
            index: column
            for index, column in enumerate(table.columns)
            if needs_dtypes and pa.types.is_integer(column.type) and column.null_count
        }
        frame = table.to_pandas(**options)
        for index, column in nullable_integers.items():
            prefix = "Int" if pa.types.is_signed_integer(column.type) else "UInt"
            dtype = pandas.api.types.pandas_dtype(f"{prefix}{column.type.bit_width}")
            frame.isetitem(index, column.to_pandas(types_mapper={column.type: dtype}.get).array)
        return frame

    def to_polars(self) -> "polars.DataFrame":
        return convert_to_polars(self.to_arrow())

    def close(self) -> None:
        """Cancels the query. Any thread may call it."""
        self._query.close()

    def __iter__(self) -> Iterator[pa.RecordBatch]:
        if self._table is not None:
            yield from self._table.to_batches()
            return
        reader = self._query.open_reader()
        while (batch := reader.read_next()) is not None:
            yield batch

    def __arrow_c_schema__(self) -> object:
        return self._query.export_schema()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Ignores `requested_schema`, as the protocol allows."""
        return self._query.export_stream() if self._table is None else self._table.__arrow_c_stream__()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<restow.QueryResult version={self.version} columns={self.schema.names}>"


def convert_to_polars(table: pa.Table) -> "polars.DataFrame":
    """JSON becomes a String column, since Polars has no operations for its extension type."""
    import polars

    for index, field in enumerate(table.schema):
        if isinstance(field.type, pa.BaseExtensionType):
            table = table.set_column(index, field.name, table.column(index).cast(field.type.storage_type))
    frame = polars.from_arrow(table, rechunk=False)
    assert isinstance(frame, polars.DataFrame)
    return frame
