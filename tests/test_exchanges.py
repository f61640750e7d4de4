"""A query that runs on the nodes has the bits and the order of the same query in the client."""

import pyarrow as pa
import pytest
import test_determinism
from comparison import assert_same_bits, assert_same_values

# Each has a defined order, which often follows from `_row_id` alone.
QUERIES = [
    "SELECT i32, count(*), sum(lat), avg(price), stddev(lon), min(label) FROM {t} GROUP BY 1 ORDER BY 2 DESC",
    "SELECT f64, f32, count(*) FROM {t} GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 50",
    "SELECT count(DISTINCT i32), count(DISTINCT label), count(DISTINCT f64), sum(lat) FROM {t}",
    "SELECT count(DISTINCT i32), count(*) FROM {t} WHERE id < 0",
    "SELECT u8, count(DISTINCT payload), count(DISTINCT wide), max(ts_ms) FROM {t} GROUP BY 1 ORDER BY 1",
    "SELECT i16, max(lat) - min(lat) AS spread FROM {t} GROUP BY 1 HAVING count(*) > 40 ORDER BY 2 LIMIT 9",
    "SELECT n, count(*), sum(s) FROM (SELECT count(*) n, sum(lon) s FROM {t} GROUP BY i32) GROUP BY"
    " n LIMIT 9",
    "SELECT u16, arg_max(label, ts_us), arg_min(id, f32) FROM {t} GROUP BY 1 HAVING count(*) > 9 LIMIT 99",
    "SELECT i16, median(lat), percentile_cont(0.9) WITHIN GROUP (ORDER BY f64) FROM {t} GROUP BY 1 LIMIT 500",
    "SELECT label, array_agg(id), array_agg(DISTINCT i8), corr(lat, lon) FROM {t} GROUP BY 1 ORDER BY 1",
    "SELECT id, lag(id) OVER w, lead(label, 2, 'none') OVER w, rank() OVER w, sum(lat) OVER w FROM {t}"
    " WINDOW w AS (PARTITION BY f32 ORDER BY i8) LIMIT 20000",
    "SELECT id, row_number() OVER (PARTITION BY i16), count(*) OVER (PARTITION BY label, flag) FROM {t}"
    " ORDER BY u8",
    "SELECT sum(step), count(step), count(DISTINCT step), var_pop(step) FROM"
    " (SELECT i32 - lag(i32) OVER (PARTITION BY u16 ORDER BY day) AS step FROM {t}) GROUP BY step %"
    " 5 ORDER BY 1",
    "SELECT count(DISTINCT step), sum(DISTINCT step) FROM"
    " (SELECT i32 - lag(i32) OVER (PARTITION BY u16 ORDER BY day) AS step FROM {t})",
    "SELECT count(*), sum(n), min(n) FROM (SELECT rank() OVER (PARTITION BY i8 ORDER BY id) n FROM"
    " {t} WHERE id < 0)",
    "SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY u8, ts_s ORDER BY flag) n FROM {t})"
    " WHERE n = 1 LIMIT 300",
    "SELECT id, lag([i8, i16]) OVER w, lag(ts_s - ts_ns) OVER w FROM {t} WINDOW w AS (PARTITION BY"
    " day) LIMIT 999",
    "SELECT a.id, b.id FROM {t} a FULL JOIN {t} b ON a.i32 = b.i32 + 4000 AND a.u8 = b.u8 LIMIT 70000",
    "SELECT a.u8, b.flag, count(*), sum(b.lat) FROM {t} a JOIN {t} b ON a.ts_s = b.ts_s GROUP BY 1,"
    " 2 LIMIT 99",
    "SELECT a.id, b.id, c.id FROM {t} a LEFT JOIN {t} b ON a.i32 = b.i32 AND a.id < b.id"
    " JOIN {t} c ON c.i32 = a.i32 + 1 AND c.flag = a.flag ORDER BY a.flag LIMIT 5000",
    "SELECT a.id, b.id FROM {t} a ASOF JOIN {t} b MATCH_CONDITION (a.day > b.day) ON a.i16 = b.i16"
    " LIMIT 9000",
    "SELECT count(b.id), sum(b.id) FROM {t} a ASOF JOIN {t} b MATCH_CONDITION (a.f32 <= b.f32) ON"
    " a.label = b.label",
    "SELECT count(*), sum(a.id) FROM {t} a JOIN (SELECT * FROM {t} WHERE id < 20) b ON a.lat"
    " BETWEEN b.lat AND b.lon",
    "SELECT i16, lat FROM {t} GROUP BY 1, 2 HAVING sum(lat) > (SELECT max(lat) - 1 FROM {t})"
    " AND count(*) < (SELECT count(*) FROM {t} WHERE flag) ORDER BY 1, 2",
    "SELECT a.id, b.id FROM {t} a, LATERAL (SELECT id FROM {t} WHERE i16 = a.i16 ORDER BY f32 DESC, label"
    " NULLS FIRST LIMIT 2) b LIMIT 9000",
    "SELECT id, lag(id) OVER (PARTITION BY u8) FROM (SELECT * FROM {t} ORDER BY f64 DESC, flag OFFSET 0)"
    " LIMIT 9000",
    "SELECT i32, label FROM {t} UNION SELECT i16, 'none' FROM {t} UNION SELECT u8, max(label) FROM {t}"
    " GROUP BY 1 LIMIT 50000",
    "SELECT count(DISTINCT x), sum(y) FROM (SELECT i32 x, lat y FROM {t} UNION ALL SELECT id, lon FROM {t})"
    " GROUP BY x % 3 ORDER BY 1, 2",
    "SELECT id, lag(id) OVER (PARTITION BY x) FROM (SELECT id, u8 x FROM {t} UNION ALL SELECT -id, i8"
    " FROM {t}) LIMIT 50000",
    "SELECT * FROM {t} ORDER BY -f64 DESC NULLS LAST, label",
    "SELECT id, payload FROM {t} WHERE i8 > 0 ORDER BY flag, ts_s - ts_ns LIMIT 2000000 OFFSET 9000",
    "SELECT id FROM {t} WHERE id < 0 ORDER BY lat + 1",
    "SELECT a.id, b.label FROM {t} a JOIN {t} b ON a.ts_s = b.ts_s ORDER BY b.label, a.f32",
]

