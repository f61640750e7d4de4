"""Runs a query on one engine, and returns its rows or its error."""

import math
import re
from dataclasses import dataclass
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import pyarrow as pa

from .tables import COLUMNS, ID_COLUMN

TOLERANCE = 1e-9
TIMEOUT_SECONDS = 60
# The failures that a valid query can have, by the messages of the engines. Any other error matches none.
ERROR_CAUSES = {
    "division by zero": re.compile("(division|divide) by zero", re.IGNORECASE),
    "unrepresentable value": re.compile(
        "overflow|out of (the )?range|malformed|invalid input syntax|Conversion Error|cannot convert",
        re.IGNORECASE,
    ),
    "outside the domain": re.compile("(square root|logarithm) of (a negative number|zero)", re.IGNORECASE),
}
# PostgreSQL 15 lacks these aggregates. The lock keeps other processes from defining them at the same time.
BINARY_EXTREMES = """
    SELECT pg_advisory_xact_lock(0);
    CREATE OR REPLACE FUNCTION least_bytes(bytea, bytea) RETURNS bytea STRICT RETURN least($1, $2);
    CREATE OR REPLACE FUNCTION greatest_bytes(bytea, bytea) RETURNS bytea STRICT RETURN greatest($1, $2);
    CREATE OR REPLACE AGGREGATE min(bytea) (SFUNC = least_bytes, STYPE = bytea);
    CREATE OR REPLACE AGGREGATE max(bytea) (SFUNC = greatest_bytes, STYPE = bytea)"""


@dataclass(frozen=True)
class Answer:
    rows: list | None = None
    error: str | None = None
    is_internal_error: bool = False

    def __str__(self):
        return f"{self.error!s:.400}" if self.rows is None else f"{len(self.rows)} rows {self.rows!s:.400}"

    def find_error_cause(self):
        causes = (cause for cause, pattern in ERROR_CAUSES.items() if pattern.search(self.error or ""))
        return None if self.is_internal_error else next(causes, None)

    def matches(self, other, is_ordered):
        if self.rows is None or other.rows is None:
            return self.find_error_cause() is not None and self.find_error_cause() == other.find_error_cause()
        if len(self.rows) != len(other.rows):
            return False
        tables = [rows if is_ordered else sorted(rows, key=get_sort_key) for rows in (self.rows, other.rows)]
        return all(
            len(left) == len(right) and all(map(is_same_value, left, right))
            for left, right in zip(*tables, strict=True)
        )


def get_sort_key(row):
    def get_value_key(value):
        if isinstance(value, int | float | Decimal):
            # Rounding errors, also those around zero, must not decide the order.
            return (1, 0) if value != value else (0, float(f"{round(float(value), 8):.7g}"))
        return (2, 0) if value is None else (0, value)

    return [get_value_key(value) for value in row], [
        value for value in row if value is not None and value == value
    ]


def is_same_value(left, right):
    if left is not None and right is not None and (isinstance(left, float) or isinstance(right, float)):
        left, right = float(left), float(right)
        return math.isclose(left, right, rel_tol=TOLERANCE, abs_tol=TOLERANCE) or (
            left != left and right != right
        )
    return left == right


def normalize_value(value):
    if isinstance(value, datetime):
        return (value.astimezone(UTC) if value.tzinfo else value).replace(tzinfo=None).isoformat()
    return datetime(value.year, value.month, value.day).isoformat() if isinstance(value, date) else value


def list_rows(table):
    def list_values(column):
        if pa.types.is_timestamp(column.type):
            column = column.cast(pa.timestamp("us", column.type.tz and "UTC"))
        return [normalize_value(value) for value in column.to_pylist()]

    return list(zip(*map(list_values, table.columns), strict=True))


def define_table(name):
    columns = ", ".join(f"{column.name} {column.oracle_type}" for column in [ID_COLUMN, *COLUMNS])
    return f"TABLE {name} ({columns})"


class Restow:
    dialect = "restow"

    def __init__(self, client, tables, table_prefix):
        self.client = client
        self.table_prefix = table_prefix
        for name, rows in tables.items():
            # Two appends give two blocks.
            for part in [rows.slice(0, len(rows) // 2), rows.slice(len(rows) // 2)]:
                client.append(table_prefix + name, part, create=True)

    def run_query(self, text, **options):
        import restow

        try:
            return Answer(list_rows(self.client.sql(text, timeout=TIMEOUT_SECONDS, **options).to_arrow()))
        except restow.RestowError as error:
            is_clear = isinstance(error, restow.InvalidInputError) and "nternal error" not in str(error)
            return Answer(error=str(error), is_internal_error=not is_clear)


class DuckDB:
    dialect = "duckdb"
    table_prefix = ""

    def __init__(self, tables):
        self.tables = tables
        self.connect()

    def connect(self):
        self.connection = duckdb.connect(config={"threads": 1})
        self.connection.execute("SET TimeZone = 'UTC'; SET integer_division = true")
        self.connection.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        for name, rows in self.tables.items():
            self.connection.register("arrow_rows", rows)
            self.connection.execute(f"CREATE {define_table(name)}; INSERT INTO {name} FROM arrow_rows")

    def run_query(self, text):
        try:
            return Answer(list_rows(self.connection.sql(text).to_arrow_table()))
        except (duckdb.Error, OSError, OverflowError) as error:
            if isinstance(error, duckdb.InternalException | duckdb.FatalException):
                self.connect()
            return Answer(error=str(error))


class PostgreSQL:
    """The database must have the encoding UTF8 and the locale C.UTF-8. It gets `min` and `max` of `bytea`."""

    dialect = "postgres"
    table_prefix = ""

    def __init__(self, tables, connection_string):
        import psycopg

        self.error_type = psycopg.Error
        self.connection = psycopg.connect(connection_string, autocommit=True)
        self.connection.execute("SET TimeZone = 'UTC'; SET jit = off")
        self.connection.execute(BINARY_EXTREMES)
        for name, rows in tables.items():
            self.connection.execute(f"CREATE TEMPORARY {define_table(name)}")
            rows = rows.set_column(
                rows.column_names.index("ts_ns"), "ts_ns", rows["ts_ns"].cast("timestamp[us]")
            )
            with self.connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
                for row in rows.to_pylist():
                    copy.write_row(list(row.values()))

    def run_query(self, text):
        try:
            # The binary form keeps every digit of a REAL.
            rows = self.connection.execute(text, binary=True).fetchall()
            return Answer([tuple(map(normalize_value, row)) for row in rows])
        except self.error_type as error:
            return Answer(error=str(error))
