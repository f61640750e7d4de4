"""Remembers the iterators that failed appends have read. A retry with one would lack its first rows."""

import dis
import gc
import sys
import threading
import weakref
from collections.abc import Callable, Generator, Iterator, Sized
from contextlib import contextmanager
from itertools import islice
from types import CodeType, FrameType, GeneratorType

from restow import _native
from restow._result import QueryResult
from restow.errors import InvalidInputError

Reference = Callable[[], object]
# The table with the id that the caller has given, and with the one that an error states.
AppendKeys = set[tuple[str, str | None]]

MAX_SOURCE_COUNT = 64
MAX_SAMPLE_COUNT = 1024
LIST_ITERATOR: type = type(iter([]))
VARIABLE_LOADS = ("LOAD_FAST", "LOAD_GLOBAL", "LOAD_DEREF")
CALL_OPERATIONS = ("LOAD_", "PRECALL", "CALL", "KW_NAMES", "PUSH_NULL", "EXTENDED_ARG")


class StrongReference:
    """For an iterator without weak references. It returns None once nothing else refers to that."""

    def __init__(self, target: object) -> None:
        self._target = target
        self._unshared = object()

    def __call__(self) -> object:
        return self._target if sys.getrefcount(self._target) > sys.getrefcount(self._unshared) else None


_lock = threading.Lock()
# By the id of the iterator, with the keys of the failed append if the iterator was a source of its input.
_used_iterators: dict[int, tuple[Reference, AppendKeys | None]] = {}
# The first rows that the latest failed appends have taken from iterators, by table and id.
_first_rows: dict[tuple[str, str, str], _native.SampleHashes] = {}


def is_reader(value: object) -> bool:
    """Returns whether `value` is an Arrow reader, or one that pandas returns for a `chunksize`."""
    return isinstance(value, Iterator) and (
        hasattr(value, "__arrow_c_stream__") or type(value).__module__.startswith("pandas.")
    )


def may_be_single_use(data: object) -> bool:
    """A table has a length, and a `QueryResult` rejects a second read by itself."""
    return hasattr(data, "__arrow_c_stream__") and not isinstance(data, Sized | QueryResult)


def list_iterated_names(code: CodeType) -> set[str]:
    """Returns the variables in the iterable of a `for` or a `yield from`, but no argument of `next`."""
    names: set[str] = set()
    loaded_names: list[str] = []
    follows_next = False
    for instruction in dis.get_instructions(code):
        operation, argument = instruction.opname, instruction.argval
        if operation.startswith(VARIABLE_LOADS):
            # Python 3.13 loads two variables in one instruction.
            loaded_names += [] if follows_next else argument if isinstance(argument, tuple) else [argument]
            follows_next = argument == "next"
        elif not operation.startswith(CALL_OPERATIONS):
            if operation in ("GET_ITER", "GET_YIELD_FROM_ITER"):
                names.update(loaded_names)
            loaded_names = []
    return names


def list_global_iterators(frame: FrameType) -> dict[str, object]:
    """Returns the iterators that the code of `frame` reads from global variables."""
    code, variables = frame.f_code, frame.f_globals
    # These include the names of attributes.
    names = {name for name in code.co_names if isinstance(variables.get(name), Iterator)}
    instructions = dis.get_instructions(code) if names else ()
    loads = (it.argval for it in instructions if it.opname == "LOAD_GLOBAL")
    return {name: variables.get(name) for name in names.intersection(loads)}


