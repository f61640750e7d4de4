"""Joins, sorts, `unnest` and groupings of wide rows in a small gateway, and searches of long lists."""

from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from gateway import get_root_token, read_peak_bytes, run_query, start_gateway

LIMIT_BYTES = 512 << 20
WIDE_ROW = "(SELECT n, repeat('x', 200000 + n) AS text FROM numbers WHERE n = 1)"
ROWS = "(SELECT n FROM numbers WHERE n < 8000)"
# Only its last row is wide, and it is the larger side of a join.
LATE_WIDE_ROW = (
    "(SELECT n, 'x' AS text FROM numbers WHERE n >= 8000 "
    "UNION ALL SELECT n, repeat('x', 200000 + n) FROM numbers WHERE n = 1)"
)
# It is not evaluated during planning.
LATE_SUBQUERY = f"(SELECT text FROM {WIDE_ROW} WHERE random() < 2)"
CUBE_KEYS = ", ".join(f"n + {index}" for index in range(11))
# Each copies 200 KB to 8,000 rows.
COPYING_QUERIES = {
    "cross_join": f"SELECT text, b.n FROM {WIDE_ROW} a, {ROWS} b",
    "hash_join": f"SELECT text, b.n FROM {WIDE_ROW} a JOIN {ROWS} b ON a.n = sign(b.n + 1)",
    "lookup_join": f"SELECT text, b.n FROM {ROWS} b LEFT JOIN {WIDE_ROW} a ON a.n = sign(b.n + 1)",
    "nested_loop_join": f"SELECT text, b.n FROM {WIDE_ROW} a JOIN {ROWS} b ON a.n < b.n + 2",
    "asof_join": f"SELECT text, b.n FROM {ROWS} b ASOF JOIN {WIDE_ROW} a MATCH_CONDITION (b.n + 1 >= a.n)",
    "late_row": f"SELECT text, b.n FROM {LATE_WIDE_ROW} a JOIN {ROWS} b ON a.n = sign(b.n + 1)",
    "unnest": f"SELECT text, unnest(range(8000)) AS n FROM {WIDE_ROW}",
    "filter": f"SELECT * FROM (SELECT text, unnest(range(24000)) AS n FROM {WIDE_ROW}) WHERE n % 3 = 0",
    "list": "SELECT array_to_string(texts, '') AS text, b.n "
    f"FROM (SELECT array_agg(text) AS texts FROM {WIDE_ROW}) a, {ROWS} b",
}
OVERSIZED_QUERIES = {
    "subquery": f"SELECT {LATE_SUBQUERY}, n FROM {ROWS}",
    "subquery_argument": f"SELECT max({LATE_SUBQUERY}) FROM {ROWS} GROUP BY n % 2",
    "constant_in_scan": f"SELECT max(CASE WHEN n > 0 THEN repeat('x', 200000) END) FROM {ROWS}",
    "nested_unnest": f"SELECT text, unnest(unnest([range(8000)])) FROM {WIDE_ROW}",
    "grouping_sets": f"SELECT min(repeat(text, 3)) FROM {WIDE_ROW} GROUP BY CUBE ({CUBE_KEYS})",
    "shared_columns": "SELECT "
    + ", ".join(f"text AS c{index}" for index in range(1000))
    + " FROM (SELECT max(repeat('x', 1000000 + n)) AS text FROM numbers WHERE n = 1)",
}
# The rows of `mixed` fall into every class of width.
MIXED_QUERIES = [
    *(
        f"SELECT a.id, b.id, length(a.text), length(b.text) FROM mixed a {kind} JOIN "
        f"(SELECT id, key, left(text, 20) AS text FROM mixed WHERE id % 50 = 0) b ON {condition}"
        for kind in ["INNER", "LEFT", "RIGHT", "FULL"]
        for condition in ["a.key = b.key", "a.key + b.key = 700 AND a.text <> b.text"]
    ),
    *(
        f"SELECT id, length(text) FROM mixed a WHERE {test} (SELECT 1 FROM mixed b "
        "WHERE a.key = b.key AND a.text < b.text)"
        for test in ["EXISTS", "NOT EXISTS"]
    ),
    "SELECT id, length(text), n FROM (SELECT id, text, unnest(range(id % 300)) n FROM mixed WHERE key < 9)",
    "SELECT id, length(text), n, m FROM (SELECT id, text, unnest(range(200)) AS n, "
    "unnest(CASE WHEN id % 2 = 0 THEN range(300) END) AS m FROM mixed WHERE length(text) > 50000)",
    "SELECT key % 3, id % 5, length(max(text)), count(*) FROM mixed GROUP BY CUBE (key % 3, id % 5)",
    "SELECT id, length(lag(text) OVER (ORDER BY key, id)) FROM mixed",
]


