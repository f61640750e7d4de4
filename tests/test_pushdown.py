"""Expressions, aggregates and small inputs that run on the nodes: their answers, and the bytes that they
receive."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from comparison import assert_same_bits, assert_same_values

# Each query has a total order, and receives less than the 30,000 values of one column.
MAX_RECEIVED_BYTES = 100_000
FIRST_IDS = "(SELECT min(id) FROM {table} WHERE id < 5000 GROUP BY i8)"
SMALL = "(SELECT i8 AS k, count(*) AS n, max(label) AS name FROM {table} WHERE id < 40 GROUP BY 1)"
QUERIES = [
    "SELECT flag, sum(CASE WHEN i16 > 0 THEN i32 WHEN i16 < -9 THEN 1 END) FROM {table} GROUP BY 1 ORDER BY "
    "1",
    "SELECT sum(CASE WHEN i8 <> 0 THEN 100 % i8 ELSE 0 END), max(CASE u8 WHEN 1 THEN label END) FROM {table}",
    "SELECT u8, count(*) FILTER (WHERE flag), min(label) FILTER (WHERE lat > 0) FROM {table} GROUP BY 1 "
    "ORDER BY 1",
    "SELECT ts_s::date, extract(dow FROM ts_us), count(*) FROM {table} WHERE id < 900 GROUP BY 1, 2 ORDER "
    "BY 1, 2",
    "SELECT upper(label) || '-' || substr(label, 2, 1), count(*) FROM {table} GROUP BY 1 ORDER BY 1",
    "SELECT round(lat / 10), coalesce(flag, false), count(*) FROM {table} GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT count(nullif(f64, 0)), count(*) FILTER (WHERE f64 IS DISTINCT FROM 0), max(greatest(lat, lon)) "
    "FROM {table}",
    "SELECT sum(label::int) FROM {table} WHERE regexp_replace(label, '[0-9]+', '#') = '#' AND label::int > 3",
    "SELECT count(*) FROM {table} WHERE string_to_array(label, 'b')[1] = 'a' OR length(repeat(label, u8)) = "
    "4",
    "SELECT count(*) FROM {table} WHERE ts_s + INTERVAL '1 day' > day AND i16 IN (i8, u8, 7)",
    "SELECT flag, sum(price * u8 * (1 - price)) FROM {table} GROUP BY 1 ORDER BY 1",
    "SELECT flag, stddev(lat), var_pop(i16), stddev_pop(price), var_samp(lon + 1e6) FROM {table} GROUP BY 1 "
    "ORDER BY 1",
    "SELECT flag, count(DISTINCT label), count(DISTINCT i8) FILTER (WHERE lat > 0), sum(lat), bool_or(u8 = "
    "1) "
    "FROM {table} GROUP BY 1 ORDER BY 1",
    "SELECT u8, arg_max(label, lat), arg_min(id, ts_ns), arg_max(f64, id) FROM {table} "
    "WHERE abs(lat) < 90 GROUP BY 1 ORDER BY 1",
    "SELECT date_diff('day', day, ts_s), date_diff('week', ts_s, day), sum(date_diff('hour', ts_s, day)), "
    "sum(date_diff('month', DATE '2025-01-31', day)) FROM {table} GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT count(*), count(label), min(f64), max(f32), min(ts_ns), max(price), min(flag), max(day) "
    "FROM {table}",
    "SELECT count(DISTINCT id), count(DISTINCT i16), count(DISTINCT day), "
    "count(DISTINCT CASE WHEN id < 29000 THEN id % 5000 ELSE id * 99999 END) FROM {table}",
    "SELECT coalesce(label, 'none'), nullif(lower(label), 'a'), sum(length(label)) FROM {table} "
    "GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT count(*) FILTER (WHERE label LIKE '%a%'), count(*) FILTER (WHERE label NOT LIKE '%ab%') "
    "FROM {table}",
    "SELECT id FROM {table} ORDER BY lat * lon DESC NULLS LAST, id LIMIT 7",
    "SELECT label, count(*) FROM {table} GROUP BY 1 HAVING count(*) > 5 ORDER BY count(*) % 3, 1 LIMIT 9",
    "SELECT * FROM {table} QUALIFY row_number() OVER (PARTITION BY u8 ORDER BY ts_ns DESC NULLS LAST) = 1 "
    "ORDER BY id",
    "SELECT id, n FROM (SELECT id, row_number() OVER (PARTITION BY flag ORDER BY i8, id DESC) AS n FROM "
    "{table}) "
    "WHERE n <= 3 ORDER BY id",
    "SELECT DISTINCT ON (label) label, id, lat FROM {table} ORDER BY label, i16, id",
    "SELECT count(*) FROM {table} WHERE ts_s > (SELECT max(ts_s) FROM {table}) - INTERVAL '1 hour'",
    f"SELECT id, label FROM {{table}} WHERE id IN {FIRST_IDS} ORDER BY id",
    f"SELECT count(*) FROM {{table}} WHERE id NOT IN {FIRST_IDS}",
    f"SELECT count(*) FROM {{table}} WHERE i8 NOT IN (SELECT k FROM {SMALL})",
    f"SELECT count(*) FROM {{table}} WHERE i8 NOT IN (SELECT k FROM {SMALL} WHERE k > 0)",
    f"SELECT count(*) FROM {{table}} t WHERE NOT EXISTS (SELECT 1 FROM {SMALL} WHERE k = t.i8 AND name = "
    f"t.label)",
    f"SELECT name, sum(n), count(*) FROM {{table}} JOIN {SMALL} ON k = i8 AND n < u8 GROUP BY 1 ORDER BY 1",
    f"SELECT n, count(*) FROM {{table}} LEFT JOIN {SMALL} ON k = i8 GROUP BY 1 ORDER BY 1",
    f"SELECT name, count(*) FROM {SMALL} JOIN {{table}} ON k = i8 GROUP BY 1 ORDER BY 1",
    "SELECT flag, u8, grouping(u8), count(DISTINCT i8) FROM {table} GROUP BY ROLLUP (flag, u8) "
    "ORDER BY 1, 2, 3, 4",
    f"SELECT n, median(DISTINCT u8) FROM {{table}} JOIN {SMALL} ON k = i8 WHERE id < 99 GROUP BY 1 ORDER BY "
    f"1",
    "SELECT t.id, v FROM {table} t JOIN (VALUES (5, 1), (5, 2), (9, 3), (NULL, 4)) s(k, v) ON k = t.id "
    "ORDER BY 1, 2",
]
PERCENTILES = [
    "median(x)",
    "quantile_cont(x, 0.999)",
    "percentile_cont(0.25) WITHIN GROUP (ORDER BY x DESC)",
    "median(x) FILTER (WHERE n % 7 = 0)",
    "median(n % 100)",
    "count(*)",
]


@pytest.mark.parametrize("query", QUERIES)
def test_a_pushed_down_query_has_the_right_answer_in_every_layout(client, layouts, oracle, query):
    expected = oracle.sql(query.format(table="sample")).to_arrow_table()
    first_answer = client.sql(query.format(table=layouts[0]), no_pushdown=True).to_arrow()
    assert_same_values(first_answer, expected, query)
    for table_name in layouts:
        result = client.sql(query.format(table=table_name))
        assert_same_bits(result.to_arrow(), first_answer, f"{query} on {table_name}")
        assert result.stats.bytes_received < MAX_RECEIVED_BYTES


@pytest.mark.parametrize("grouping", ["", "GROUP BY n % 3 ORDER BY n % 3"])
def test_percentiles_are_exact_and_receive_few_values(client, numbers, engine, grouping):
    rows = "(SELECT n, exp(n * 7919 % 1000003 / 5e4) - 10 AS x FROM numbers)"
    query = f"SELECT {', '.join(PERCENTILES)} FROM {rows} {grouping}"
    engine.execute("CREATE TABLE numbers AS SELECT range AS n FROM range(1000000)")
    result = client.sql(query)
    assert_same_values(result.to_arrow(), engine.sql(query).to_arrow_table(), query)
    assert result.stats.bytes_received < 4_000_000


def test_pushed_down_aggregates_equal_those_of_the_client(client, layouts):
    aggregates = (
        "median(f64), median(f32), median(price), quantile_cont(wide, 0.3), quantile_cont(f64, 0.999), "
        "stddev(lat), "
        "var_pop(f64), count(DISTINCT f32), arg_max(f64, f32), last_value(label ORDER BY i8), "
        "first_value(payload)"
    )
    for grouping in ["", "GROUP BY flag ORDER BY flag"]:
        pushed = client.sql(f"SELECT {aggregates} FROM {layouts[-1]} {grouping}").to_arrow()
        local = client.sql(f"SELECT {aggregates} FROM {layouts[-1]} WHERE random() < 2 {grouping}").to_arrow()
        assert_same_bits(pushed, local, grouping)


def test_variance_has_no_cancellation_error(client, numbers):
    query = "SELECT var_pop(1e15 + n % 2), stddev(1e9 + 0.1 + n * 0), "
    query += "var_samp(n) FILTER (WHERE n = 1) FROM numbers"
    assert [column[0].as_py() for column in client.sql(query).to_arrow().columns] == [0.25, 0.0, None]


def test_many_groups_keep_the_order_of_their_first_rows(client, numbers):
    groups = "SELECT 999999 - n AS k, count(DISTINCT n % 5) AS c FROM numbers GROUP BY 1"
    for clauses in ["LIMIT 3", "ORDER BY c LIMIT 3", "HAVING sum(n) >= 0 ORDER BY c + 1 LIMIT 3"]:
        assert client.sql(f"{groups} {clauses}").to_arrow()["k"].to_pylist() == [999999, 999998, 999997]


@pytest.mark.parametrize(
    "value",
    ["(a, b)", "[a, b]", "CASE WHEN n % 7 > 0 THEN (a, labels) END"],
)
@pytest.mark.parametrize("grouping", ["", "GROUP BY n % 11 ORDER BY n % 11"])
def test_distinct_nested_values_stay_within_the_memory_limit(client, numbers, engine, value, grouping):
    aggregates = f"count(DISTINCT {value}), array_length(array_agg(DISTINCT {value}))::BIGINT, count(*)"
    rows = "SELECT n, n % 299 AS a, nullif(n % 9, 0) AS b, [(n % 9)::TEXT] AS labels FROM numbers"
    query = f"SELECT {aggregates} FROM ({rows} WHERE n < 200000) {grouping}"
    engine.execute("CREATE TABLE numbers AS SELECT range AS n FROM range(200000)")
    assert_same_values(client.sql(query).to_arrow(), engine.sql(query).to_arrow_table(), query)


def test_a_page_past_the_work_limit_of_a_node_is_scanned_by_the_client(client, numbers):
    query = "SELECT sum(length(repeat('ab', CASE WHEN n = 7 THEN 1000000 ELSE 1 END))) "
    query += "FROM numbers WHERE n < 5000"
    assert client.sql(query).to_arrow()[0].to_pylist() == [2 * (1_000_000 + 4999)]


def test_an_error_is_the_same_with_and_without_pushdown(cluster, numbers):
    query = "SELECT sum(CASE WHEN n = 777777 THEN 'x' ELSE '1' END::int) FROM numbers"
    message = cluster.get_rejection(query)
    assert "x" in message
    assert cluster.get_rejection(query, "--no-pushdown") == message


def test_top_k_of_long_strings_with_a_common_prefix(client, table_name):
    for index in [3, 0, 4, 1, 2]:
        client.append(table_name, pa.table({"s": ["a" * (9 << 20) + str(index)]}), create=True)
    for direction, expected in [("ASC", ["0", "1"]), ("DESC", ["4", "3"])]:
        rows = client.sql(f"SELECT s FROM {table_name} ORDER BY s {direction} LIMIT 2").to_arrow()
        assert pc.utf8_slice_codeunits(rows["s"], -1).to_pylist() == expected


@pytest.mark.parametrize(
    "query",
    [
        "SELECT name, u8, first_value(id), last_value(id) FROM {small} JOIN {rows} ON k = i8 GROUP BY 1, 2 "
        "LIMIT 20",
        "SELECT id, name FROM {small} JOIN {rows} ON k = i8 ORDER BY flag LIMIT 20",
        "SELECT id, name FROM {small} JOIN {rows} ON k = i8 LIMIT 20 OFFSET 3000",
        "SELECT u8, flag, count(*) FROM {rows} GROUP BY CUBE (u8, flag) LIMIT 20",
        "SELECT u8, first_value(id) FROM (SELECT * FROM {rows} ORDER BY i8 DESC) GROUP BY 1 LIMIT 5",
    ],
)
def test_a_pushed_down_query_keeps_the_order_of_the_client(client, layouts, query):
    small = SMALL.format(table=layouts[-1])
    pushed = client.sql(query.format(small=small, rows=layouts[-1]))
    local_rows = f"(SELECT * FROM {layouts[-1]} WHERE random() < 2)"
    assert_same_bits(
        pushed.to_arrow(), client.sql(query.format(small=small, rows=local_rows)).to_arrow(), query
    )
    assert pushed.stats.bytes_received < 2 * MAX_RECEIVED_BYTES


def test_operators_on_several_cores_keep_the_order_of_rows(client, numbers):
    rows = "(SELECT n, n % 1000 AS k FROM numbers)"
    for query, expected in [
        (f"SELECT lag(n) OVER (PARTITION BY k) FROM {rows} LIMIT 2 OFFSET 5000", [4000, 4001]),
        (f"SELECT (array_agg(n))[500] FROM {rows} GROUP BY k LIMIT 2 OFFSET 7", [499007, 499008]),
        ("SELECT b.n FROM numbers a JOIN numbers b ON a.n = 999999 - b.n LIMIT 2", [999999, 999998]),
        (f"SELECT (array_agg(n))[1002] FROM (SELECT * FROM {rows} ORDER BY k DESC)", [1998]),
    ]:
        assert client.sql(query).to_arrow()[0].to_pylist() == expected, query


def test_nested_projections_that_repeat_a_column_are_planned_in_linear_space(client, numbers):
    query = "SELECT n AS x FROM numbers"
    for _ in range(20):
        query = f"SELECT x + x - x AS x FROM ({query})"
    assert client.sql(f"SELECT sum(x) FROM ({query}) WHERE x < 5").to_arrow()[0].to_pylist() == [10]


def test_a_distinct_count_of_close_integers_receives_bitmaps(client, numbers):
    result = client.sql("SELECT count(DISTINCT n), count(DISTINCT 7 - n / 3) FROM numbers")
    assert [column[0].as_py() for column in result.to_arrow().columns] == [1_000_000, 333_334]
    assert result.stats.bytes_received < 2_000_000


def test_a_distinct_count_whose_pages_are_dense_but_far_apart(client, numbers):
    query = "SELECT count(DISTINCT n % 1000 + n / 250000 * 1000000000000) FROM numbers"
    assert client.sql(query).to_arrow().column(0).to_pylist() == [4000]


def test_string_kernels_respect_the_ends_of_rows(client, engine, table_name):
    pieces = ["", "a", "ab", "b", "é", "aab", "語b", "ba" * 9, None]
    texts = [
        first and first + (second or "") + "x" * (n % 2)
        for n in range(3000)
        for first in pieces
        for second in pieces[: n % 9]
    ]
    long_texts = [text and f"{text}{n % 50_000:060}" for n, text in enumerate(texts)]
    rows = pa.table({"text": texts, "long_text": long_texts, "n": range(len(texts))})
    client.append(table_name, rows, create=True)
    engine.register(table_name, rows)
    sums = ", ".join(
        f"sum(n) FILTER (WHERE text LIKE '%{part}%')" for part in ["ab", "aa", "bé", "xa", "aba"]
    )
    for query in [
        f"SELECT length(text), {sums} FROM {table_name} GROUP BY 1 ORDER BY 1",
        # More distinct inputs than a page remembers.
        f"SELECT left(long_text, 3), sum(n) FROM {table_name} GROUP BY 1 ORDER BY 1",
    ]:
        assert_same_values(client.sql(query).to_arrow(), engine.sql(query).to_arrow_table(), query)


def test_small_tables_filter_large_ones_before_those_are_joined(client, engine, table_name):
    """In the written order, the first join has 3 billion rows."""
    facts = pa.table({"id": range(300_000)})
    facts = facts.append_column("kind", pc.bit_wise_and(facts["id"], 31))
    tables = {f"{table_name}_facts": facts, f"{table_name}_few": pa.table({"id": [3, 35, 36, 36, 299_999]})}
    for name, rows in tables.items():
        client.append(name, rows, create=True)
        engine.register(name, rows)
    source = (
        f"FROM {table_name}_facts a JOIN {table_name}_facts b ON a.kind = b.kind "
        f"JOIN {table_name}_few x ON x.id = a.id JOIN {table_name}_few y ON y.id = b.id"
    )
    for query in [
        f"SELECT count(*) {source}",
        f"SELECT y.id, a.kind, sum(b.id - x.id) {source} WHERE 1000 % (a.id - y.id + 1) > -9 "
        "AND a.id <> b.id + 1 GROUP BY 1, 2 ORDER BY 1, 2",
    ]:
        result = client.sql(query)
        assert_same_values(result.to_arrow(), engine.sql(query).to_arrow_table(), query)
        assert result.stats.bytes_received < MAX_RECEIVED_BYTES


@pytest.mark.parametrize("time_type", [pa.timestamp("us", "UTC"), pa.timestamp("s"), pa.timestamp("ns")])
def test_a_comparison_of_a_truncated_time_prunes_like_a_range(client, engine, table_name, time_type):
    seconds = [None, *range(-500 * 86400, 500 * 86400, 1200)]
    rows = pa.table({"ts": pa.array(seconds, pa.timestamp("s")).cast(time_type)})
    client.append(table_name, rows, create=True)
    engine.register(table_name, rows)
    truncations = [f"date_trunc('{field}', ts)" for field in ["hour", "week", "month", "quarter", "year"]]
    for function in ["ts::DATE", *truncations]:
        # The first starts every period but a week, and the second only a day and a week.
        for day in ["1969-01-01", "1970-03-02"]:
            value = f"DATE '{day}'" if function == "ts::DATE" else f"'{day} 00:00:00'"
            tests = [f"{function} {operator} {value}" for operator in ["=", "<>", "<", "<=", ">", ">="]]
            tests += [
                f"{value} < {function}",
                f"{function} NOT IN ({value}, '1970-01-05', '1971-01-01', NULL)",
            ]
            tests += [f"{function} IN ({value}, '1970-01-05', '1971-01-01', '1970-04-01')"]
            counts = ", ".join(f"count(*) FILTER (WHERE {test})" for test in tests)
            query = f"SELECT {counts} FROM {table_name}"
            assert_same_values(client.sql(query).to_arrow(), engine.sql(query).to_arrow_table(), query)
            result = client.sql(f"SELECT count(*) FROM {table_name} WHERE {tests[0]}")
            assert result.to_arrow()[0][0].as_py() + 10_000 > result.stats.rows_scanned, tests[0]
