"""Window functions that are computed on whole partitions at once, against the independent engine."""

import pyarrow as pa
import pytest
from comparison import assert_same_values

FRAMES = [
    "",
    "ROWS BETWEEN 3 PRECEDING AND CURRENT ROW",
    "ROWS BETWEEN 2 FOLLOWING AND 5 FOLLOWING",
    "ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING",
    "ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING",
    "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    "GROUPS BETWEEN CURRENT ROW AND CURRENT ROW",
    "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
]
AGGREGATES = (
    "count(*) OVER w, count(label) OVER w, sum(i16) OVER w, avg(price) OVER w, sum(f64) OVER w,"
    " avg(lat) OVER w, min(f32) OVER w, max(day) OVER w, sum(u8) FILTER (WHERE flag) OVER w"
)
POSITIONAL_FUNCTIONS = (
    "row_number() OVER w, lag(label) OVER w, lead(i32, 3) OVER w, lag(lat, 2, 0.5) OVER w,"
    " lag(i8, -1) OVER w, first_value(i32) OVER w, last_value(day) OVER w"
)


def check_query(client, oracle, layouts, functions: str, window: str):
    query = f"SELECT id, {functions} FROM {{}} WHERE id < 12000 WINDOW w AS ({window}) ORDER BY id"
    expected = oracle.sql(query.format("sample")).to_arrow_table()
    assert_same_values(client.sql(query.format(layouts[0])).to_arrow(), expected, query)


@pytest.mark.parametrize("frame", FRAMES)
@pytest.mark.parametrize("keys", ["i16", "flag, label"])
def test_aggregates_of_frames(client, oracle, layouts, keys, frame):
    order = "i8 DESC, id" if "ROWS" in frame else "i8 DESC"
    check_query(client, oracle, layouts, AGGREGATES, f"PARTITION BY {keys} ORDER BY {order} {frame}")


@pytest.mark.parametrize("frame", FRAMES[:3])
@pytest.mark.parametrize("partition", ["", "PARTITION BY i32", "PARTITION BY f32"])
def test_positional_functions(client, oracle, layouts, partition, frame):
    check_query(client, oracle, layouts, POSITIONAL_FUNCTIONS, f"{partition} ORDER BY f64, id {frame}")


@pytest.mark.parametrize("window", ["PARTITION BY u8 ORDER BY label", "ORDER BY f32", "PARTITION BY i16"])
def test_ranks(client, oracle, layouts, window):
    check_query(client, oracle, layouts, "rank() OVER w, dense_rank() OVER w", window)


def test_a_partition_that_is_too_large_to_hold_follows_small_ones(client, engine, table_name):
    """The last partition has 13 MB, and at most 8 MiB are held."""
    rows = pa.table({"id": range(600_000), "key": [min(index // 10, 5000) for index in range(600_000)]})
    client.append(table_name, rows, create=True)
    engine.register(table_name, rows)
    query = (
        "SELECT sum(previous * (id % 7)), sum(n) FROM (SELECT id, lag(id) OVER w AS previous,"
        f" row_number() OVER w AS n FROM {table_name} WINDOW w AS (PARTITION BY key ORDER BY id))"
    )
    assert_same_values(client.sql(query).to_arrow(), engine.sql(query).to_arrow_table(), query)
