"""Polars and DuckDB push their filters and columns into `Client.scan`."""

from datetime import UTC, date, datetime
from decimal import Decimal

import polars as pl
import pyarrow as pa
import pytest

ROW_COUNT = 1000
START = datetime(2026, 1, 1, tzinfo=UTC)
NOON = START.replace(hour=12)
FLOATS = [0.1, -0.0, float("nan"), None, 2.5]
ROWS = pa.table(
    {
        "id": range(ROW_COUNT),
        'a "b"': pa.array([None if n % 7 == 0 else n % 100 for n in range(ROW_COUNT)], pa.int16()),
        "label": [[None, "a%_\\", "ab", "é", "b'"][n % 5] for n in range(ROW_COUNT)],
        "f32": pa.array(FLOATS * (ROW_COUNT // 5), pa.float32()),
        "f64": FLOATS * (ROW_COUNT // 5),
        "flag": [[True, False, None][n % 3] for n in range(ROW_COUNT)],
        "price": pa.array([Decimal(n) / 4 for n in range(ROW_COUNT)], pa.decimal128(9, 2)),
        "day": pa.array(range(20000, 20000 + ROW_COUNT), pa.date32()),
        "ts": pa.array([(1767225600 + 60 * n) * 10**6 for n in range(ROW_COUNT)], pa.timestamp("us", "UTC")),
    }
)
SMALL = pl.col('a "b"')


@pytest.fixture(scope="module")
def table(client):
    client.append("lazy_rows", ROWS, create=True)
    return "lazy_rows"


@pytest.fixture
def results(client, monkeypatch):
    """Collects the result of each statement."""
    collected = []
    run_statement = type(client).sql

    def record_result(*arguments, **options):
        collected.append(run_statement(*arguments, **options))
        return collected[-1]

    monkeypatch.setattr(type(client), "sql", record_result)
    return collected


@pytest.mark.parametrize(
    ("predicate", "is_pushed"),
    [
        (SMALL > 90, True),
        (pl.lit(90) < SMALL, True),
        (~SMALL.is_in([1, 2, None]) & (pl.col("id") < 50), True),
        (SMALL.is_null() | ~pl.col("flag"), True),
        (pl.col("label").is_in(["é", "b'"]), True),
        (pl.col("label").str.starts_with("a%_\\"), True),
        (pl.col("label") > "b", True),
        (pl.col("f32") == 0.1, True),
        (pl.col("f64") > 0.0, True),
        (pl.col("price") <= Decimal("2.25"), True),
        (pl.col("day") == date(2025, 1, 1), True),
        (pl.col("ts").is_between(START, NOON, closed="right"), True),
        (pl.col("f32").cast(pl.Float64) == 0.1, False),
        (pl.col("f64") == float("nan"), False),
        ((pl.col("id") % 2 == 0) & (SMALL == 4), False),
        ((pl.col("id") % 2 == 0) | (SMALL == 3), False),
        (pl.any_horizontal(pl.col("id") == n for n in range(200)), False),
    ],
    ids=range(17),
)
def test_a_filter_of_polars_keeps_its_meaning(client, table, results, predicate, is_pushed):
    expected = pl.DataFrame(ROWS).filter(predicate)["id"].to_list()
    assert client.scan(table).filter(predicate).select("id").collect()["id"].sort().to_list() == expected
    assert not is_pushed or results[-1].stats.rows_returned == len(expected) > 0


def test_polars_reads_only_its_columns_and_rows(client, table, results):
    frame = client.scan(table)
    assert frame.select("id").head(3).collect()["id"].to_list() == [0, 1, 2]
    assert (results[-1].schema.names, results[-1].stats.rows_returned) == (["id"], 3)
    assert frame.head(5).filter(pl.col("id") > 2).collect()["id"].to_list() == [3, 4]
    assert frame.filter(pl.col("id") < 0).collect().schema == pl.DataFrame(ROWS).schema


@pytest.mark.parametrize(
    "test", ["id IN (1, 50, 900)", "label = 'ab' AND price > 200", "ts < '2026-01-01 00:05:00'"]
)
def test_duckdb_pushes_its_filter_down(client, table, results, engine, test):
    engine.register("remote", client.scan(table))
    engine.register("local", ROWS)
    expected = engine.execute(f"SELECT id FROM local WHERE {test} ORDER BY id").fetchall()
    assert engine.execute(f"SELECT id FROM remote WHERE {test} ORDER BY id").fetchall() == expected
    assert results[-1].stats.rows_returned == len(expected) > 0
