"""Converts the values of a statement's placeholders to the forms that the native module reads."""

from collections.abc import Mapping, Sequence
from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Any

import pyarrow as pa

from restow.errors import InvalidInputError

MAX_DECIMAL_DIGITS = 38
SCALAR_TYPES = (str, int, float, bytes, type(None))


def convert_parameters(parameters: Sequence[object]) -> list[object]:
    if isinstance(parameters, str | bytes | Mapping | set | frozenset) or is_table(parameters):
        raise InvalidInputError(
            f"parameters is a {type(parameters).__name__}; pass a list with one value for each placeholder"
        )
    return [convert_value(value, number) for number, value in enumerate(list_items(parameters), 1)]


def list_items(collection: Any) -> list[object]:
    """Returns the values that `collection` holds, where iterating it would yield others."""
    dtype = getattr(collection, "dtype", None)
    # Polars truncates nanoseconds.
    if getattr(dtype, "time_unit", None) == "ns" and hasattr(collection, "to_arrow"):
        return list(collection.to_arrow())
    return list(collection)


def replace_nans(items: list[object]) -> list[object]:
    return [None if isinstance(item, float) and item != item else item for item in items]


def is_table(value: object) -> bool:
    """Iterating a table yields its columns or their names, and not its values."""
    return hasattr(type(value), "columns")


def convert_value(value: Any, number: int, is_list_item: bool = False) -> object:
    if isinstance(value, SCALAR_TYPES):
        return value
    if isinstance(value, datetime):
        # pandas.NaT is a datetime that differs from itself.
        if value != value:
            return None
        return ("timestamp", (value if value.utcoffset() is None else value.astimezone(UTC)).isoformat())
    if isinstance(value, date):
        return ("date", value.isoformat())
    if isinstance(value, Decimal):
        return convert_decimal(value, number)
    if isinstance(value, bytearray | memoryview):
        return bytes(value)
    if isinstance(value, pa.Scalar):
        return convert_arrow_scalar(value, number, is_list_item)
    if getattr(value, "ndim", None) == 0:
        return convert_numpy_scalar(value, number, is_list_item)
    if is_table(value):
        raise InvalidInputError(
            f"parameter {number} is a {type(value).__name__}; for IN (?), pass one of its columns"
        )
    if hasattr(value, "__len__") and not isinstance(value, Mapping) and not is_list_item:
        return ("list", convert_list(value, number))
    raise create_type_error(value, number)


def convert_list(collection: Any, number: int) -> list[object]:
    """A NaN that marks a missing value would make the comparison one of floats."""
    items = [convert_value(item, number, True) for item in list_items(collection)]
    if any(isinstance(item, str | bytes) for item in items):
        return replace_nans(items)
    dtype = getattr(collection, "dtype", None)
    has_other_marker = not isinstance(getattr(dtype, "na_value", 0.0), float)
    has_floats = any(isinstance(item, float) and item == item for item in items)
    is_nan_a_value = getattr(dtype, "kind", "f") == "f" or has_other_marker or has_floats
    return items if is_nan_a_value else replace_nans(items)


def convert_arrow_scalar(value: Any, number: int, is_list_item: bool) -> object:
    """`as_py()` needs pandas for a timestamp with nanoseconds."""
    if isinstance(value, pa.TimestampScalar) and value.is_valid and value.type.unit == "ns":
        microseconds, nanoseconds = divmod(value.value, 1000)
        if nanoseconds:
            text = pa.scalar(microseconds, pa.timestamp("us")).as_py().isoformat(timespec="microseconds")
            return ("timestamp", f"{text}{nanoseconds:03}{'+00:00' if value.type.tz else ''}")
    return convert_value(value.as_py(), number, is_list_item)


def convert_numpy_scalar(value: Any, number: int, is_list_item: bool) -> object:
    """`item()` would turn a datetime64 or a timedelta64 of nanoseconds into an integer."""
    if getattr(value, "mask", False):
        return None
    if value.dtype.kind == "M":
        return None if value != value else ("timestamp", format_datetime64(value, number))
    if value.dtype.kind not in "biufUS":
        raise create_type_error(value, number)
    return float(value) if value.dtype.kind == "f" else convert_value(value.item(), number, is_list_item)


def format_datetime64(value: Any, number: int) -> str:
    # `astype` wraps around outside the range of its unit, which is 1677 to 2262 for nanoseconds.
    for unit in ("us", "ns"):
        converted = value.astype(f"datetime64[{unit}]")
        if converted.astype(value.dtype) == value:
            return str(converted)
    raise InvalidInputError(f"parameter {number} is {value!r}, which no timestamp can hold")


def convert_decimal(value: Decimal, number: int) -> object:
    _, digits, exponent = value.as_tuple()
    if isinstance(exponent, int):
        scale = max(-exponent, 0)
        precision = max(len(digits) + exponent, 0) + scale
        if precision <= MAX_DECIMAL_DIGITS:
            return ("decimal", (f"{value:f}", precision, scale))
    raise InvalidInputError(
        f"parameter {number} is {value!r}; pass a finite Decimal of at most {MAX_DECIMAL_DIGITS} digits"
    )


def create_type_error(value: object, number: int) -> InvalidInputError:
    return InvalidInputError(
        f"parameter {number} has a value of type {type(value).__name__}; pass None, bool, int, float, "
        "Decimal, str, bytes, date or datetime, or for IN (?) a list of those"
    )