@pytest.fixture
def gateway(cluster, numbers):
    with start_gateway(cluster, "--no-organize", "--memory-limit", str(LIMIT_BYTES)) as running_gateway:
        yield running_gateway


@pytest.fixture(scope="module")
def mixed(client):
    widths = {1000: 100, 2003: 3000, 3001: 20_000, 4001: 150_000, 9001: 1_500_000}
    texts = [
        str(index) + "x" * max([0] + [width for step, width in widths.items() if index % step == step - 1])
        for index in range(20_000)
    ]
    rows = pa.table(
        {"id": range(len(texts)), "key": [index % 997 for index in range(len(texts))], "text": texts}
    )
    client.append("mixed", rows, create=True)
    return rows


def fetch_rows(cluster, gateway, query):
    with gateway.connect(get_root_token(cluster)) as connection, connection.cursor() as cursor:
        cursor.execute(query)
        return cursor.fetchall()


@pytest.mark.parametrize("name", COPYING_QUERIES)
def test_copies_of_a_wide_value_stay_within_the_memory_limit(cluster, gateway, name):
    query = f"SELECT sum(octet_length(text)), count(DISTINCT n) FROM ({COPYING_QUERIES[name]})"
    assert fetch_rows(cluster, gateway, query) == [(8000 * 200_001, 8000)]
    assert read_peak_bytes(gateway) <= LIMIT_BYTES


@pytest.mark.parametrize("name", OVERSIZED_QUERIES)
def test_a_row_with_too_many_copies_is_rejected(cluster, gateway, name):
    assert "query's limit" in run_query(gateway, get_root_token(cluster), OVERSIZED_QUERIES[name])
    assert read_peak_bytes(gateway) <= LIMIT_BYTES


def test_rows_of_mixed_widths_give_the_results_of_duckdb(cluster, gateway, mixed):
    for query in MIXED_QUERIES:
        expected_rows = sorted(duckdb.sql(query).fetchall(), key=repr)
        assert sorted(fetch_rows(cluster, gateway, query), key=repr) == expected_rows, query


@pytest.mark.parametrize(
    ("row_count", "get_width"),
    [
        (200_000, lambda index: 640),
        (200_000, lambda index: 5000 if index >= 160_000 else 1),
        (2000, lambda index: 100_000),
    ],
    ids=["uniform", "late_wide_rows", "few_rows"],
)
def test_a_sort_of_wide_rows_spills_and_is_stable(cluster, client, gateway, table_name, row_count, get_width):
    texts = [str(index).ljust(get_width(index), "x") for index in range(row_count)]
    client.append(table_name, pa.table({"n": range(row_count), "text": texts}), create=True)
    rows = fetch_rows(cluster, gateway, f"SELECT * FROM {table_name} ORDER BY n % 1000")
    assert rows == sorted(enumerate(texts), key=lambda row: row[0] % 1000)
    assert read_peak_bytes(gateway) <= LIMIT_BYTES


def test_a_projection_with_wide_results_runs_in_slices(cluster, gateway):
    query = "SELECT repeat(lpad(CAST(n AS TEXT), 640), 20) FROM numbers WHERE n < 20000"
    assert run_query(gateway, get_root_token(cluster), query) == 20_000


def test_a_grouping_by_wide_keys_spills(cluster, gateway):
    query = "SELECT DISTINCT lpad(CAST(n AS TEXT), 640) FROM numbers WHERE n < 300000"
    assert run_query(gateway, get_root_token(cluster), query) == 300_000
    assert read_peak_bytes(gateway) <= LIMIT_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scan's filter runs on whole batches")
def test_wide_intermediate_values_fit_a_small_gateway(cluster, gateway):
    query = "SELECT n FROM numbers WHERE n < 20000 AND length(repeat(lpad(CAST(n AS TEXT), 640), 20)) > 5"
    assert run_query(gateway, get_root_token(cluster), query) == 20_000


