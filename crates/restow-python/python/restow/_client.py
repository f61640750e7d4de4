"""The operations of a client."""

import os
import uuid
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from typing import TYPE_CHECKING, Any, Self

from restow import _native
from restow._appender import Appender
from restow._compiler import compile_program
from restow._input import AppendData, FilePath, TextOptions, export_streams, is_repeatable
from restow._parameters import convert_parameters
from restow._reports import Advice, ContainerOutcome, OrganizeTotals, Receipt, Report
from restow._result import QueryResult
from restow._used_inputs import track_input
from restow.errors import InvalidInputError, OutcomeUnknownError, RestowError

if TYPE_CHECKING:
    import polars


def connect(
    cluster_file: FilePath | None = None, *, organize: bool = True, timeout: float | None = None
) -> "Client":
    """Reads the cluster file and returns a client, whose connections open on first use.

    `cluster_file` defaults to $RESTOW_CLUSTER, else restow-data/cluster.json. With `organize`, the client
    reorganizes the tables that it queries, in the background. `timeout` is the default time limit of each
    operation, in seconds. Without one, 30 seconds without a leader is an error.
    """
    return Client(_native.Connection(cluster_file, organize), organize, timeout)


class Client:
    """A handle to one cluster, which threads may share. `connect` creates it."""

    def __init__(self, connection: _native.Connection, organize: bool, timeout: float | None) -> None:
        self._connection = connection
        self._organize = organize
        self._timeout = timeout

    def sql(
        self,
        query: str,
        parameters: Sequence[object] | None = None,
        *,
        programs: Mapping[str, FilePath | bytes | Callable[..., object]] | None = None,
        no_pushdown: bool = False,
        no_index: bool = False,
        at_version: int | None = None,
        id: str | None = None,
        timeout: float | None = None,
    ) -> QueryResult:
        """Starts one statement. One that changes anything has committed when it returns.

        `parameters` has the values of the placeholders `?`, or `$1`, `$2` and so on. `IN (?)` takes a list.
        `programs` maps function names to Python functions, to .wasm or .wat files, or to their contents as
        bytes. `no_pushdown` filters in this process, and `no_index` turns off all pruning. `timeout` includes
        reading the rows. A retry with the same `id` changes no rows again.
        """
        check_unsigned("at_version", at_version)
        values = () if parameters is None else convert_parameters(parameters)
        flags = (no_pushdown, no_index, at_version)
        sources = (
            [
                (name, compile_program(source) if callable(source) else source)
                for name, source in programs.items()
            ]
            if programs
            else []
        )
        commit = _native.Commit(id)
        try:
            return QueryResult(
                self._connection.sql(query, values, flags, sources, commit, self._resolve_timeout(timeout))
            )
        except BaseException as error:
            if not commit.try_cancel() or isinstance(error, OutcomeUnknownError):
                add_commit_id(error, commit.get_id())
            raise

    def scan(self, table: str, *, timeout: float | None = None) -> "polars.LazyFrame":
        """Returns a table or a view as a Polars lazy frame, which DuckDB can query too.

        Each read of the frame is one query of the current version, with only the columns and rows it needs.
        """
        from restow._lazy_frames import create_lazy_frame

        return create_lazy_frame(lambda query, values: self.sql(query, values, timeout=timeout), table)

    def append(
        self,
        table: str,
        data: AppendData,
        *,
        id: str | None = None,
        routing_key: str | None = None,
        source: str | None = None,
        offsets: tuple[int, int] | None = None,
        merge_on: str | Sequence[str] | None = None,
        create: bool = False,
        container_rows: int | None = None,
        write_streams: int | None = None,
        text_options: TextOptions | None = None,
        timeout: float | None = None,
    ) -> Receipt:
        """Appends all rows of `data` or none. A retry with the same `id` returns the first receipt.

        `data` is a table of pyarrow, pandas, Polars or DuckDB, any other Arrow C stream, an iterable of
        those, or the path of a Parquet, Arrow, CSV or JSON Lines file or of a directory of them.
        `routing_key` selects the write stream. `create` makes a missing table from the schema of `data`,
        with `container_rows` and `write_streams`.

        `offsets` is the range (start, end) of `source` that `data` holds, without the end. It commits with
        the rows, and raises `ConflictError` unless it starts at the end that `get_offsets` returns.

        With `merge_on`, each row replaces the stored and the earlier rows with equal values in those columns.
        """
        commit = create_append_commit(id, routing_key, source, offsets, merge_on)
        creation = (create, container_rows, write_streams)
        return self._append(table, data, id, routing_key or source, commit, creation, text_options, timeout)

    def open_appender(
        self,
        table: str,
        *,
        concurrency: int = 16,
        create: bool = False,
        text_options: TextOptions | None = None,
        progress: bool | None = None,
        timeout: float | None = None,
    ) -> Appender:
        """Returns an appender, which runs up to `concurrency` appends at once, in no particular order.

        `timeout` is for each append. `progress` prints the totals to stderr, by default on a terminal.
        """

        def append_data(data: AppendData, id: str | None, report_read: Callable[[], None]) -> Receipt:
            creation = (create, None, None)
            commit = _native.Commit(id)
            return self._append(table, data, id, None, commit, creation, text_options, timeout, report_read)

        return Appender(table, append_data, concurrency, progress)

    def _append(
        self,
        table: str,
        data: AppendData,
        id: str | None,
        routing_key: str | None,
        commit: _native.Commit,
        creation: tuple[bool, int | None, int | None],
        text_options: TextOptions | None,
        timeout: float | None,
        report_read: Callable[[], None] = lambda: None,
    ) -> Receipt:
        """Calls `report_read` once the caller may change `data`. A file must stay until the append ends."""
        create, container_rows, write_streams = creation
        for name, value in [("container_rows", container_rows), ("write_streams", write_streams)]:
            check_unsigned(name, value)
            if value is not None and not create:
                raise InvalidInputError(f"{name} applies only to a new table; pass create=True")
        timeout = self._resolve_timeout(timeout)
        append_keys = {(table.lower(), id or None), (table.lower(), commit.get_base_id())}
        id = commit.get_id()
        request = {
            "table": table,
            "commit": commit,
            "create": create,
            "is_repeatable": is_repeatable(data),
            "container_rows": container_rows,
            "write_streams": write_streams,
        }
        try:
            if not isinstance(data, str | os.PathLike):
                if text_options is not None:
                    raise InvalidInputError("text_options applies only to a file; pass a path as data")
                with track_input(append_keys, routing_key or "") as tracker:
                    streams = tracker.check_streams(export_streams(data, tracker.claim_input))
                    streams = call_after_last(streams, report_read)
                    return Receipt(
                        id, *self._connection.append_streams(request, streams, tracker.sample, timeout)
                    )

            report_read()

            def report_note(note: str) -> None:
                warnings.warn(f"{os.fspath(data)}: {note}", stacklevel=4)

            options = text_options or TextOptions()
            return Receipt(id, *self._connection.append_file(request, data, options, report_note, timeout))
        except BaseException as error:
            if not commit.try_cancel() or isinstance(error, RestowError | KeyboardInterrupt):
                add_commit_id(error, commit.get_id())
            add_creation_note(error, commit.get_creation_note())
            raise

    def get_offsets(self, table: str, *, timeout: float | None = None) -> dict[str, int]:
        """Returns, for each source of the table's appends, the offset at which the next one must start."""
        return self._connection.get_offsets(table, self._resolve_timeout(timeout))

    def list_tables(self, *, timeout: float | None = None) -> list[str]:
        """Returns the sorted names of the tables."""
        return self._connection.list_tables(self._resolve_timeout(timeout))

    def split(
        self,
        table: str,
        columns: Sequence[str],
        box: Sequence[float],
        *,
        where: str | None = None,
        base_version: int | None = None,
        id: str | None = None,
        timeout: float | None = None,
    ) -> Report:
        """Splits the quad-tree leaves that intersect `box`. A container with no tree gets one instead.

        `columns` is (x, y), and `box` is (x_min, y_min, x_max, y_max), which wraps if x_min > x_max.

        In every reorganization, the SQL predicate `where` selects the blocks whose bounds may match, and
        `base_version` plans against that version's layout. A retry with the same `id` reports the first
        outcome. Containers commit separately; if one fails, the exception's `report` has every outcome.
        """
        operation = {"columns": check_length("columns", columns, 2), "box": check_length("box", box, 4)}
        return self._reorganize(table, operation, where, base_version, id, timeout)

    def absorb(
        self,
        table: str,
        columns: Sequence[str],
        *,
        where: str | None = None,
        base_version: int | None = None,
        id: str | None = None,
        timeout: float | None = None,
    ) -> Report:
        """Moves newly appended blocks into the leaves of the quad-tree on `columns`. See `split`."""
        operation = {"tree_columns": check_length("columns", columns, 2)}
        return self._reorganize(table, operation, where, base_version, id, timeout)

    def recluster(
        self,
        table: str,
        by: str | Sequence[str],
        *,
        curve: bool = False,
        where: str | None = None,
        base_version: int | None = None,
        id: str | None = None,
        timeout: float | None = None,
    ) -> Report:
        """Orders rows by each column in turn or, with `curve`, along a Hilbert curve. See `split`."""
        operation = {"by": list_columns(by), "curve": curve}
        return self._reorganize(table, operation, where, base_version, id, timeout)

    def index(
        self,
        table: str,
        column: str,
        *,
        include: str | Sequence[str] = (),
        drop: bool = False,
        where: str | None = None,
        base_version: int | None = None,
        id: str | None = None,
        timeout: float | None = None,
    ) -> Report:
        """Adds or drops a secondary index or, with `include`, a covering index. See `split`."""
        operation = {"column": column, "include": list_columns(include), "drop": drop}
        return self._reorganize(table, operation, where, base_version, id, timeout)

    def merge(
        self,
        table: str,
        *,
        where: str | None = None,
        base_version: int | None = None,
        id: str | None = None,
        timeout: float | None = None,
    ) -> Report:
        """Merges small blocks. See `split`."""
        return self._reorganize(table, None, where, base_version, id, timeout)

    def organize(
        self,
        table: str,
        *,
        dry_run: bool = False,
        recurrence: float | None = None,
        timeout: float | None = None,
    ) -> Report:
        """Applies what the advisor recommends until nothing more pays off. `dry_run` only returns the advice.

        The recorded queries are expected to recur `recurrence` times, by default 500.
        """
        fields, advice = self._connection.organize(table, dry_run, recurrence, self._resolve_timeout(timeout))
        return check_report(None, fields, tuple(Advice(*entry) for entry in advice))

    def get_organize_totals(self) -> OrganizeTotals:
        """Returns what this client has done in the background."""
        return OrganizeTotals(*self._connection.get_organize_totals())

    def close(self) -> None:
        """Closes the connections and stops background work, as soon as no result of this client is left."""
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickles the path of the cluster file, and not its token."""
        reconnect = partial(connect, organize=self._organize, timeout=self._timeout)
        return reconnect, (self._connection.cluster_file,)

    def __repr__(self) -> str:
        return f"<restow.Client {self._connection.cluster_file}>"

    def _resolve_timeout(self, timeout: float | None) -> float | None:
        return self._timeout if timeout is None else timeout

    def _reorganize(
        self,
        table: str,
        operation: Mapping[str, object] | None,
        where: str | None,
        base_version: int | None,
        id: str | None,
        timeout: float | None,
    ) -> Report:
        check_unsigned("base_version", base_version)
        with track_commit(id) as id:
            request = {"table": table, "id": id, "predicate": where, "base_version": base_version}
            return check_report(
                id, self._connection.reorganize(request, operation, self._resolve_timeout(timeout))
            )


@contextmanager
def track_commit(id: str | None) -> Iterator[str]:
    """Yields `id` or a random one, and names it in every exception after which the caller may retry."""
    id = id or uuid.uuid4().hex
    try:
        yield id
    except (RestowError, KeyboardInterrupt) as error:
        add_commit_id(error, id)
        raise


def add_commit_id(error: BaseException, id: str) -> None:
    """Any other exception than a `RestowError` has interrupted the operation."""
    if isinstance(error, RestowError):
        error.id = id
    if isinstance(error, OutcomeUnknownError) or not isinstance(error, RestowError):
        error.add_note(f"the commit may have succeeded; retry with id={id!r}")


def add_creation_note(error: BaseException, note: str | None) -> None:
    """`note` says that the failed append has created its table."""
    if note is None or isinstance(error, OutcomeUnknownError):
        return
    if isinstance(error, RestowError):
        error.args = (f"{error}; {note}",)
    else:
        error.add_note(note)


def check_report(id: str | None, fields: "_native.ReportFields", advice: tuple[Advice, ...] = ()) -> Report:
    report = Report(
        id, fields["version"], tuple(ContainerOutcome(**item) for item in fields["items"]), advice
    )
    if (error := fields["error"]) is not None:
        error.report = report
        raise error
    return report


def call_after_last(items: Iterator[object], callback: Callable[[], None]) -> Iterator[object]:
    yield from items
    callback()


def create_append_commit(
    id: str | None,
    routing_key: str | None,
    source: str | None,
    offsets: Sequence[int] | None,
    merge_on: str | Sequence[str] | None,
) -> _native.Commit:
    if merge_on is not None:
        if (routing_key, source, offsets) != (None, None, None):
            raise InvalidInputError("merge_on selects the stream; omit routing_key, source and offsets")
        return _native.Commit.for_merge(id, [merge_on] if isinstance(merge_on, str) else list(merge_on))
    if source is None and offsets is None:
        return _native.Commit(id, routing_key)
    if source is None or offsets is None:
        raise InvalidInputError(f"source is {source!r} and offsets is {offsets!r}; pass both or neither")
    if routing_key not in (None, source):
        raise InvalidInputError(f"routing_key is {routing_key!r}, but source selects the stream; omit it")
    check_length("offsets", offsets, 2)
    start, end = offsets
    check_unsigned("the start of offsets", start)
    check_unsigned("the end of offsets", end)
    return _native.Commit.for_source(id, source, start, end)


def check_unsigned(name: str, value: int | None) -> None:
    if value is not None and not 0 <= value < 2**64:
        raise InvalidInputError(f"{name} is {value}; pass an integer from 0 to 2**64 - 1")


def check_length(name: str, values: Sequence[object], length: int) -> list[object]:
    if isinstance(values, str) or len(values) != length:
        raise InvalidInputError(f"{name} is {values!r}; pass a sequence of {length} values")
    return list(values)


def list_columns(names: str | Sequence[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(names)
