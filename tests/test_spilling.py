"""The temporary files of a gateway's sorts and groupings."""

import contextlib
import os
import signal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from adbc_driver_manager import Error
from gateway import encode_field, get_root_token, run_query, start_gateway
from pyarrow import flight

ROW_COUNT = 1_500_000
TEXT_SORT = "SELECT n, lpad(n::TEXT, 100, 'x') FROM numbers ORDER BY n % 1000"


@pytest.fixture(scope="module")
def events(cluster):
    """Creates the table `spilled_events` of seven `BIGINT` columns, and returns its rows."""
    generator = np.random.default_rng(1)
    columns = {name: generator.integers(0, 3_000_000, ROW_COUNT) for name in ["ts", "a", "b", "c", "d", "e"]}
    rows = pa.table({"id": np.arange(ROW_COUNT)} | columns)
    cluster.append_rows("spilled_events", rows)
    return rows


@pytest.fixture(autouse=True, params=["auto", "never"])
def exchange_policy(request, cluster, monkeypatch):
    """With `never` the gateway runs every operator, as it does after a failed exchange."""
    monkeypatch.setenv("RESTOW_EXCHANGES", request.param)
    return request.param


def start_limited_gateway(cluster, query_limit):
    options = ["--no-organize", "--memory-limit", "2GiB", "--query-memory-limit", query_limit]
    return start_gateway(cluster, *options)