def test_a_window_that_cannot_copy_its_input_is_rejected(cluster, gateway):
    query = f"SELECT text, sum(n) OVER () FROM (SELECT text, unnest(range(1400)) AS n FROM {WIDE_ROW})"
    assert "memory" in run_query(gateway, get_root_token(cluster), query)
    assert read_peak_bytes(gateway) <= LIMIT_BYTES


def test_a_list_that_is_too_long_for_in_is_searched(cluster, gateway):
    evens = "range(0, 400000, 2)"
    conditions = {
        f"n = ANY({evens})": 200_000,
        f"n <> ALL({evens})": 800_000,
        f"n <> ALL(array_append({evens}, NULL))": 0,
        f"NOT array_has(array_append({evens}, NULL), n)": 800_000,
        f"array_has({evens}, nullif(n, 1)) IS NULL": 1,
        f"array_has({evens}, n) <> array_has(range(1, 400000, 2), n)": 400_000,
        f"CAST(n AS DOUBLE) * -1 = ANY(CAST({evens} AS DOUBLE[]))": 1,
        f"CAST(n AS TEXT) = ANY(CAST({evens} AS TEXT[]))": 200_000,
    }
    for condition, row_count in conditions.items():
        query = f"SELECT count(*) FROM numbers WHERE {condition}"
        assert fetch_rows(cluster, gateway, query) == [(row_count,)], condition


@pytest.fixture(scope="module")
def outliers(client):
    texts = ["x" * 1_500_000 if index == 500 else "note" for index in range(20_000)]
    client.append("outliers", pa.table({"id": range(20_000), "text": texts}), create=True)


def count_batches(cluster, gateway, query):
    with gateway.connect(get_root_token(cluster)) as connection, connection.cursor() as cursor:
        cursor.execute(query)
        return sum(1 for _ in cursor.fetch_record_batch())


def test_one_wide_row_does_not_shorten_the_other_batches_of_a_sort(cluster, gateway, outliers):
    query = "SELECT text, row_number() OVER (ORDER BY id * 7 % 1000, id) FROM outliers"
    assert count_batches(cluster, gateway, query) < 100


def test_one_wide_row_does_not_shorten_the_other_batches_of_a_join(cluster, gateway, outliers):
    build_rows = "(SELECT * FROM outliers WHERE id < 1000)"
    query = f"SELECT a.text, b.id FROM {build_rows} a JOIN outliers b ON a.id = b.id % 400"
    assert count_batches(cluster, gateway, query) < 100


@pytest.mark.parametrize(
    "source",
    [
        "{} a JOIN outliers b ON a.id = b.id % 1000",
        "{} a LEFT JOIN outliers b ON a.id = b.id % 400",
        "{} a JOIN outliers b ON a.id + b.id < 200",
    ],
)
def test_a_join_that_reads_one_wide_row_returns_long_batches(cluster, gateway, outliers, source):
    query = "SELECT a.text, b.id FROM " + source.format("(SELECT * FROM outliers WHERE id < 1000)")
    assert count_batches(cluster, gateway, query) < 300


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pattern is compiled for each short batch")
def test_one_wide_row_does_not_slow_the_condition_of_a_nested_loop_join(cluster, gateway, outliers):
    def read_cpu_ticks():
        return sum(map(int, Path(f"/proc/{gateway.process_id}/stat").read_text().split()[13:15]))

    def measure_join(first_id):
        start_ticks = read_cpu_ticks()
        query = (
            f"SELECT a.id FROM (SELECT * FROM outliers WHERE id BETWEEN {first_id} AND {first_id + 3}) a "
            "JOIN (SELECT * FROM outliers WHERE id BETWEEN 1000 AND 3000) b "
            r"ON a.text < b.text OR b.text ~ '\w{4} \d+9$' AND a.id < b.id"
        )
        fetch_rows(cluster, gateway, query)
        return read_cpu_ticks() - start_ticks

    narrow_ticks = min(measure_join(400) for _ in range(3))
    assert measure_join(500) < 4 * narrow_ticks + 10


def test_a_sort_of_uniform_wide_rows_returns_long_batches(cluster, client, gateway, table_name):
    texts = [f"{index:0300}" for index in range(40_000)]
    client.append(table_name, pa.table({"id": range(len(texts)), "text": texts}), create=True)
    query = f"SELECT text, row_number() OVER (ORDER BY id % 4, id) FROM {table_name}"
    assert count_batches(cluster, gateway, query) < 50