RANKS = "row_number() OVER w, rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, ntile(7) OVER w"
TOTALS = ", ".join(
    f"{call} OVER w"
    for call in [
        "count(*)",
        "count(label)",
        "sum(lat)",
        "sum(f64)",
        "avg(f32)",
        "sum(i32) FILTER (WHERE flag)",
        "avg(price)",
        "min(f64)",
        "max(ts_ms)",
    ]
)
NEIGHBORS = "lag(label) OVER w, lead(id, 3, -1) OVER w, lag(lat, -2) OVER w"
# Windows without `PARTITION BY`, as the functions and the rest of the window.
GLOBAL_WINDOWS = [
    *(
        (f"{RANKS}, dense_rank() OVER w", f"ORDER BY {keys}")
        for keys in ["flag", "f64 DESC", "label, u8", "id"]
    ),
    ("row_number() OVER w, rank() OVER w, ntile(100000) OVER w, sum(lat) OVER w", ""),
    *((TOTALS, f"ORDER BY {keys}") for keys in ["flag DESC", "i16 NULLS FIRST", "lat, id"]),
    (TOTALS, "ORDER BY u8 ROWS UNBOUNDED PRECEDING"),
    (TOTALS, "ORDER BY u8 ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"),
    ("stddev(lat) OVER w, sum(lon) OVER w", "ORDER BY i8"),
    (NEIGHBORS, "ORDER BY flag"),
    (f"{NEIGHBORS}, {RANKS}, sum(lon) OVER w", "ORDER BY i8 DESC"),
    (f"{TOTALS}, first_value(id) OVER w", "ORDER BY f32 ROWS BETWEEN 40 PRECEDING AND 9 FOLLOWING"),
    (
        "array_agg(id) OVER w, last_value(label) OVER w",
        "ORDER BY day ROWS BETWEEN 2 FOLLOWING AND 4 FOLLOWING",
    ),
]


def explain_query(client, query: str) -> str:
    return "\n".join(client.sql(f"EXPLAIN ANALYZE {query}").to_arrow().column(0).to_pylist())


@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_nodes_give_the_bits_and_the_order_of_the_client(client, exchange_client, layouts, query):
    expected = client.sql(query.format(t=layouts[0])).to_arrow()
    for layout in [layouts[0], layouts[-1]]:
        assert_same_bits(exchange_client.sql(query.format(t=layout)).to_arrow(), expected, layout)
    assert "on the nodes" in explain_query(exchange_client, query.format(t=layouts[0]))


