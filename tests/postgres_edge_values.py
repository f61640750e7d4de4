"""A column of every type with its edge values, as psycopg represents them."""

import math
from datetime import UTC, date, datetime
from decimal import Decimal

DAY_RANGE = [date(1, 1, 1), date(9999, 12, 31), date(1969, 12, 31)]
TIME_RANGE = [
    datetime(1, 1, 1),
    datetime(9999, 12, 31, 23, 59, 59, 999999),
    datetime(1969, 12, 31, 23, 59, 59, 1),
]
# Each column has three values and a null.
COLUMNS = {
    "flag": ("BOOLEAN", [True, False, True]),
    "i8": ("TINYINT", [-128, 127, 0]),
    "i16": ("SMALLINT", [-(2**15), 2**15 - 1, 0]),
    "i32": ("INT", [-(2**31), 2**31 - 1, 0]),
    "i64": ("BIGINT", [-(2**63), 2**63 - 1, 0]),
    "u8": ("TINYINT UNSIGNED", [0, 255, 1]),
    "u16": ("SMALLINT UNSIGNED", [0, 2**16 - 1, 1]),
    "u32": ("INT UNSIGNED", [0, 2**32 - 1, 1]),
    "u64": ("BIGINT UNSIGNED", [Decimal(0), Decimal(2**64 - 1), Decimal(10000)]),
    "f32": ("REAL", [-math.inf, 0.5, math.nan]),
    "f64": ("DOUBLE PRECISION", [5e-324, 1.7976931348623157e308, 0.1]),
    "price": (
        "DECIMAL(38, 10)",
        [Decimal("-" + "9" * 28 + "." + "9" * 10), Decimal("1E-10"), Decimal("0E-10")],
    ),
    "label": ("TEXT", ["", "\\N", 'é😀 "a",\t\\\r\n;']),
    "payload": ("BYTEA", [b"", bytes(range(256)), b"\\x00"]),
    "day": ("DATE", DAY_RANGE),
    "ts": ("TIMESTAMP", TIME_RANGE),
    "ts_s": ("TIMESTAMP(0)", [value.replace(microsecond=0) for value in TIME_RANGE]),
    "ts_ns": ("TIMESTAMP(9)", [datetime(1678, 1, 1), datetime(2262, 1, 1), TIME_RANGE[2]]),
    "instant": ("TIMESTAMPTZ", [value.replace(tzinfo=UTC) for value in TIME_RANGE]),
}
ROWS = [*zip(*(values for _, values in COLUMNS.values()), strict=True), (None,) * len(COLUMNS)]
DEFINITION = ", ".join(f"{name} {sql_type}" for name, (sql_type, _) in COLUMNS.items())
