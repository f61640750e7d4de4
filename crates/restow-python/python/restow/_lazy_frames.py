"""A table as a Polars lazy frame, whose columns, filter and row limit become SQL."""

import json
from collections.abc import Callable, Iterator
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import Any

import polars as pl
import pyarrow as pa
from polars.io.plugins import register_io_source

from restow._result import QueryResult, convert_to_polars

# A node of an expression's JSON form.
Node = dict[str, Any]

_OPERATORS = {"Eq": "=", "NotEq": "<>", "Lt": "<", "LtEq": "<=", "Gt": ">", "GtEq": ">="}
_CONNECTIVES = {"And": "AND", "LogicalAnd": "AND", "Or": "OR", "LogicalOr": "OR"}
_BOUNDS = {"Both": (">=", "<="), "Left": (">=", "<"), "Right": (">", "<="), "None": (">", "<")}
_UNIT_NANOSECONDS = {"Milliseconds": 10**6, "Microseconds": 10**3, "Nanoseconds": 1}
_COLUMN_UNIT_NANOSECONDS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
# These keep a filter within the limits of a statement.
_MAX_TEST_COUNT = 40
_MAX_LIST_BYTES = 1 << 20


def create_lazy_frame(run_query: Callable[[str, list[object]], QueryResult], table: str) -> pl.LazyFrame:
    schema = run_query(f"SELECT * FROM {_quote_name(table)} LIMIT 0", []).to_arrow().schema

    def read_frames(
        columns: list[str] | None, predicate: pl.Expr | None, row_count: int | None, _: int | None
    ) -> Iterator[pl.DataFrame]:
        names = ", ".join(map(_quote_name, columns or schema.names))
        translator = _FilterTranslator(schema)
        query = f"SELECT {names} FROM {_quote_name(table)}"
        # Polars applies the limit before the predicate.
        if row_count is not None:
            query += f" LIMIT {row_count}"
        elif predicate is not None and (tests := translator.translate_conjuncts(predicate)):
            query += f" WHERE {' AND '.join(tests)}"
        with run_query(query, translator.parameters) as result:
            for batch in result:
                frame = convert_to_polars(pa.Table.from_batches([batch]))
                yield frame if predicate is None else frame.filter(predicate)

    return register_io_source(read_frames, schema=convert_to_polars(pa.Table.from_batches([], schema)).schema)


def _quote_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


class _UntranslatableError(Exception):
    pass