@pytest.mark.parametrize(("functions", "window"), GLOBAL_WINDOWS, ids=range(len(GLOBAL_WINDOWS)))
@pytest.mark.parametrize("condition", ["true", "id % 5000 = 1"])
def test_ranges_compute_a_window_without_partitions(
    client, exchange_client, layouts, functions, window, condition
):
    query = (
        f"SELECT id, {functions} FROM {layouts[-1]} WHERE {condition} WINDOW w AS ({window}) LIMIT 1000000"
    )
    assert_same_bits(exchange_client.sql(query).to_arrow(), client.sql(query).to_arrow(), query)
    assert "partitioned by ranges" in explain_query(exchange_client, query)


@pytest.mark.parametrize("query", test_determinism.QUERIES, ids=range(len(test_determinism.QUERIES)))
def test_order_sensitive_queries_do_not_depend_on_where_they_run(client, exchange_client, layouts, query):
    query = test_determinism.remove_brackets(query, keep_contents=False).format(t=layouts[-1])
    assert_same_bits(exchange_client.sql(query).to_arrow(), client.sql(query).to_arrow(), query)


def test_nodes_plan_with_the_parameters_and_the_time_of_the_client(client, exchange_client, layouts):
    query = (
        f"SELECT count(*), sum((now() - ts_us > step)::INT) FROM (SELECT ts_us, ts_us - lag(ts_us, ?) OVER"
        f" (PARTITION BY u8) AS step FROM {layouts[0]} WHERE i8 IN (?)) WHERE ts_us::TEXT > ?"
    )
    parameters = [2, [1, 2, 3], "'\\'"]
    expected = client.sql(query, parameters).to_arrow()
    result = exchange_client.sql(query, parameters)
    assert_same_bits(result.to_arrow(), expected, query)
    assert result.stats.bytes_received < 10_000


def test_an_error_on_the_nodes_counts_only_if_the_client_meets_it(exchange_client, layouts):
    import restow

    query = f"SELECT 1 / (29999 - id + 0 * row_number() OVER (PARTITION BY u8)) FROM {layouts[0]}"
    assert len(exchange_client.sql(f"{query} LIMIT 5").to_arrow()) == 5
    with pytest.raises(restow.RestowError, match="(?i)zero"):
        exchange_client.sql(query).to_arrow()


LARGE_QUERIES = [
    "SELECT count(DISTINCT key * 7919), count(*) FROM {t}",
    "SELECT key, count(*) AS n, sum(id) FROM {t} GROUP BY key ORDER BY n DESC, key LIMIT 10",
    "SELECT key, sum(id) FROM {t} GROUP BY key HAVING sum(id) % 100000 = 1 ORDER BY key",
    "SELECT sum(step), count(*) FROM (SELECT id - lag(id) OVER (PARTITION BY key ORDER BY id) AS"
    " step FROM {t})",
    "SELECT max(n) FROM (SELECT row_number() OVER (PARTITION BY key ORDER BY id) AS n FROM {t}"
    " WHERE id % 9 > 0)",
    "SELECT count(*), sum(a.id - b.id) FROM {t} a JOIN {t} b ON a.key = b.id",
    "SELECT sum(n % 1000 * id) FROM (SELECT id, rank() OVER (ORDER BY greatest(key, 1000000)) AS n FROM {t})",
    "SELECT id FROM {t} ORDER BY key + 1, id DESC LIMIT 5 OFFSET 5000000",
    # The first few pages of each node cover most of these rows.
    "SELECT count(DISTINCT key * 7919) FROM {t} WHERE id < 2400000",
    # These groups do not reduce their rows, apart from a frequent key that starts late.
    "SELECT count(*), sum(latest), sum(n * n), min(label) FROM (SELECT arg_max(id + key, id) AS latest,"
    " count(*) AS n, max(key::TEXT) AS label FROM {t} GROUP BY key * 99, nullif(id % 2, 0))",
    "SELECT CASE WHEN id < 3000000 OR id % 9 > 0 THEN key * 99 END AS k, count(*) AS n, avg(id) FROM {t}"
    " GROUP BY 1 ORDER BY n DESC, k LIMIT 10",
]


@pytest.fixture(scope="module")
def large_rows(client):
    import numpy as np

    ids = np.arange(6_000_000)
    rows = pa.table({"id": ids, "key": ids * 2_654_435_761 % 2_500_009})
    for offset in range(0, len(rows), 500_000):
        client.append("exchanged", rows.slice(offset, 500_000), create=True, container_rows=500_000)
    return rows


@pytest.mark.parametrize("query", LARGE_QUERIES, ids=range(len(LARGE_QUERIES)))
def test_a_large_query_moves_to_the_nodes_by_itself(client, engine, large_rows, query):
    engine.register("exchanged", large_rows)
    query = query.format(t="exchanged")
    assert_same_values(client.sql(query).to_arrow(), engine.sql(query).to_arrow_table(), query)
    assert "on the nodes" in explain_query(client, query)


