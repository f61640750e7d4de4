"""The small input of a range join or an ASOF join prunes the large one."""

import numpy as np
import pyarrow as pa
import pytest
from comparison import assert_same_values

ROW_COUNT = 1_000_000


@pytest.fixture(scope="module")
def tables(client):
    ids = np.arange(ROW_COUNT)
    starts = np.arange(200) * 1000
    tables = {
        "pruned_readings": pa.table(
            {"id": ids, "key": ids // 10, "x": pa.array(ids / 4, mask=ids % 99 == 0)}
        ),
        "pruned_ranges": pa.table(
            {"n": range(200), "low": pa.array(starts / 4, mask=starts == 3000), "high": (starts + 1500) / 4}
        ),
    }
    for name, rows in tables.items():
        client.append(name, rows, create=True)
    return tables


def run_query(client, engine, tables, query: str, reference: str | None = None) -> int:
    """Returns the number of scanned rows."""
    for name, rows in tables.items():
        engine.register(name, rows)
    result = client.sql(query)
    assert_same_values(result.to_arrow(), engine.sql(reference or query).to_arrow_table(), query)
    return result.stats.rows_scanned


@pytest.mark.parametrize("ranges", ["n = 7", "n = 3", "n < 0", "n % 40 = 3", "n BETWEEN 2 AND 70"])
@pytest.mark.parametrize("join", ["JOIN", "RIGHT JOIN"])
def test_ranges_prune(client, engine, tables, join, ranges):
    query = (
        f"SELECT n, count(id), sum(id) FROM pruned_readings {join} (SELECT * FROM pruned_ranges"
        f" WHERE {ranges}) r ON x >= low AND high > x GROUP BY n ORDER BY n"
    )
    assert run_query(client, engine, tables, query) < ROW_COUNT / 4


def test_ranges_do_not_prune_the_rows_that_an_outer_join_keeps(client, engine, tables):
    query = (
        "SELECT count(*), count(n) FROM pruned_readings LEFT JOIN (SELECT * FROM pruned_ranges WHERE n = 7) r"
        " ON x BETWEEN low AND high"
    )
    assert run_query(client, engine, tables, query) >= ROW_COUNT


def test_the_left_keys_of_an_asof_join_prune(client, engine, tables):
    select = "SELECT n, id FROM (SELECT n, n * 2.5 + 1 AS at_x FROM pruned_ranges) r"
    query = f"{select} ASOF JOIN pruned_readings MATCH_CONDITION (at_x >= x) ON n = key ORDER BY n"
    reference = f"{select} ASOF LEFT JOIN pruned_readings ON n = key AND at_x >= x ORDER BY n"
    assert run_query(client, engine, tables, query, reference) < ROW_COUNT / 4


def test_the_outer_keys_of_a_lateral_join_prune(client, engine, tables):
    query = (
        "SELECT n, id FROM pruned_ranges r, LATERAL (SELECT id FROM pruned_readings WHERE key = r.n"
        " ORDER BY id DESC LIMIT 1) latest WHERE n < 50 ORDER BY n"
    )
    assert run_query(client, engine, tables, query) < ROW_COUNT / 4


def test_a_table_of_polygons_prunes(client, tables):
    triangles = [f"POLYGON(({west} 0, {west + 1} 0, {west} 1, {west} 0))" for west in (10, 70, 150)]
    client.append("pruned_fences", pa.table({"n": range(3), "wkt": triangles}), create=True)
    ids = np.arange(ROW_COUNT)
    client.append("pruned_points", pa.table({"lon": ids // 10 / 600, "lat": ids % 10 / 9.7}), create=True)
    result = client.sql(
        "SELECT n, count(*) FROM pruned_points JOIN pruned_fences ON within_polygon(lon, lat, wkt) GROUP BY n"
        " ORDER BY n"
    )
    expected = sum(step / 600 + row / 9.7 <= 1 for step in range(601) for row in range(10))
    assert result.to_arrow()[1].to_pylist() == [expected] * 3
    assert result.stats.rows_scanned < ROW_COUNT / 4


@pytest.mark.parametrize("keys", ["n >= 0", "n <> 100"])
@pytest.mark.parametrize("test", ["IN", "NOT IN"])
def test_consecutive_keys_and_keys_with_a_gap_select_exactly(client, engine, tables, test, keys):
    query = (
        f"SELECT count(*), sum(id) FROM pruned_readings WHERE key {test}"
        f" (SELECT n FROM pruned_ranges WHERE {keys})"
    )
    assert run_query(client, engine, tables, query) < ROW_COUNT / 4 or test == "NOT IN"


@pytest.mark.parametrize("join", ["JOIN", "RIGHT JOIN", "LEFT JOIN"])
def test_the_range_of_too_many_keys_prunes(client, engine, tables, join):
    positions = np.arange(150_000)
    keys = pa.table({"n": positions, "wide_key": pa.array(positions * 2 + 7, mask=positions % 1000 == 1)})
    name = f"many_keys_{join.split()[0].lower()}"
    client.append(name, keys, create=True)
    query = (
        f"SELECT count(*), sum(id) FROM pruned_readings {join} (SELECT * FROM {name} WHERE n < 110000) k"
        " ON id = wide_key"
    )
    scanned_count = run_query(client, engine, {**tables, name: keys}, query)
    # The keys are scanned three times: until they prove too many, for their range, and for the join.
    assert (scanned_count < ROW_COUNT) == (join != "LEFT JOIN")