class _FilterTranslator:
    """Translates the tests of a column against constants that mean the same in SQL.

    The JSON form of an expression is no stable interface, so anything unknown is left to Polars.
    """

    def __init__(self, schema: pa.Schema) -> None:
        self.parameters: list[object] = []
        self._schema = schema
        self._test_count = 0
        self._list_bytes = 0

    def translate_conjuncts(self, predicate: pl.Expr) -> list[str]:
        try:
            pending = [json.loads(predicate.meta.serialize(format="json"))]
        except (pl.exceptions.PolarsError, RecursionError):
            return []
        tests = []
        while pending:
            match pending.pop():
                case {"BinaryExpr": {"left": left, "op": "And" | "LogicalAnd", "right": right}}:
                    pending += [right, left]
                case node:
                    parameter_count = len(self.parameters)
                    try:
                        tests.append(self._translate_test(node))
                    except (_UntranslatableError, OverflowError):
                        del self.parameters[parameter_count:]
        return tests

    def _translate_test(self, node: Node) -> str:
        self._test_count += 1
        if self._test_count > _MAX_TEST_COUNT:
            raise _UntranslatableError
        match node:
            case {"BinaryExpr": {"left": left, "op": str(name), "right": right}} if name in _CONNECTIVES:
                return f"({self._translate_test(left)} {_CONNECTIVES[name]} {self._translate_test(right)})"
            case {"BinaryExpr": {"left": left, "op": str(name), "right": right}} if name in _OPERATORS:
                if "Literal" in left:
                    field = self._find_field(right)
                    return f"{self._bind_literal(left, field)} {_OPERATORS[name]} {_quote_name(field.name)}"
                return self._compare_column(left, _OPERATORS[name], right)
            case {"Function": {"input": inputs, "function": function}}:
                return self._translate_call(function, inputs)
            # DuckDB's form of IN, whose result for a null is null anyway
            case {
                "Ternary": {
                    "predicate": {"Function": {"input": [subject], "function": {"Boolean": "IsNull"}}},
                    "truthy": {"Literal": {"Scalar": {"Null": _}}},
                    "falsy": {"Function": {"input": [same, _], "function": {"Boolean": {"IsIn": _}}}} as test,
                }
            } if subject == same:
                return self._translate_test(test)
            case {"Column": _} if pa.types.is_boolean((field := self._find_field(node)).type):
                return _quote_name(field.name)
        raise _UntranslatableError

    def _translate_call(self, function: object, inputs: list[Node]) -> str:
        match function, inputs:
            case {"Boolean": "Not"}, [operand]:
                return f"(NOT {self._translate_test(operand)})"
            case {"Boolean": "IsNull" | "IsNotNull" as name}, [subject]:
                test = "IS NULL" if name == "IsNull" else "IS NOT NULL"
                return f"{_quote_name(self._find_field(subject).name)} {test}"
            case {"Boolean": {"IsBetween": {"closed": str(closed)}}}, [subject, low, high] if (
                closed in _BOUNDS
            ):
                above, below = _BOUNDS[closed]
                lower_bound = self._compare_column(subject, above, low)
                return f"({lower_bound} AND {self._compare_column(subject, below, high)})"
            case {"Boolean": {"IsIn": {"nulls_equal": False}}}, [
                subject,
                {"Literal": {"Scalar": {"List": list(data)}} | {"Series": list(data)}},
            ]:
                return self._translate_list_test(self._find_field(subject), bytes(data))
            case {"StringExpr": "StartsWith"}, [subject, {"Literal": {"Scalar": {"String": str(prefix)}}}]:
                self.parameters.append("".join("\\" + it if it in "\\%_" else it for it in prefix) + "%")
                return f"{_quote_name(self._find_field(subject).name)} LIKE ?"
        raise _UntranslatableError

    def _translate_list_test(self, field: pa.Field, data: bytes) -> str:
        values = pa.ipc.open_stream(data).read_all().column(0).combine_chunks()
        if pa.types.is_large_list(values.type) and len(values) == 1:
            values = values.flatten()
        is_text = pa.types.is_string(field.type) and pa.types.is_string_view(values.type)
        is_integer = pa.types.is_integer(field.type) and pa.types.is_integer(values.type)
        items = [item for item in values.to_pylist() if item is not None] if is_text or is_integer else []
        self._list_bytes += len(data) + 8 * len(items)
        if not items or self._list_bytes > _MAX_LIST_BYTES:
            raise _UntranslatableError
        self.parameters.append(items)
        return f"{_quote_name(field.name)} IN (?)"

    def _compare_column(self, subject: Node, operator: str, literal: Node) -> str:
        field = self._find_field(subject)
        return f"{_quote_name(field.name)} {operator} {self._bind_literal(literal, field)}"

    def _find_field(self, node: Node) -> pa.Field:
        match node:
            case {"Column": str(name)}:
                return self._schema.field(name)
            case {
                "Function": {"input": [operand], "function": {"TemporalExpr": {"CastTimeUnit": str(unit)}}}
            }:
                field = self._find_field(operand)
                if (
                    pa.types.is_timestamp(field.type)
                    and _UNIT_NANOSECONDS[unit] <= _COLUMN_UNIT_NANOSECONDS[field.type.unit]
                ):
                    return field
        raise _UntranslatableError

    def _bind_literal(self, node: Node, field: pa.Field) -> str:
        """Takes only a literal of the column's kind, since any other comparison converts the column."""
        [(kind, content)] = node.get("Literal", {}).get("Scalar", {"": None}).items()
        value: object
        match kind, content:
            case _, int() if kind.startswith(("Int", "UInt")) and pa.types.is_integer(field.type):
                value = content
            case "Float64", float() if pa.types.is_float64(field.type):
                value = content
            case "Float32", float() if pa.types.is_float32(field.type):
                value = content
            case "String", str() if pa.types.is_string(field.type):
                value = content
            case "Boolean", bool() if pa.types.is_boolean(field.type):
                value = content
            case "Decimal", [int(digits), _, int(scale)] if pa.types.is_decimal(field.type):
                value = Decimal(f"{digits}e{-scale}")
            case "Date", int() if pa.types.is_date(field.type):
                value = date(1970, 1, 1) + timedelta(days=content)
            case "Datetime", [int(count), str(unit), _] if pa.types.is_timestamp(field.type):
                # Polars may round a finer literal to the column's unit.
                if count * _UNIT_NANOSECONDS[unit] % _COLUMN_UNIT_NANOSECONDS[field.type.unit]:
                    raise _UntranslatableError
                seconds, nanoseconds = divmod(count * _UNIT_NANOSECONDS[unit], 10**9)
                value = f"{(datetime(1970, 1, 1) + timedelta(seconds=seconds)).isoformat()}.{nanoseconds:09}"
            case _:
                raise _UntranslatableError
        self.parameters.append(value)
        return "?"