def test_a_sort_of_a_whole_large_table_moves_to_the_nodes(client, large_rows):
    query = "SELECT id FROM exchanged ORDER BY key DESC"
    expected = large_rows.sort_by([("key", "descending"), ("id", "ascending")]).column("id")
    assert client.sql(query).to_arrow().column("id") == expected
    assert "partitioned by ranges" in explain_query(client, query)


def test_a_small_query_of_a_large_table_stays_in_the_client(client, large_rows):
    for query in [
        "SELECT key % 8, count(*) FROM exchanged GROUP BY 1",
        "SELECT lag(id) OVER (PARTITION BY key) FROM exchanged WHERE id < 1000",
    ]:
        assert "on the nodes" not in explain_query(client, query)


def test_a_join_that_multiplies_its_rows_streams_in_the_client(exchange_client, layouts):
    # Its 450 million rows would be stored before the first is returned.
    query = f"SELECT a.id, b.id FROM {layouts[0]} a JOIN {layouts[0]} b ON a.id % 2 = b.id % 2"
    assert next(iter(exchange_client.sql(query))).num_rows > 0


STORED_QUERIES = [
    "SELECT * FROM {t}",
    "SELECT id, label, 1.5 * i8 AS scaled, [i8, i16] AS pair, {{'n': id}} AS document FROM {t} WHERE flag",
    "SELECT i16, count(*) AS n, avg(price) AS mean FROM {t} GROUP BY 1",
    "SELECT id + 1 AS next_id, lag(label) OVER (PARTITION BY u8) AS earlier FROM {t} ORDER BY f32 DESC, i8",
    "SELECT a.id, b.lat FROM {t} a JOIN {t} b ON a.ts_s = b.ts_s WHERE a.id < 0",
]


@pytest.mark.parametrize("index", range(len(STORED_QUERIES)))
def test_nodes_store_the_rows_that_the_client_would(client, exchange_client, layouts, index):
    query = STORED_QUERIES[index].format(t=layouts[-1])
    tables = []
    for name, writer in [
        (f"stored_by_client_{index}", client),
        (f"stored_by_nodes_{index}", exchange_client),
    ]:
        for statement in [f"CREATE TABLE {name} AS {query}", f"INSERT INTO {name} {query}"]:
            result = writer.sql(statement, id=statement[:6])
            # A retry changes nothing.
            assert writer.sql(statement, id=statement[:6]).version == result.version
            assert writer is client or result.stats.bytes_received == 0, statement
        tables.append(
            client.sql(f"SELECT * FROM {name} ORDER BY {'_row_id' if 'ORDER' in query else 1}").to_arrow()
        )
    assert_same_bits(tables[1], tables[0], query)


def test_nodes_convert_inserted_values_and_a_failed_conversion_stores_nothing(
    client, exchange_client, layouts
):
    import restow

    client.sql("CREATE TABLE converted (tiny TINYINT, text TEXT, absent INT)")
    statement = f"INSERT INTO converted (text, tiny) SELECT 1.50, id FROM {layouts[0]} WHERE id < ?"
    with pytest.raises(restow.InvalidInputError, match="tiny"):
        exchange_client.sql(statement, [200])
    assert exchange_client.sql(statement, [100]).stats.bytes_received == 0
    rows = client.sql(
        "SELECT count(*) AS n, sum(tiny) AS total, max(text) AS text, count(absent) AS other FROM converted"
    )
    assert rows.to_arrow().to_pylist() == [{"n": 100, "total": 4950, "text": "1.50", "other": 0}]


@pytest.mark.parametrize(
    ("condition", "row_count"), [("true", 6_000_000), ("id % 2 = 0", 3_000_000), ("id < 9", 9)]
)
def test_only_a_small_stored_result_passes_through_the_client(client, large_rows, condition, row_count):
    result = client.sql(f"CREATE OR REPLACE TABLE copied AS SELECT * FROM exchanged WHERE {condition}")
    query = "SELECT count(*), sum(id * key % 1000) FROM {}"
    actual = client.sql(query.format("copied")).to_arrow()
    assert actual == client.sql(query.format(f"exchanged WHERE {condition}")).to_arrow()
    assert actual.column(0).to_pylist() == [row_count]
    assert (result.stats.bytes_received > 0) == (condition != "true")
    assert result.stats.bytes_received < 2 * 3_000_000
