"""Window functions that are computed on whole partitions at once, against the independent engine."""

import numpy as np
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


@pytest.mark.parametrize(
    "bounds",
    [
        "{} PRECEDING AND CURRENT ROW",
        "{0} PRECEDING AND {0} FOLLOWING",
        "UNBOUNDED PRECEDING AND {} PRECEDING",
        "{} FOLLOWING AND UNBOUNDED FOLLOWING",
    ],
)
@pytest.mark.parametrize("direction", ["NULLS LAST", "DESC NULLS LAST", "DESC NULLS FIRST"])
def test_ranges_of_values(client, engine, range_rows, direction, bounds):
    engine.register("range_rows", range_rows)
    for key, offset in [("n", "7"), ("ts", "INTERVAL '90 minutes'"), ("ts", "INTERVAL '1 day'")]:
        query = (
            "SELECT id, count(*) OVER w, sum(id) OVER w, min(id) OVER w, avg(n) OVER w FROM range_rows"
            f" WINDOW w AS (PARTITION BY key ORDER BY {key} {direction}"
            f" RANGE BETWEEN {bounds.format(offset)}) ORDER BY id"
        )
        assert_same_values(client.sql(query).to_arrow(), engine.sql(query).to_arrow_table(), query)


@pytest.fixture(scope="module")
def range_rows(client):
    ids = np.arange(3000)
    values = ids * 7919 % 401 - 200
    mask = ids % 23 == 0
    times = pa.array((values * 900 + 10**9).astype("datetime64[s]").astype("datetime64[us]"), mask=mask)
    rows = pa.table(
        {"id": ids, "key": ids % 11, "n": pa.array(values.astype(np.int32), mask=mask), "ts": times}
    )
    client.append("range_rows", rows, create=True)
    return rows


def test_a_large_partition_follows_small_ones(client, engine, table_name):
    """The last partition has 13 MB, and only 8 MiB are held without a reservation."""
    rows = pa.table({"id": range(600_000), "key": [min(index // 10, 5000) for index in range(600_000)]})
    client.append(table_name, rows, create=True)
    engine.register(table_name, rows)
    query = (
        "SELECT sum(previous * (id % 7)), sum(n) FROM (SELECT id, lag(id) OVER w AS previous,"
        f" row_number() OVER w AS n FROM {table_name} WINDOW w AS (PARTITION BY key ORDER BY id))"
    )
    assert_same_values(client.sql(query).to_arrow(), engine.sql(query).to_arrow_table(), query)