def read_rows(cluster, query_limit, query):
    with (
        start_limited_gateway(cluster, query_limit) as gateway,
        gateway.connect(get_root_token(cluster)) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute(query)
        return cursor.fetch_arrow_table()


def count_open_files(gateway, directory):
    file_count = 0
    for path in Path(f"/proc/{gateway.process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            file_count += path.readlink().is_relative_to(directory)
    return file_count


def test_a_pushed_down_grouping_stops_at_the_spill_limit(cluster, numbers, exchange_policy):
    groups = "SELECT lpad(n::TEXT, {}, 'x'), max(n) n FROM numbers GROUP BY 1"
    query = f"SELECT count(*), max(n) FROM ({groups})"
    with start_limited_gateway(cluster, "16MiB") as gateway:
        token = get_root_token(cluster)
        if exchange_policy == "auto":
            # The nodes reduce these groups, so only a query that returns them makes the gateway hold them.
            assert run_query(gateway, token, query.format(160)) == 1
        error = str(run_query(gateway, token, (groups if exchange_policy == "auto" else query).format(160)))
        assert "cannot spill the groups" in error and f"limit of {128 << 20} bytes" in error
        assert run_query(gateway, token, query.format(10)) == 1


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_a_stopped_gateway_leaves_no_spill_file(cluster, numbers, tmp_path, monkeypatch, signal_number):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    authorization = f"Bearer {get_root_token(cluster)}".encode()
    options = flight.FlightCallOptions(headers=[(b"authorization", authorization)])
    type_url = encode_field(b"\x0a", b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery")
    command = type_url + encode_field(b"\x12", encode_field(b"\x0a", TEXT_SORT.encode()))
    with start_limited_gateway(cluster, "64MiB") as gateway, flight.connect(gateway.flight_url) as client:
        info = client.get_flight_info(flight.FlightDescriptor.for_command(command), options)
        # The unread result keeps the sort's files open.
        reader = client.do_get(info.endpoints[0].ticket, options)
        reader.read_chunk()
        assert count_open_files(gateway, tmp_path) > 0
        os.kill(gateway.process_id, signal_number)
        os.waitid(os.P_PID, gateway.process_id, os.WEXITED | os.WNOWAIT)
        assert list(tmp_path.iterdir()) == []


def test_a_sort_of_fixed_width_rows_spills(cluster, events):
    rows = read_rows(cluster, "64MiB", "SELECT * FROM spilled_events ORDER BY ts")
    assert rows["id"].equals(events.sort_by("ts")["id"])


def test_a_sort_with_a_large_offset_spills(cluster, events):
    query = "SELECT id, a, ts FROM spilled_events ORDER BY ts LIMIT 100 OFFSET 1400000"
    assert read_rows(cluster, "64MiB", query)["id"].equals(events.sort_by("ts")["id"][1_400_000:1_400_100])


def test_a_window_with_an_outer_sort_spills(cluster, events):
    query = "SELECT id, sum(a) OVER (ORDER BY ts, id) AS total FROM spilled_events ORDER BY id"
    order = np.argsort(events["ts"].to_numpy(), kind="stable")
    expected = np.empty(ROW_COUNT, np.int64)
    expected[order] = events["a"].to_numpy()[order].cumsum()
    assert read_rows(cluster, "128MiB", query)["total"].cast(pa.int64()).equals(pa.chunked_array([expected]))


def test_a_partition_that_is_too_large_to_hold_follows_small_ones(cluster, numbers):
    query = (
        "SELECT sum(previous * (n % 7)), sum(position) FROM (SELECT n, lag(n) OVER w AS previous,"
        " row_number() OVER w AS position FROM numbers"
        " WINDOW w AS (PARTITION BY least(n - n % 10, 50000) ORDER BY n))"
    )
    rows = np.arange(1_000_000)
    positions = np.where(rows < 50_000, rows % 10, rows - 50_000)
    expected = [((rows - 1) * (rows % 7))[positions > 0].sum(), (positions + 1).sum()]
    assert [column[0].as_py() for column in read_rows(cluster, "32MiB", query).columns] == expected


@pytest.mark.xfail(strict=True, reason="a function reserves too much memory beside a top-k of its results")
def test_a_sort_of_long_text_with_a_limit_spills(cluster, numbers):
    query = "SELECT lpad(n::TEXT, 1000, 'x') AS text FROM numbers WHERE n < 90000 ORDER BY text LIMIT 80000"
    assert len(read_rows(cluster, "64MiB", query)) == 80_000


def test_a_top_k_of_long_stored_text_spills(cluster, table_name):
    texts = [str(n).ljust(1000, "x") for n in range(90_000)]
    cluster.append_rows(table_name, pa.table({"text": texts}))
    query = f"SELECT * FROM (SELECT text FROM {table_name} UNION ALL SELECT 'z') ORDER BY text LIMIT 80000"
    rows = read_rows(cluster, "64MiB", query)
    assert rows[0].to_pylist() == sorted(texts)[:80_000]


@pytest.mark.parametrize("row_count", [300_000, 500_000, 700_000, 900_000])
def test_a_top_k_near_the_memory_limit_keeps_the_order_of_ties(cluster, events, row_count):
    query = f"SELECT id, a, b FROM spilled_events ORDER BY ts % 1000 DESC LIMIT {row_count}"
    expected = np.argsort(-(events["ts"].to_numpy() % 1000), kind="stable")[:row_count]
    assert np.array_equal(read_rows(cluster, "64MiB", query)["id"].to_numpy(), expected)


def test_a_top_k_that_fits_in_memory_does_not_spill_its_input(cluster, numbers):
    source = " UNION ALL ".join(["SELECT n FROM numbers"] * 10)
    rows = read_rows(cluster, "16MiB", f"SELECT n FROM ({source}) ORDER BY n LIMIT 100000")
    assert np.array_equal(rows["n"].to_numpy(), np.arange(10_000).repeat(10))


@pytest.mark.xfail(strict=True, reason="a top-k changes to a sort at 7/8 of the query's memory limit")
def test_a_top_k_just_below_the_memory_limit_does_not_spill_its_input(cluster, numbers):
    source = " UNION ALL ".join(f"SELECT n + {index * 1_000_000} AS n FROM numbers" for index in range(4))
    columns = ", ".join(f"n + {index} AS c{index}" for index in range(8))
    rows = read_rows(cluster, "16MiB", f"SELECT {columns} FROM ({source}) ORDER BY c0 LIMIT 106000")
    assert np.array_equal(rows["c0"].to_numpy(), np.arange(106_000))


@pytest.mark.xfail(strict=True, reason="a scan's top-k does not reserve the query's memory")
def test_a_pushed_down_top_k_obeys_the_query_limits(cluster, table_name):
    """The result has 85 MB, more than the memory limit of 8 MiB and the spill limit of 64 MiB together."""
    cluster.append_rows(table_name, pa.table({"text": [str(n).ljust(1000, "x") for n in range(90_000)]}))
    with pytest.raises(Error, match="does not fit in memory"):
        read_rows(cluster, "8MiB", f"SELECT text FROM {table_name} ORDER BY text LIMIT 85000")


def test_a_top_k_of_a_join_does_not_spill_its_input(cluster, numbers):
    factors = ", ".join(f"({index % 2}, {-index})" for index in range(16))
    query = (
        f"SELECT n, v FROM numbers JOIN (VALUES {factors}) f (k, v) ON n % 2 = k ORDER BY n % 1000 LIMIT 10"
    )
    expected = {"n": [0] * 8 + [1000] * 2, "v": [*range(0, -16, -2), 0, -2]}
    assert read_rows(cluster, "32MiB", query).to_pydict() == expected


@pytest.mark.parametrize(
    "source", ["spilled_events r LEFT JOIN spilled_events l", "spilled_events l RIGHT JOIN spilled_events r"]
)
def test_a_top_k_limits_the_outer_input_of_a_join(request, cluster, events, exchange_policy, source):
    if exchange_policy == "never" and "RIGHT" in source:
        request.applymarker(
            pytest.mark.xfail(strict=True, raises=Error, reason="no limit enters a right join")
        )
    query = f"SELECT r.*, l.a AS x, l.b AS y, l.c AS z FROM {source} ON l.id = r.id ORDER BY r.id LIMIT 10"
    assert read_rows(cluster, "16MiB", query)["id"].to_pylist() == list(range(10))


def test_a_sort_with_nulls_spills_under_a_small_limit(cluster, table_name):
    row_count = 1_200_000
    generator = np.random.default_rng(1)
    values = generator.integers(0, 300_000, row_count)
    mask = generator.random(row_count) < 0.05
    names = pa.array(np.char.add("carrier-name-", values.astype(str)), mask=mask)
    columns = {"id": np.arange(row_count), "k": pa.array(values, mask=mask), "g": values % 7, "ts": values}
    rows = pa.table(columns | {"x": pa.array(values / 8, mask=mask), "s": names, "b": mask})
    cluster.append_rows(table_name, rows)
    result = read_rows(cluster, "32MiB", f"SELECT * FROM {table_name} ORDER BY s")
    assert result["id"].equals(rows.sort_by("s")["id"])
