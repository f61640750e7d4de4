"""Runs the appends of a loop at the same time, so that they can use several write streams."""

import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from types import TracebackType
from typing import Self

from restow._input import AppendData
from restow._reports import Receipt
from restow.errors import InvalidInputError, OutcomeUnknownError

# A client does not reject up to this many waiting appends.
MAX_CONCURRENCY = 64
PROGRESS_INTERVAL_SECONDS = 0.5

# Takes the data, its id, and what to call once the data has been read.
AppendFunction = Callable[[AppendData, str | None, Callable[[], None]], Receipt]


class Appender:
    """Appends to one table in the background. `Client.open_appender` creates it, for a `with` statement."""

    def __init__(self, table: str, append: AppendFunction, concurrency: int, progress: bool | None) -> None:
        if not 1 <= concurrency <= MAX_CONCURRENCY:
            raise InvalidInputError(
                f"concurrency is {concurrency}; pass a number from 1 to {MAX_CONCURRENCY}"
            )
        self._table = table
        self._append = append
        self._executor = ThreadPoolExecutor(concurrency, "restow-append")
        self._slots = threading.Semaphore(concurrency)
        self._lock = threading.Lock()
        self._errors: list[BaseException] = []
        self._shows_progress = (
            sys.stderr is not None and sys.stderr.isatty() if progress is None else progress
        )
        self._start_time = self._progress_time = time.monotonic()
        self._append_count = 0
        self.row_count = 0
        """The rows that have committed so far."""

    def append(self, data: AppendData, *, id: str | None = None) -> Future[Receipt]:
        """Starts one atomic append, as `Client.append` does, and returns once `data` has been read.

        It waits while `concurrency` appends run, and raises the error of any earlier one that has failed.
        """
        self._slots.acquire()
        if self._errors:
            self._slots.release()
            raise self._errors[0]
        is_read = threading.Event()
        future = self._executor.submit(self._run_append, data, id, is_read)
        is_read.wait()
        return future

    def close(self) -> None:
        """Waits for all appends. If several have failed, the notes of the raised error name the others."""
        self._executor.shutdown()
        if self._shows_progress:
            self._print_progress("\n")
            self._shows_progress = False
        if self._errors:
            error, *others = sorted(self._errors, key=lambda it: not isinstance(it, OutcomeUnknownError))
            self._errors = [error]
            for other in others:
                error.add_note(f"The append with the id {getattr(other, 'id', None)} failed too: {other}")
            raise error

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, _error: BaseException | None, _traceback: TracebackType | None) -> None:
        self.close()

    def _run_append(self, data: AppendData, id: str | None, is_read: threading.Event) -> Receipt:
        try:
            receipt = self._append(data, id, is_read.set)
        except BaseException as error:
            self._errors.append(error)
            raise
        finally:
            is_read.set()
            self._slots.release()
        with self._lock:
            self._append_count += 1
            self.row_count += receipt.row_count
            if self._shows_progress and time.monotonic() > self._progress_time + PROGRESS_INTERVAL_SECONDS:
                self._print_progress("")
        return receipt

    def _print_progress(self, end: str) -> None:
        self._progress_time = time.monotonic()
        rate = self.row_count / max(self._progress_time - self._start_time, 1e-3)
        line = f"{self._table}: {self._append_count:,} appends, {self.row_count:,} rows, {rate:,.0f} rows/s"
        print(f"\r{line:<79}", end=end, file=sys.stderr, flush=True)