def list_direct_sources(iterator: object, is_nested: bool) -> list[object]:
    """Returns the iterators that `iterator` probably takes its items from.

    The items of an iterator that is not nested are claimed as they are read.
    """
    if isinstance(iterator, GeneratorType):
        if (frame := iterator.gi_frame) is None:
            return []
        code, variables = frame.f_code, dict(frame.f_locals)
        # An expression gets its source as an argument. Another variable can be a shared counter.
        arguments = [variables.get(name) for name in code.co_varnames[: code.co_argcount]]
        others = [*variables.items(), *list_global_iterators(frame).items()]
        has_generator = any(isinstance(value, Generator) for _, value in others)
        iterated_names = list_iterated_names(code) if has_generator else set()
        return [
            *(it for it in arguments if isinstance(it, Iterator)),
            *(
                it
                for name, it in others
                if is_reader(it) or name in iterated_names and isinstance(it, Generator)
            ),
        ]
    # map, zip and chain keep their sources in a tuple, and other objects can keep them in a dictionary.
    sequence_types = (tuple, list) if is_nested and type(iterator) is LIST_ITERATOR else (tuple,)
    groups = (
        it.values() if type(it) is dict else it if type(it) in sequence_types else [it]
        for it in gc.get_referents(iterator)
    )
    return [it for group in groups for it in islice(group, MAX_SOURCE_COUNT) if isinstance(it, Iterator)]


def list_sources(iterator: object) -> list[object]:
    """Returns the readers and generators behind `iterator`, but no file or cursor, which can be rewound."""
    iterators = [iterator]
    for current in iterators:
        # A generator can be both an argument and a variable, or name itself.
        sources = list_direct_sources(current, current is not iterator)
        sources = [it for it in sources if all(it is not other for other in iterators)]
        iterators += sources[: MAX_SOURCE_COUNT - len(iterators)]
    return [it for it in iterators[1:] if is_reader(it) or isinstance(it, Generator)]


class InputTracker:
    """Rejects an input that a failed append has read.

    Appends can take consecutive parts of one source, so a source of an input counts only with one of `keys`.
    """

    def __init__(self, keys: AppendKeys, routing_key: str) -> None:
        self.keys = keys
        self.sample_keys = [(table, id, routing_key) for table, id in keys if id is not None]
        self.sample = _native.InputSample(next(filter(None, map(_first_rows.get, self.sample_keys)), None))
        self.iterators: dict[int, tuple[Reference, AppendKeys | None]] = {}
        self.is_single_use = False

    def claim_input(self, data: object) -> None:
        """Precedes the first read of `data`."""
        self.is_single_use |= isinstance(data, Iterator) or may_be_single_use(data)
        if isinstance(data, Iterator):
            for source in list_sources(data):
                self._claim_iterator(source, self.keys)
            self._claim_iterator(data, None)

    def check_streams(self, streams: Iterator[object]) -> Iterator[object]:
        """Yields `streams`, and then checks their rows, which show a used source that no object exposes."""
        yield from streams
        if self.is_single_use and self.sample.lacks_earlier_rows():
            raise InvalidInputError(
                "data lacks the first rows that a failed append with this id has already read; create its "
                "source again for the retry, or pass a new id if these are other rows"
            )

    def _claim_iterator(self, iterator: object, scope: AppendKeys | None) -> None:
        used = _used_iterators.get(id(iterator))
        if used is not None and used[0]() is iterator and (used[1] is None or used[1] & self.keys):
            raise InvalidInputError(
                f"data is or contains a {type(iterator).__name__} that a failed append has already read, so "
                "its first rows are gone; create it again for the retry"
            )
        try:
            self.iterators[id(iterator)] = (weakref.ref(iterator), scope)
        except TypeError:
            self.iterators[id(iterator)] = (StrongReference(iterator), scope)


@contextmanager
def track_input(keys: AppendKeys, routing_key: str) -> Iterator[InputTracker]:
    """Remembers what the append has read if it fails."""
    tracker = InputTracker(keys, routing_key)
    try:
        yield tracker
    except BaseException:
        hashes = tracker.sample.hash_first_rows() if tracker.is_single_use else None
        with _lock:
            _used_iterators.update(item for item in tracker.iterators.items() if item[1][0]() is not None)
            for key in tracker.sample_keys:
                if hashes is not None:
                    _first_rows.setdefault(key, hashes)
            while len(_first_rows) > MAX_SAMPLE_COUNT:
                del _first_rows[next(iter(_first_rows))]
        raise
    else:
        with _lock:
            for key in tracker.sample_keys:
                _first_rows.pop(key, None)
    finally:
        with _lock:
            for unused_id in [it for it, (reference, _) in _used_iterators.items() if reference() is None]:
                del _used_iterators[unused_id]
