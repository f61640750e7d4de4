"""Seeded rows of every column type, with nulls, repeated values and edge values."""

import datetime
import math
import random
from decimal import Decimal

import pyarrow as pa

START_SECONDS = 1_767_225_600  # 2026-01-01T00:00:00Z
SPAN_SECONDS = 30 * 86_400
SPECIAL_FLOATS = [0.0, -0.0, math.nan, -math.nan, math.inf, -math.inf]
LABELS = ["", "a", "ab", "a%b", "Ab", "it's", "é", "日本", "z" * 70, "z" * 70 + "é", *map(str, range(20))]


def generate_rows(row_count: int, seed: int = 1) -> pa.Table:
    """The column `id` counts the rows, so it has the order of `_row_id`."""
    generator = random.Random(seed)

    def generate_column(data_type, generate_value, edge_values=()):
        def choose_value():
            draw = generator.random()
            if draw < 0.05:
                return None
            return generator.choice(edge_values) if edge_values and draw < 0.08 else generate_value()

        return pa.array([choose_value() for _ in range(row_count)], data_type)

    def generate_integers(data_type, low, high):
        bit_count = data_type.bit_width - pa.types.is_signed_integer(data_type)
        edges = [2**bit_count - 1, -(2**bit_count) if pa.types.is_signed_integer(data_type) else 0]
        return generate_column(data_type, lambda: generator.randint(low, high), edges)

    def generate_timestamps(unit, units_per_second, zone):
        start, span = START_SECONDS * units_per_second, SPAN_SECONDS * units_per_second
        return generate_column(pa.timestamp(unit, zone), lambda: start + generator.randrange(span))

    first_day = datetime.date(2026, 1, 1)
    columns = {
        "id": pa.array(range(row_count), pa.int64()),
        "flag": generate_column(pa.bool_(), lambda: generator.random() < 0.3),
        "i8": generate_integers(pa.int8(), -5, 5),
        "i16": generate_integers(pa.int16(), -300, 300),
        "i32": generate_integers(pa.int32(), -5000, 5000),
        "i64": generate_integers(pa.int64(), 2**53 - 50, 2**53 + 50),
        "u8": generate_integers(pa.uint8(), 0, 9),
        "u16": generate_integers(pa.uint16(), 0, 1000),
        "u32": generate_integers(pa.uint32(), 0, 2**32 - 1),
        "u64": generate_integers(pa.uint64(), 2**63 - 20, 2**63 + 20),
        "f32": generate_column(pa.float32(), lambda: generator.randint(-200, 200) / 10, SPECIAL_FLOATS),
        "f64": generate_column(pa.float64(), lambda: generator.randint(-999, 999) / 100, SPECIAL_FLOATS),
        "lon": generate_column(pa.float64(), lambda: generator.uniform(-180, 180), [-180.0, 0.0, 180.0]),
        "lat": generate_column(pa.float64(), lambda: generator.uniform(-90, 90), [-90.0, 0.0, 90.0]),
        "price": generate_column(pa.decimal128(9, 2), lambda: Decimal(generator.randint(-999, 999)) / 100),
        "wide": generate_column(
            pa.decimal128(30, 10), lambda: Decimal(f"{10**24 + generator.randrange(200)}e-10")
        ),
        "label": generate_column(pa.string(), lambda: generator.choice(LABELS)),
        "payload": generate_column(pa.binary(), lambda: generator.randbytes(generator.randrange(3))),
        "day": generate_column(pa.date32(), lambda: first_day + datetime.timedelta(generator.randrange(30))),
        "ts_s": generate_timestamps("s", 1, None),
        "ts_ms": generate_timestamps("ms", 10**3, "America/New_York"),
        "ts_us": generate_timestamps("us", 10**6, "UTC"),
        "ts_ns": generate_timestamps("ns", 10**9, None),
    }
    return pa.table(columns)
